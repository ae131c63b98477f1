# Three faults of the diff that shows every file

**Found by** two independent, model-run testers, of this release's fixes and of its checks. No release has them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| In one outage a good change was widened to every file and failed. It then owed a package that is broken on main, and the gate stayed paused. | A failure binds all that it showed. | A change gets every file only after main has passed that diff. |
| A release deleted the last news file, behind a broken change. It failed with every file, while main passed. | The control showed the news file that the release deletes. | That control hides what its suspect deletes. No diff of that tree can pass, so the gate pauses. |
| After a take-over, a file that one change adds and the next deletes was missing from the diff. | The widest base kept only main's own files. | It keeps all that the build's changes show. |

**Tests.** `test_an_outage_of_them_leaves_it_no_debt_to_a_package_that_main_fails`, `test_nor_do_they_fail_one_that_deletes_the_last_news_file` and `test_so_does_a_diff_of_every_file`.

**Cost.** One more run before the widest build. The release must be withdrawn and rebased.
