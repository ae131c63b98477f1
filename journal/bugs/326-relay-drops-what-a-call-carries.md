# The relay dropped the caller's address, passed descriptors and keepalive

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A proxy saw `127.0.0.1` for a call from `127.0.0.2`. A file that was sent through an abstract socket never arrived. A firewall forgot a connection that the job had kept alive each second.

**Cause.** The relay copied only bytes, from a socket that it had not bound. The job's probes were answered inside its own network. A first fix sent a probe each minute, whatever the job had asked for.

**Fix.** The machine's socket calls from the job's address, and descriptors are passed on. When the job sends a probe, so does the machine. While those go unanswered, so do the job's. See [the decision](../same-network.md).

**Test.** `test_socket_calls_end_as_on_the_machine` and `test_a_jobs_keepalive_finds_that_a_server_has_gone`, in `tests/worker/test_same_network.py`.

**Cost.** None was measured.
