# `logs` crashed on a scout of one shard

**Found by** an independent, model-run tester of the clients.

**How it showed.** `logs --build N` ended in an `IndexError`, and no `--shard` reached the log.

**Cause.** It took a shard's number for its place in the list.

**Fix.** It looks shards up by number.

**Test.** `test_the_log_of_a_scout_of_one_shard`.

**Cost.** None.
