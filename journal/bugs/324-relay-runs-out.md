# Many lookups or connections exhausted the relay

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** After 8,500 lookups, a job could not connect to anything outside. Of 1,100 slow answers to one socket, some were lost. Under a limit of 1,024 files, 600 connections ended the keeper, and a good change failed as `unbuildable`.

**Cause.** Each connection had two threads and two descriptors, and each local UDP client a thread for two minutes. Flows were counted by their destination, and the oldest was closed even if the job still waited. The keeper's death counted against the tree.

**Fix.** The keeper runs on one loop. Each UDP socket of the job has one on the machine, until the job has closed its own. When descriptors run short, a new process takes over the open connections. If the keeper still can't go on, it says why in the job's log, and the fault is the machine's. See [the decision](../same-network.md).

**Test.** `test_a_jobs_processes_hold_more_connections_than_one_process_may`, `test_a_socket_that_waits_outlasts_thousands_that_are_closed`, `test_one_socket_asks_thousands_of_ports` and `test_a_job_whose_network_runs_out_of_descriptors_has_no_verdict`, in `tests/worker/test_same_network.py`.

**Cost.** A round trip to a service takes about 15 µs more. A new connection takes half as long.
