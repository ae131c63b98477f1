# Confirming changes ended a freeze, and a dry run's restore got stuck

**Found by** an independent, model-run tester of the fixes to restores.

| how it showed | cause | fix |
| --- | --- | --- |
| `resume --confirm` ended an admin's freeze, if that was the newest pause or the command was run twice. | The command names the newest pause, whatever it confirms. | A request that confirms changes ends the restore's pause, or nothing. |
| A restored dry run that had never been live took no requests, once its branch had another gate's commit. | Any trailer counted as a landing of its own. | It passes over cherry-picks and other gates' landings, as a live leader does. |
| A copy that looked at such a dry run's backup took requests, and could take its cells. | Nothing tells that copy from the dry run's own restore. | The runbook gives it other cells. |

**Test.** `test_confirming_changes_never_ends_a_freeze` and `test_another_gates_landing_does_not_make_a_dry_runs_restore_a_backup_to_look_at`.

**Cost.** None.

## That tester's narrower finds

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Refs that were set back passed for current, and a withdrawn change landed. | A backup knew no ending of the origin's while its leader still looked for missing ones. | The record keeps the last one in any case. | `test_an_ending_shows_that_the_refs_are_old_while_the_leader_still_looks_for_missing_ones` |
| Too old a backup and then the right one failed a parent that was approved anew. | Its child's smaller pin was taken for a direct push to main. | Only commits that the child could still bring count. | `test_too_old_a_backup_and_then_the_right_one_leave_a_new_approval_whole` |
| A merged change answered 410, after a backup from between two restores. | Endings were not read for the ids that the first restore had given up. | They are, which costs a longer read. | `test_a_backup_from_between_two_restores_learns_of_a_change_that_it_took_for_lost` |
| An upgraded dry run keeps no pack of what was queued before. | Packs are made at the approval. | Left at first, since packing a long queue at a leader's start could stall it. It was [fixed later](new-upgraded-dry-run-keeps-nothing.md). | `test_an_upgraded_dry_run_keeps_the_commits_that_it_had_queued` |
