# After a restore or a take-over, a CI's late failure caused no pause

**Found by** an independent, model-run tester for a restore. For a take-over it was a known issue.

**How it showed.** A change landed after the backup. A later failure on its build's commit got 404, and the next change landed.

**Cause.** The origin's endings bring such builds back. But their ids are among those that a restore skips, and [a new leader](178-late-failure-unheard.md) loaded none of those. A build that the backup had as running was taken for cancelled.

**Fix.** Once a gate that has ever been restored holds the branch, it also loads the builds that main's landings of the last 30 days name, as passes.

A trailer with the CI's commit was the first plan. It would have told nothing of an earlier release's landings.

**Test.** `test_a_late_failure_pauses_after_a_restore_or_a_take_over`.

**Cost.** Each leader of such a gate reads up to 10,000 more builds. A report on an unknown commit gets 503 until it holds the branch.

**That missed a build that was waiting at the backup**, as the next tester showed. The restore gave it its ending, but not its commit in the CI, so the report got 404. It now takes both. The test is `test_so_it_does_if_its_build_was_waiting_at_the_backup`.
