# A failure's last explanation could be missing after a restore

**Found by** a repeat of `test_recovered_endings_are_the_same_from_the_archive_and_after_a_second_restore`, which failed in 2 of 120 runs.

**How it showed.** The last finding of the search for a partner differed across the restore.

**Cause.** The change was explained, and then archived, while its ending was being pushed. Whether to write it again was decided by comparing the ending with the state, which no longer had the change.

**Fix.** The leader notes each change that is revised during a push (`coordinator/landing/outbox.py`).

**Test.** `test_an_ending_that_is_explained_and_archived_during_its_push_is_written_again`.

**Cost.** None.
