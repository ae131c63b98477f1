# The manual's job ran no test on a second gate

**Found by** an independent, model-run tester.

**How it showed.** A release gate inherited a job that chose tests by `git diff origin/main...HEAD`. The diff failed, the job chose nothing, and a broken change landed.

**Cause.** A checkout named its base only after the gate's own branch. A lone gate of `master` had the same trap.

**Fix.** The base also goes by `main` and by the default gate's branch (`Ticket.aliases`), in the checkout and in its stand-in origin, so a fetch keeps it. The manual's recipe uses `$TOLLGATE_BASE`. Refusing such a job in `check` would have missed a ref that a script names.

**Test.** `test_a_job_that_was_written_for_another_branch_sees_the_change`.

**Cost.** A job whose command names such a ref waits for upgraded workers. One that names it only in a script [gets it from the leader](new-roll-back-unsets-variables.md).

**What the first fix broke.** It made a local branch `main` on every gate. An independent, model-run tester then landed a broken change on a gate of `master` whose repository has a folder `main/`: git called that argument ambiguous, and the job chose no test. Now only the default gate's branch is a local one, and `main` is otherwise only `origin/main`. The test is `test_a_folder_named_main_is_no_branch_on_a_gate_of_another`.
