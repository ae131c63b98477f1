# A hang was retried on the same machine, once for each of its workers

**Found by** an independent, model-run tester of the core.

**How it showed.** In a pool of exactly one build, with four workers on each machine, a shard hung four times on one machine before it ran on another. Only a timeout on two machines fails a change.

**Cause.** Each retry moved the shards along by one worker, and the pool did not know which shard had failed.

**Fix.** A dispatch names the shard that failed last, and the pool seats it off the machines to avoid (`pool/choice.py`).

**Test.** `test_in_a_pool_of_one_build_the_shard_that_failed_moves_to_another_machine`.

**Cost.** None.

## Why its case shows again in 0.6.0

The case allows three hangs, and the [plain proof](146-small-pools-weak-proof.md) takes six. We worked out whether more controls could stand in for the other three.
Take a good change that has hung once, in a test that hangs by chance at the worst rate. Five more hangs and six passed controls, with no other result, have a chance of 1 in 2,000. Two more hangs and six controls have 1 in 90.
Three hangs are as safe only with 32 controls. In a pool of one build that is slower, unless a hang lasts nine runs. So we kept six, and the expected failure stays.

## Since 0.7.0

A wrong verdict is overturned, so [three hangs in turn](../three-hangs.md) are enough.
