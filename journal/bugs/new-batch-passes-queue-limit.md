# One batch of approvals took the queue past its limit

**Found by** an independent, model-run tester of the core.

**How it showed.** With 49,990 changes queued, 191 of 300 simultaneous approvals were accepted. Nothing else went wrong.

**Cause.** The limit of 50,000 was checked once for a batch of up to 500.

**Fix.** A batch takes only as many as there is room for. The rest go in the next, which refuses them.

**Test.** `test_one_batch_does_not_take_the_queue_past_its_limit`, with a limit of 2.

**Cost.** None.

**Failed attempts.** None.
