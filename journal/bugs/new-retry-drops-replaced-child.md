# `retry` withdrew a queued child, and never approved it again

**Found by** an independent, model-run tester of the core. The fix of [another bug in `retry`](new-retry-leaves-child-doomed.md) made it worse: in 0.5.0 the child failed for its parent.

**How it showed.** Two parents were named, and the lower one was queued already. Their queued child ended as withdrawn, to be queued behind them. It never was, and the command exited with 0.

**Cause.** A repeat of a retry leaves out children that fell with its own answer, and knows them by their parents. The lower parent was part of the answer, though it was older than the child.

**Fix.** A child that a retry has withdrawn did not fall, so that rule does not apply to it.

**Rejected.** Counting only the changes that the request made as its answer. A repeat would then approve a child again behind a parent that has failed.

**Test.** `test_a_child_is_queued_again_though_one_named_parent_was_queued_already` fails without the fix. The tester's case now holds.

**Cost.** None is known.
