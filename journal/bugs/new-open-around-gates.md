# Four open bugs around the fixes for gates and folders

**Found by** an independent, model-run tester who tried to break those fixes. No fix has been tried yet. The first three are new since 0.5.0. The fixes stay, since the old bugs were worse.

| How it showed | Cause | Expected failure |
| --- | --- | --- |
| A gate was stopped while another undrained a machine and stopped too. After a restart of the cell, the first drained that machine for every gate. | The note of others' drains, from the fix of bug 207, has no version. | `test_a_gate_that_was_stopped_brings_back_no_drain_that_has_ended` |
| After a cell's restart, every build of a worker whose folder lay in the cell's was lost. | The cell closes its folder (bug 197), and does not know of `job_user`. | `test_a_cell_that_shares_a_workers_folder_leaves_it_open_to_the_job_user` |
| After the upgrade, a second gate could not reach the origin that `up` serves. | `up` adds the new password only to `repo.url`. | None yet |
| In 2 of 43 runs, both under load, `up --take-over` exited with 0 and took nothing over. | A remnant of bug 209 | None yet |
