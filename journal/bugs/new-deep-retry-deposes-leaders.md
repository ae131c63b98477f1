# The retry of a deep stack deposed leader after leader

**Found by** an independent, model-run tester of the core.

**How it showed.** A stack of 730 changes was withdrawn at its bottom and retried. That took 11 terms and 204 s of 503s, with turns of the event loop of up to 3.5 s under a lease of 2 s.

**Cause.** To find the queued changes that an approval contains, the core went through every holder of every commit, which is cubic for a stack. A retry fills whole batches of 500, and a batch is recorded in one turn.

**Fix.** The core goes through the queue instead where that is shorter, and a batch ends once it covers 50,000 commits.

**Tests.** `test_a_deep_stack_is_approved_in_a_short_turn`, which failed before, and `test_a_batch_covers_only_so_many_commits_and_leaves_none_unanswered`.
With the tester's script a stack of 1,000 was retried in 20 s and one term, and the longest turn was 0.2 s.

**Cost.** By arithmetic, a stack of 1,000 takes about ten batches, and so ten pushes of pins, where it took two.

**Dropped unbuilt.** An index from each commit to its own change would be quicker still, but it would be a new part of the stored state, to be built for every older store.
