# Names and silences voided ladder after ladder

**Found by** an independent, model-run tester.

**How it showed.** A change that fails many tests in a random order took over 20 runs (152). With a tolerated failing test on main (154), or controls that are quieter than recent passes (155), a broken change never got a verdict.

**Cause.** A ladder counted only builds that named its chosen tests, and took a sentry's name or silence for a failure. A large pool allowed no other proof.

**Fix.** Rungs and sentries count by their results, whatever they print. After two void ladders the plain proof follows, which must end.

**Test.** `test_a_broken_change_ends_whatever_its_job_prints`. `test_two_ladders_that_come_to_nothing_are_followed_by_the_plain_proof`.

**Cost.** Rungs run until their shard ends.
