# Three faults of the diff that shows every file

**Found by** two independent, model-run testers, of this release's fixes and of its checks. No release has them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| In one outage a good change was widened to every file and failed. It then owed a package that is broken on main, and the gate stayed paused. | A failure binds all that it showed. | A change gets every file only after main has passed that diff. |
| A release deleted the last news file, behind a broken change. It failed with every file, while main passed. | The control showed the news file that the release deletes. | That control hides what its suspect deletes. No diff of that tree can pass, so the gate pauses. |
| After a take-over, a file that one change adds and the next deletes was missing from the diff. | The widest base kept only main's own files. | It keeps all that the build's changes show. |

**Tests.** `test_an_outage_of_them_leaves_it_no_debt_to_a_package_that_main_fails`, `test_nor_do_they_fail_one_that_deletes_the_last_news_file` and `test_so_does_a_diff_of_every_file`.

**Cost.** One more run before the widest build. The release must be withdrawn and rebased.

## What the next tester found

| How it showed | Cause | Fix |
| --- | --- | --- |
| A good change renamed a package, and one outage failed it. | Its control hid the old files as deleted, and ran none of their tests. | A file that the change moves is not hidden. |
| Under a job that selects modified files, one outage failed an edit of a file that had just been added. | The middle control began eight landings back, where that file is new. | It begins as the narrow one does, and adds those landings last. |

**Tests.** `test_a_file_that_the_change_deletes_is_hidden_and_one_that_it_moves_is_not`, and the case `b/recent` of the test of modified files.

**Cost.** None was measured. A package that is rewritten as it moves still counts as deleted.

## And a third

An independent, model-run tester of the core showed that each of those two fixes let a good release fail again, with no fault at all.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The release deleted a news file that had just landed. | The middle control added the last landings after the hiding, and showed the file again. | The hiding comes last. |
| The release moved its news file to an archive. | A moved file was no longer hidden. | It is hidden until the suspect has failed with every file. So main must pass without it first, and the controls of the proof still run its tests. |

**Tests.** `test_nor_one_that_deletes_or_moves_the_news_of_the_last_landing` and `test_a_control_of_every_file_shows_what_its_suspect_moves_only_once_that_has_failed_so` failed before the fixes.

**Cost.** Such a release pauses the gate until it is rebased.

## A fix of a red main is never widened

The same tester showed this. A fix failed behind a change that added a broken package, and the job failed for that package's missing folder. The fix could pass only with every file, which it gets only once main has passed that.

**Dropped unbuilt.** A promoted change could get every file without that pass. But an outage makes main red too, and a failure then leaves the change owing every package, which is the first bug above.
Since 0.5.0 the fix lands if the job skips missing folders and judges by [the true base](../jobs-that-run-everything.md): see `test_a_red_mains_fix_lands_though_it_failed_behind_a_change_that_broke_a_rule`. Under any other job it still waits, and is not blamed.
