# One outage failed a good change if the job selects only modified files

**Found by** an independent, model-run tester of the verdicts. Another found two more ways after the fix.

**How it showed.** The job tested a schema only if the diff modified it. In one outage the narrow control rightly failed, a wider one ran nothing and passed, and the good change failed.

**Cause.** The widest control had an empty base, so each file showed as added. So did a file over 1 MiB in the middle one, and a stand-in that a change ahead had modified in any.

**Fix.** The widest base keeps whatever the narrow one shows as modified, and leaves out the rest. A made version is an empty file, so the patch takes no line away. A control leaves alone any file that differs already.
A base in which every file differs lost on paper: a job that selects added files would pass it.

**Tests.** `test_an_outage_fails_no_change_under_a_job_that_selects_only_modified_files`, `test_the_widest_base_keeps_what_is_modified_and_takes_no_line_away`, `test_a_file_that_differs_already_keeps_its_status` and `test_a_large_files_twin_is_modified_too`.

**Cost.** A job that forbids modifying a file, such as an old migration, now pauses the gate over a change that does, where it used to fail it. It fails exactly the diffs that the job above fails in an outage, so nothing can tell the two apart.
