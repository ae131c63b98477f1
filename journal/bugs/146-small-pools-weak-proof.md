# A small pool's proof was far weaker against chance

**Found by** an independent, model-run tester.

**How it showed.** One sick machine, a flapping service or a test that began to fail half of all runs failed 2 to 9% of the good changes that it struck in a quiet queue.

**Cause.** Two or three failures and two passes were enough, unless the test was already known to flake.

**Fix.** The [plain proof](../one-rule.md) takes 8 failures or 6 timeouts, and 6 passes, begun at uneven times. Each result that disagrees adds more. If all failures were on one machine, the controls go there.

**Test.** `test_chance_seldom_fails_a_good_change_in_any_pool`, `test_a_good_change_survives_four_unlucky_runs_and_lands_on_as_many_passes`.

**Cost.** See [the decision](../one-rule.md#measured).

## A flapping service

Another such tester showed that the model still failed 8 of 3,000 good changes, if their tests reach a flapping service ten minutes later than main's. Copies that began together had each counted, though they meet the same spell. And once enough controls had passed, one bad spell could fail a row of builds with no control beside them.

| Rule | Wrong verdicts |
| --- | --- |
| Before, with that day's other fixes | 9 in 3,000 |
| Builds that begin together count once, and a long proof has its rounds twice as often | 2 in 6,000 |
| Also, once a control has failed, each round has a control | 0 in 6,000 |

The rules were chosen on those seeds. The tests are `test_copies_that_begin_together_count_once` and `test_a_small_pool_fails_no_slower_tree_for_a_flapping_service`.

What is left has no fix. A good change whose test fails by chance can give any finite list of results that a broken one gives, so a proof that ends is sometimes wrong.
`test_a_service_that_flaps_at_the_worst_moments_fails_no_good_change` plays such a list, as an expected failure.

## It came back in 0.7.0

**Found by** reading [the decision](../three-hangs.md). This bug's own case failed too, but for another reason: it counts its hangs in a folder that each sealed job has to itself, so every run hangs. A copy that shares the folder, in a pool of one build, fails on 0.7.0 and holds now.

**How it showed.** In a pool of under three builds, a test of main that hung in four runs in a row got a good change a confirmed failure.

**Cause.** [Three timeouts in turn](../three-hangs.md) had been made a full proof, to free a small queue sooner. By that entry's own arithmetic, it fails 1 in 90 of the good changes that such a test strikes, where six timeouts fail 1 in 2,000.

**Fix.** The rule is deleted, with the planning that served it. The same release's pending verdicts already free a small queue after three timeouts, and a wrong one of those returns by itself. So the rule gained time only where nobody waits behind the change, or where the operator has asked for the proof first. The audit accepts three timeouts only from a term of 0.7.0.

**Test.** `test_a_good_change_that_hangs_five_times_in_a_row_is_not_failed`, and `test_three_timeouts_give_a_pending_verdict_if_a_change_waits`.

**Cost.** In a pool of one build, a change that always hangs takes six timeouts in place of three if it is the last in the queue, is urgent or has returned, and under `confirm_first`. A pending proof takes three more timeouts, on spare workers.
