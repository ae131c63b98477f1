# A restore lost an approval, and changed three kinds of verdict

**Found by** an independent, model-run tester of the runbook. A take-over did the same in each case.

| how it showed | cause | fix |
| --- | --- | --- |
| A withdrawn parent was approved again while its doomed child was queued. After a restore that approval answered 410. | Recovery skipped a pin whose commit any queued change held. | It asks what admission asks, so a doomed holder does not count. |
| A parent landed and was forced off main. After a restore its queued child landed, and brought it back. | Pins are queued after all the endings, so the child covered its merged parent again. | A pin loses the commits that landed after it was made. A merged ending now says which ids were given later, so that a deliberate new approval keeps them. |
| So did a branch whose first commit had been pushed straight to main, and forced off. | Its pin still covered that commit. | The pin is made again at once, and a restore shrinks the backup's change to it. |
| A change failed a test that a landed change had selected. After a restore, its retry skipped that test and landed. | Only the store knew what a failed build had shown. | The ending carries it. |
| A queued change had failed a test that the change ahead selected, which was then withdrawn or merged by hand. After a restore it skipped that test and landed. | Only the gate's own landings since the backup were added to its diff. | Every queued change counts as having failed with all that may have been ahead of it. |

The second had two relatives, which a new test showed: siblings that share a commit, and a pin that is made again after its parent has landed.

**Test.** `tests/coordinator/test_restored_verdicts.py`, and `test_random_stacks_restored.py`, which compares the queue before and after each restore.

**What did not work.** At first the later ids were noted when an ending was pushed. One of 150 random days showed that an ending which is pushed again then takes commits
from a deliberate new approval, so they are now noted when the change ends.

**Cost.** An ending has one more field. The changes that are queued at a restore get wider diffs, until they have all ended. Neither was timed. An ending that an earlier release wrote has neither field. A branch that was approved anew on forced-off work then
fails after a restore, and must be approved again, and a retry is not held to the earlier diff.

**A lead that was no bug.** After a restore, a queued child's `covers` lacks the commits of a parent that has landed. That is deliberate, so that it can't bring them back if main has lost them. In a trial under both methods, the child landed whole.
