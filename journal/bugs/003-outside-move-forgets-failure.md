# A pull, an arrival, a rewrite or a restore made the gate forget a failure

**Found by** an independent, model-run tester of the core. The rewrite and the restore were documented limits.

**How it showed.** B had failed a test of A's. A reached main, and main then moved from outside. B's next diff lacked A, so B landed and broke main.

**Cause.** After such a move the leader searched the first parents of the new main for its own trailers. A pull's merge, a push by hand and a rewrite each defeat that search, and a restore had no failure on record.

**Fix.** The state now names the commits themselves when main moves: the range from the failed base to the old main, and each change that arrived. After a restore, every queued change is bound to the backup's main.
If the leader can no longer read those commits, the diff shows every file.

**Tests.** `test_what_had_landed_since_a_failure_stays_in_the_diff`, and `test_a_change_keeps_the_paths_of_one_that_was_ahead_of_it_when_it_failed`.

**Cost.** The first builds after a restore run the tests of all that landed since the backup.

**What is left.** A restore does not know which withdrawn changes were in a failed build of the lost records.
