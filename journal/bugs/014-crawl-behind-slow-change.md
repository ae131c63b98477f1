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

## The spread to later changes

**Found by** an independent, model-run tester.

**How it showed.** The slow tests stayed in the builds until the queue was nearly empty.

**Cause.** A later change got the old base, so that it could carry one that owed those tests. If that build failed, it owed them too, and handed them on.

**Fix.** A change that does not owe a slow landing no longer carries one that does (`bases.would_slow`), unless main is red. What a pass may land is unchanged.

**A wrong guess.** A review had tried nearly this rule, seen no gain, and dropped it. But on the benchmark's usual day every change is approved before the slow one lands, so there is no later change to spare.
These are the slow runs lost on a longer day, as a mean with the worst in brackets. They come from `python -m benchmarks.selective --seeds 1-8 --rate 0.7 --changes 240 --slow-change c030 --broken-share 0.12`.

| Rule | 24 workers | 60 workers |
| --- | --- | --- |
| Before | 8.7 (17.1) | 0.2 (1.7) |
| No slow carriers | 3.7 (7.4) | 0.1 (0.8) |
| Also, the default policy does not count on one (chosen) | 3.9 (7.2) | 0.0 (0.0) |

The last two differ by no more than noise. Without the last, the policy starts carriers that can't carry.

**Tests.** `test_a_change_that_came_after_a_slow_landing_does_not_owe_its_tests`, and `tests/policy/test_slow_change.py`.

**Cost.** The last change that owes the slow tests has no carrier, so a flake there costs one more slow run.

**Still open.** The review's other argument holds: promise 4 demands a slow pass of each change that failed with the slow one. Say that two histories differ only in whether such a change breaks a slow test. Every quicker build gives the same result in both, so a gate that lands it in one lands it in the other.

An outside push still makes the gate forget which landing was slow, so suspects are then tried with its tests. Marking that landing's span as slow might mend it, and was not tried.

**In 0.8.0.** It is still open, and nothing new was tried. The tester's case declares no kind, so each of its builds runs every test, and then runs again on the true base.
