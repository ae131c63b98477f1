# Two gaps in the fixes of restores

**Found by** an independent, model-run tester, who tried to break those fixes. Both are open.

## A failed pull request lands after an unseen `/cancel`

**How it showed.** A pull request had failed in an outage, and might return. While no coordinator ran, its author wrote `/cancel`, and the comment was deleted. The gate noted that something had changed, and later answered another command there. After a restore and an overturn, it landed. Release 0.7.0 does the same.

**Cause.** The gate takes its own later comment as proof that it saw everything before. [The earlier fix](new-restore-forgets-an-open-question.md) lets its question outlast a restore, but it asks none about a failed pull request.

**Left to try.** No attempt was made. Let no pull request return whose date falls between the backup and the restore.

**Test.** `test_nor_an_unseen_change_that_it_had_not_asked_about` is an expected failure.

## A restore from the refs of 0.7.0 widens every queued change

**How it showed.** With `selects_tests` and a red package on main, a restore that had lost a landing paused merging. The restore of 0.7.0 itself goes on merging, so this is a regression.

**Cause.** The fence of 0.7.0 does not say which queued trees have failed, so all count as if they had, and run every test. The only other choice is that of 0.7.0, which lets a failed tree land on a narrower diff. A pause is the lesser harm, so it stays. It can't happen once a leader of 0.8.0 has listed the failed trees there.

**Test.** `test_nor_if_release_0_7_0_wrote_the_fence` is an expected failure.
