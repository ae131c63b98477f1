# Gates shared webhook ids

**Found by** an independent, model-run tester.

**How it showed.** Two gates that began on 0.1.0 each posted `format-1-merged-2`. The gate of a mirrored repository likewise shared ids with the original's.

**Cause.** An id began with the gate's identity, which is a constant for format 1, and which a take-over keeps.

**Fix.** It begins with a digest of the identity, the repository and the branch (`Identity.name_at`). Events from before the upgrade keep their ids, since they may be sent again. A digest for format 1 alone would have missed the mirror.

Another tester found that restoring the backup from before the upgrade then posted endings again under other ids, since that store took the restore for the upgrade. The fence now keeps that time too.

**Test.** `test_gates_with_one_identity_name_only_their_older_events_alike` and `test_an_ending_keeps_its_id_when_a_backup_from_before_the_upgrade_is_restored`.

**Cost.** An event that is sent again has a new id if the repository's address has changed meanwhile, or if a backup of an earlier release was restored while the origin had lost the gate's refs.

**The outside case** lacks the `take-over` that a gate which ran alone now needs. A model-run reviewer, who did not write the fix, added that one step to a copy. It shows the bug on 0.5.0, and holds on 0.6.0, in one run each.
