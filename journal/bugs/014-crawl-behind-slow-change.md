# The queue waits for a slow change's tests after it has landed

**Found by** the project's own trials. Half of it is fixed, and the rest can't be.

**How it shows.** A job tests only what changed, and a build that holds a slow change fails. The changes in it then wait for the slow tests again.

**Cause.** A pass may land them only if its diff shows all that the failed build's did, and that includes the slow change.

**Fix.** Only a landing must repay that debt. So a suspect's builds and controls leave the slow landing out, and keep the landings before it. If it passes there, it is tried with the slow tests.

**What is left.** Each good change of the failed build needs one pass with the slow tests. If the job reports its failure only at its end, that run can't start before the slow change's own has ended.
Any of those changes may have broken the slow tests, and nothing else can show that it has not. Release 0.3.0 freed them without that run, which was one of the ways to forget a failure.
A trial that freed them when the slow change lands passed the test below, and the referee at once saw a landing on a diff that lacked what a failed build had.

**Tests.** `test_a_suspect_is_tried_without_a_slow_landing_and_lands_only_with_it`. `test_once_a_slow_change_has_landed_nobody_waits_for_its_tests_again` is expected to fail.

**Cost.** A suspect that is good, or breaks only the slow tests, takes one more quick run. In the bug's case, with slow tests of 30 s, nothing ended for 31 to 34 s in three runs, where it had been 68. The case allows 18.
