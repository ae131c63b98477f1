# A hang was retried on the same machine, once for each of its workers

**Found by** an independent, model-run tester of the core.

**How it showed.** In a pool of exactly one build, with four workers on each machine, a shard hung four times on one machine before it ran on another. Only a timeout on two machines fails a change.

**Cause.** Each retry moved the shards along by one worker, and the pool did not know which shard had failed.

**Fix.** A dispatch names the shard that failed last, and the pool seats it off the machines to avoid (`pool/choice.py`).

**Test.** `test_in_a_pool_of_one_build_the_shard_that_failed_moves_to_another_machine`.

**Cost.** None.
