# A restore, a take-over and the upgrade each forgot a failure

**Found by** an independent, model-run tester of the runbook. In each case the job tested only what changed, and B failed a test of A's. B then passed without that test, and broke main.

| how it showed | cause | fix |
| --- | --- | --- |
| B's build was running at the backup, and failed later. | Queued changes were bound to the backup's main, but that build had an older base. | They also show all that the backup's live builds showed. That covers later builds, which take their bases from those. |
| A did not land, but failed for a conflict or for its parent. Then the store was restored. | Recovery took such a change for one that had never been built. | It counts like any other that left the queue. |
| The gate was taken over, with a promoted change first, or by a gate that had been tried in a dry run. | The new store guessed an old main, from the first change's fork or from its own first read. | It goes by the last landing before the oldest queued approval, and by the bases in the endings since. |
| B failed under 0.3.0, and was retried after the upgrade. | An old snapshot has no note of what commits failed with. | Loading one reads that from the archived builds of the last 200 failures, among the last 20,000 ids. |

A second tester found four more ways, which `coordinator/restore/lost_diffs.py` now covers with the rest.

| how it showed | fix |
| --- | --- |
| B was withdrawn after the restore, before it had failed again, and was retried. | A change that was queued at a restore counts as having failed. |
| B failed a test that a fix ahead of it owed, and that fix landed. | The diffs show what the backup's changes owed, and what any commit beside the queue had failed with. |
| A's first commit was pushed to main. | They show all that main got, and not only the gate's landings. |
| A failure under 0.3.0 came back from the origin, and was retried. | Its ending's build gives the base. |

**Test.** `tests/coordinator/test_restored_verdicts.py` and `tests/upgrade/test_old_failures.py`. Both testers' scripts hold.

**What did not work.** Showing every file needs no reasoning, and was used for take-overs at first, and tried for restores. But one old file that fails a lint, or one broken test, then paused the gate over good changes, and over each retry, without end.

**Cost.** The changes that are queued at a restore get wider diffs, and so do their retries. The first start after the upgrade reads up to 20,000 more rows. Neither was timed.

## The last two ways

The project found these by reading the fixes above.

| how it showed | cause | fix |
| --- | --- | --- |
| B failed only once the gate had widened its diff to the last landings. After a restore it was built on the narrow diff again. | Nothing on the origin told of the widening, and the bound on lost diffs can't include it without pausing on a red main. | The fence carries the wide debts of queued changes with the standing orders, and a restore takes them back. |
| Under 0.3.0, B failed behind A, and both were withdrawn. B's retry after the upgrade did not show A's files. | The upgrade read only the bases of B's failed builds. | It also reads which changes were ahead in them. |

**Tests.** `test_a_diff_that_was_widened_and_failed_is_as_wide_after_a_restore`, and the cases `withdrawn` of `test_a_commit_that_failed_before_the_upgrade_runs_those_tests_again`. Each failed before its fix.

**Cost.** One push of the fence for each failure with a newly widened diff. The first start after the upgrade reads the changes that were ahead in failed builds, once each. Neither was timed.

**What it can't know.** A failure that came after the origin last took a push is lost with the store, as a result on a dead worker is.

**Dropped unbuilt.** Giving every queued change the last landings after a restore needs no new field, but it would not cover a diff of every file, and one red package among those landings would pause the gate.

## A lost store after the upgrade

**Found by** an independent, model-run tester of the fixes above. B failed behind A under 0.3.0, and both were withdrawn. After the upgrade and a take-over, B's retry landed on the narrow diff.

**Cause.** What the upgrade recalls was only in the store. The origin kept the endings that 0.3.0 had written.

**Fix.** The first leader after an upgrade already looks for endings that the origin lacks. One that does not say what its commit failed with now counts as missing, and is written again.

**Test.** `test_so_does_it_if_the_store_is_lost_after_the_upgrade`, which failed before the fix. The tester's script holds.

**Cost.** The endings of up to 200 commits are pushed once more. It was not timed.

## And two more

An independent, model-run tester of the core found these. In both the broken change landed.

| how it showed | cause | fix |
| --- | --- | --- |
| A was promoted past B, B failed, B was promoted back, and the store was restored. | A change owed only earlier ones, and those that were promoted ahead of it now. | A promoted change also owes the later promoted ones behind it, but for its children. |
| B shared the old base of F, and failed. F was merged by hand, and another gate took over. | A new store learnt old bases only from the builds in endings, and F's has none. | The ending of a change that the gate did not land says which landings the queue's diffs still show. |

**Tests.** `test_a_change_that_was_overtaken_and_promoted_back_runs_the_tests_that_it_failed`, and the case `merged by hand` of `test_even_if_it_had_that_base_from_a_change_that_has_left`, failed before their fixes. The tester's scripts hold.

**Cost.** Such an ending is a few spans longer. One that an earlier release wrote lacks them.
