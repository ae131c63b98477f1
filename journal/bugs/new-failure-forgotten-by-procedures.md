# A restore, a take-over and the upgrade each forgot a failure

**Found by** an independent, model-run tester of the runbook. In each case the job tested only what changed, and B failed a test of A's. B then passed without that test, and broke main.

| how it showed | cause | fix |
| --- | --- | --- |
| B's build was running at the backup, and failed later. | Queued changes were bound to the backup's main, but that build had an older base. | They also show all that the backup's live builds showed. That covers later builds, which take their bases from those. |
| A did not land, but failed for a conflict or for its parent. Then the store was restored. | Recovery took such a change for one that had never been built. | It counts like any other that left the queue. |
| The gate was taken over, with a promoted change first, or by a gate that had been tried in a dry run. | The new store guessed an old main, from the first change's fork or from its own first read. | It no longer guesses. If anything ended beside the queue, and main has moved, the diffs show every file. |
| B failed under 0.3.0, and was retried after the upgrade. | An old snapshot has no note of what commits failed with. | Loading one reads that from the archived builds of the last 200 failures, among the last 20,000 ids. |

**Test.** `test_a_queued_change_still_runs_the_tests_that_it_failed`, `test_so_does_one_that_failed_on_a_base_from_before_the_backup`, `test_and_one_that_another_gate_takes_over` and `test_a_commit_that_failed_before_the_upgrade_runs_those_tests_again`. The tester's scripts hold.

**What was weighed.** The fork of the lowest queued id would mend the tester's take-overs. But neighbouring builds share a base, which can be older than any queued change's fork.

**Cost.** After a take-over of a busy gate, each queued change runs the whole suite, and a package that is broken on main pauses the gate. The first start after the upgrade reads up to 20,000 more rows. Neither was timed.
Of a commit that was withdrawn under an earlier release, only the landings in its failed builds are recalled, and not a change ahead that never landed.
