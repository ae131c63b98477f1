# A restore ended the appeals whose quarantine list or jobs the backup lacked

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A wrong verdict stood with an untrue reason, and a pending one on a broken change was overturned. The jobs' half was also known as N18.

**Cause.** An ending had only the digests of its list and its jobs.

**Fix.** An open appeal's ending carries its list, once for each push. Jobs stay off the origin: a restore reads them from the verdict's base and its merge, under the server's present limits. That also serves endings of 0.7.0, whose lists are still lost.

**Test.** `test_a_verdict_keeps_a_quarantine_list_that_has_been_edited_since` and `test_a_verdict_keeps_jobs_that_neither_the_backup_nor_main_has`, in `tests/coordinator/test_restored_appeals.py`.

**Cost.** A push that tells of an open appeal has the list once more, as the fence does. A restore reads one tree for each unknown set of jobs, and merges once if that was an edit.
