# A restore, a take-over and the upgrade each forgot a failure

**Found by** an independent, model-run tester of the runbook. In each case the job tested only what changed, and B failed a test of A's. B then passed without that test, and broke main.

| how it showed | cause | fix |
| --- | --- | --- |
| B's build was running at the backup, and failed later. | Queued changes were bound to the backup's main, but that build had an older base. | They also show all that the backup's live builds showed. That covers later builds, which take their bases from those. |
| A did not land, but failed for a conflict or for its parent. Then the store was restored. | Recovery took such a change for one that had never been built. | It counts like any other that left the queue. |
| The gate was taken over, with a promoted change first, or by a gate that had been tried in a dry run. | The new store guessed an old main, from the first change's fork or from its own first read. | It goes by the last landing before the oldest queued approval, and by the bases in the endings since. |
| B failed under 0.3.0, and was retried after the upgrade. | An old snapshot has no note of what commits failed with. | Loading one reads that from the archived builds of the last 200 failures, among the last 20,000 ids. |

A second tester found four more ways, which `coordinator/landing/lost_diffs.py` now covers with the rest.

| how it showed | fix |
| --- | --- |
| B was withdrawn after the restore, before it had failed again, and was retried. | A change that was queued at a restore counts as having failed. |
| B failed a test that a fix ahead of it owed, and that fix landed. | The diffs show what the backup's changes owed, and what any commit beside the queue had failed with. |
| A's first commit was pushed to main. | They show all that main got, and not only the gate's landings. |
| A failure under 0.3.0 came back from the origin, and was retried. | Its ending's build gives the base. |

**Test.** `tests/coordinator/test_restored_verdicts.py` and `tests/upgrade/test_old_failures.py`. Both testers' scripts hold.

**What did not work.** Showing every file needs no reasoning, and was used for take-overs at first, and tried for restores. But one old file that fails a lint, or one broken test, then paused the gate over good changes, and over each retry, without end.

**Cost.** The changes that are queued at a restore get wider diffs, and so do their retries. The first start after the upgrade reads up to 20,000 more rows. Neither was timed.
Of a commit that was withdrawn under an earlier release, only the landings in its failed builds are recalled, and not a change ahead that never landed. A diff that the gate had widened in the lost records, to the last landings or to every file, is not recalled.
