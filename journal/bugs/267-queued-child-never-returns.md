# A good child stayed failed if its parent was approved again while it was queued

**Found by.** Two independent, model-run testers of 0.7.0.

**How it showed.** The parent's verdict was pending, and its author approved the commit again. The child failed for it a moment later, and never returned.

**Cause.** Only the children that were already waiting learnt of the new approval, since it was noted on the appeal.

**Fix.** It is noted on the change, and one function, `successor`, says what a child follows. That may be an approval on top of the parent. If the successor has failed early too, the child waits for it. A change whose queued child has used its return gets its full proof first.

**Test.** `test_a_child_follows_its_parents_work` in `tests/coordinator/test_returns.py`, in nine orders.

**Cost.** A child that follows an approval on top of its parent fails if that one does.
