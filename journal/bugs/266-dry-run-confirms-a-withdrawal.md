# A dry run confirmed a withdrawal, and the change landed after a restore

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** `DELETE` of a pending verdict's change got 200 in a dry run. After a restore the change returned.

**Cause.** The dry run refused only changes that still had a pin.

**Fix.** It also answers 503 if the change, or the one that it stands in for, has an appeal from when the gate was live. The withdrawal is in force meanwhile.

**Test.** `test_a_dry_run_confirms_no_withdrawal_of_a_change_that_a_restore_could_bring_back`, in `tests/coordinator/test_restored_appeals.py`.

**Cost.** None.

**A gap.** Another independent, model-run tester approved a pending verdict's commit again in a dry run, and withdrew that. The gate confirmed it, and after a restore the first change returned. The rule had followed only retries and returns. It now goes by the commit, at the cost of one look at each open appeal for a dry run's withdrawal. `test_nor_of_a_new_approval_of_its_commit` shows it.
