# A job's network lacked the machine's settings and addresses

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** On a machine with IPv6 turned off, `localhost` led the job to `::1`. A job that called itself by a name of the second interface was refused. Both failed a good change.

**Cause.** The keeper copied four chosen settings, and the addresses of one interface.

**Fix.** It copies every setting of the network that differs, every interface that has a global address, and the routes of the main table. See [the decision](../same-network.md).

**Test.** `test_socket_calls_end_as_on_the_machine` and `test_a_job_reaches_each_links_own_addresses`, in `tests/worker/test_same_network.py`.

**Cost.** The keeper's start takes 8 ms more of a core, and half the time on the clock.
