# An outage and one flake failed a good change that had passed seven builds

**Found by** an independent, model-run tester.

**How it showed.** A change called a service earlier in the run than main did. A short outage failed twelve rungs and no sentry. The tree then passed again and again, and its first flake became the deciding build.

**Cause.** A ladder counted only the passes of its rungs. In 0.5.0 any other pass landed the change, but [now it is outvoted](147-lucky-pass-lands.md). All rungs could also lie before the control's pass, so one flake could stand for the whole second half of the proof.

**Fix.** A whole pass ends the ladder, even a complete one, and the plain proof follows. Three of a ladder's failures must begin after a control has passed. The referee checks both rules.

**Test.** `test_an_outage_that_fails_every_rung_and_later_flakes_do_not_fail_a_good_change` and `test_a_whole_pass_ends_even_a_complete_ladder`.

**Cost.** Each ladder runs about two more single shards.
