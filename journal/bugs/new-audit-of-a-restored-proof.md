# The audit rejected a right proof after a restore

**How it showed.** An independent, model-run tester restored a backup while a verdict was pending. The backup held the suspect's first builds, the gate cited them when it confirmed the verdict, and `tollgate audit` then exited 1 for good. By the jobs' own log, the proof was right.

**Cause.** For a verdict that came back from the origin, the audit counted only the builds after the restore.

**Fix.** It also counts the failures on record of that change's same tree, under the same jobs and quarantine, and their controls.

**Test.** `test_after_a_restore_its_proof_may_cite_the_builds_that_the_backup_held`.
