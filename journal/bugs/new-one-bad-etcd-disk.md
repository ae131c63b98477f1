# One flipped bit on one etcd member's disk landed a withdrawn change

**Found by** an independent, model-run tester of the runbook.

**How it showed.** A bit of a `withdrawn` record flipped on one member. The next leader landed that change, and withdrew another. With some bytes zeroed, every term ended
in an error.

**Cause.** etcd keeps no checksums of its rows, and every client read from the first member that answered.

**Fix.** A read now needs two members that agree at one revision. A member that is outvoted is told so. Once the other two have a quorum, it sets its data aside and
copies theirs.

**Test.** `test_a_row_that_one_disk_has_damaged_is_outvoted_and_copied_again`, which damages the file under a running etcd.

**Cost.** Each read, and each page of a backup, takes two requests, and a client must reach two members. See [the figures](../restores.md#measured). Damage in a row that
nobody reads stays until someone does.

**What did not work.** Checksums would cover neither old rows nor a missing one. A comparison of hashes between guards leaves the time between two comparisons open.
Neither was built.
