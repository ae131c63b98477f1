# While main was red, a first change that could not be merged held up those that could land

**Found by** an independent, model-run tester, while 0.8.0 was being made.

**How it showed.** With `paths`, one job was broken on main. A change of the docs that conflicted stayed first for good, and so held up other docs. On any red main, a fix that the host refused held up a second fix that had passed.

**Cause.** The policy that searches for a fix never failed a change. Main is retested with the first change's jobs, and one that does not merge has no diff, so its retest ran every job.

**Fix.** That policy now ends a first change that the host refuses. If jobs select their tests, it also ends one that does not merge. Otherwise such a change still waits, since nothing could land behind it, and the fix of main may end its conflict.

**Test.** `test_a_first_change_that_conflicts_holds_up_no_docs_while_another_job_is_red`, `test_on_a_red_main_a_second_fix_lands_behind_one_that_the_host_refuses`.

**Cost.** Under `paths` or `selects_tests`, a change that conflicts only with the push that broke main is failed, though that push may be reverted.
