# A test hung while its job deleted an earlier run of the suite

**Found by** a full run of the suite, in which `test_pytest_reports_each_failure_while_it_goes_on[pytest -n 1]` timed out after 300 s.

**Cause.** The test's job is pytest, which keeps its last three temporary folders and deletes older ones as it exits. It shared that place with the suite itself, and an earlier run had left 6.7 GB there.
The evidence is that the job's own numbered folder was left behind from that minute, and that the earlier run's was gone. The hang itself was not reproduced.

**Fix.** The job gets a temporary folder of its own. This was a fault of the test, and not of the gate.

**Cost.** None: only the test changed.
