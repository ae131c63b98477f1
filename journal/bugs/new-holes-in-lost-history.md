# `retry` could still bring back a commit that was forced off main

**Found by** an independent, model-run tester of [the last fix](new-forced-off-while-down.md). The project found the first row by reading that fix. No release has these rules.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Under squash, a sibling had landed the secret. The oldest lost commit was put back, and a new leader's `retry` landed the secret. | Only the squashed commit leads to the secret, and the new mirror lacked it. | A commit that a lost squash names counts as part of the history that must be readable. |
| The oldest lost commit came back twice, and the host purged the tip. `retry` landed the secret. | That commit is listed only with its later loss, so the tip seemed to have none that was back. | An end of any later loss that is back counts too. |
| With the tip purged, `retry` landed a change whose only commit was the secret. | The refusal spared changes of one commit. | It spares none. |
| The secret was forced off for the second time while the gate was down. After a restore, `retry` landed it. | A restore looked at both the last push and the last landing. Either might be outdated, so it skipped any that was known to be lost. | A landing clears the fence's note of main. A restore looks at one tip, the latest, and skips nothing. |
| After a restore, a change that had been approved after a forced push could not be retried. | The first read of main compared it with the backup's main, and dated the loss anew. | If the fence has told of a forced push since the backup, that read begins where the restore stopped. |
| After a purge of 300 ends, each retry on a new mirror made about 630 connections to the origin. | Every retry fetched every end, and git refuses them one at a time. | A retry looks only at losses since its change's approval. It fetches only if an end is back on main, or the list is full. |

**Tests.** In `tests/coordinator/test_what_is_approved.py`, in the order of the rows. Each failed before its fix, and each row's script holds on real processes.

- `test_nor_does_it_on_a_new_leader_that_lacks_what_a_lost_squash_stood_for`
- `test_nor_does_it_if_the_tip_is_purged_and_the_older_commits_came_back_twice`
- `test_nor_does_it_if_the_tip_is_purged_and_the_lost_commit_is_the_changes_own`
- `test_a_restore_sees_that_main_has_lost_a_commit_for_the_second_time`
- `test_a_restore_does_not_take_a_known_forced_push_for_a_new_one`
- `test_a_retry_does_not_ask_for_lost_commits_that_cannot_matter`

**Cost.** Where the gate can't tell what was lost, no earlier change can be retried, and its author approves it anew. A leader that dies between a restore and its first read of main still dates the loss anew, which only refuses more.
The retry of a change from before such a purge still asks for each end, if it must fetch at all.

**Dropped unbuilt.** Refusing whenever a lost commit is unreadable is simpler, but the usual purge of a secret and one failover would then bar every earlier retry (`test_a_purge_of_history_that_stays_off_main_bars_no_other_retry`).
Fetching the commits that lost squashes name would refuse less, but [5,000 purged ones took 71 s](new-retry-after-a-commit-came-and-went.md).
