# A take-over after a dry run dropped verdicts, and landed a withdrawn commit

**Found by** an independent, model-run tester of the runbook.

**How it showed.** A gate that had taken approvals in a dry run took over from the live one. The old gate's endings and keys were gone wherever the ids met, a withdrawn
commit landed, and a build of the same id could stop the queue.

**Cause.** Two records were merged by bare id. Only pins were renumbered in a clash.

**Fix.** A store with changes of its own does not take over, and the refusal says to start on an empty one (`coordinator/restore/lineage.py`). The renumbering is deleted.
A copy of the same gate is refused too if it and the origin differ on the last change that both know, or on an ending. The tester's script was adapted to that, and its
copy still fails on 0.3.0.

**Test.** `test_a_dry_run_with_changes_of_its_own_does_not_take_over`, `test_a_copy_that_gave_its_own_ids_in_a_dry_run_does_not_catch_up` and
`test_a_backup_whose_unsaved_ending_another_copy_has_overtaken_does_not_catch_up`. The test that both queues are kept went with the renumbering.

**Cost.** A trial's store is thrown away before a take-over.

**What did not work.** The first fix compared only commits. Then an independent, model-run tester of the first fix restored a newer backup after an older one, and its
unsaved withdrawal overwrote a merge.
