# A fresh test of main took the last workers from its fix

**Found by** an independent, model-run tester of the fix of [hung controls](new-hung-controls-outlast-outage.md). It was a regression of that fix, and was never released.

**How it showed.** Main hung, in a pool of four builds. A promoted fix waited 47 s, and not 2.

**Cause.** A fresh test started whenever one build had room, and has main's long limit.

**Fix.** It starts only if four builds have room, so that one is left after a build of each width.

**Test.** `test_fresh_tests_leave_room_for_a_fix` fails without the fix. The tester's case now holds.

**Cost.** A pool with less room than that waits for its hung controls, as in 0.5.0.
