# A backup from the middle of a catch-up corrupted the next restore

**Found by** an independent, model-run tester of the runbook.

**How it showed.** After restoring such a backup, ids of builds were given again, so a failed change's deciding build read as passed. The original store was not refused
either.

**Cause.** Ids were skipped only if no catch-up was under way, and the backup said that one was.

**Fix.** The mark that a restore leaves now means "skip ids and become a new copy", and is deleted as soon as that is stored. The state alone says that a catch-up is
under way. So every restore skips once.

**Test.** `test_a_backup_that_was_catching_up_gets_new_ids_like_any_other`, and `test_random_restores.py`, which takes backups at six points of a catch-up.

**Cost.** None.
