# A take-over merged another gate's last 2,000 squashes again

**Found by** an independent, model-run tester of the operator's tools. It was a regression of the check for altered squashes, and was never released.

**How it showed.** The take-over of a release branch's gate made 4,017 requests of the host, and not 17. If the host refused one in a thousand, it began again each time, and was unfinished after 162 s.

**Cause.** The check took every landing that had no ending on the origin. On a branch that was cut from main, those are all of main's, which the catch-up then ignores.

**Fix.** It takes only the landings that the catch-up may use.

**Test.** `test_it_does_not_merge_the_squashes_of_another_gate_again` fails without the fix. The tester's case now holds.

**Cost.** None.
