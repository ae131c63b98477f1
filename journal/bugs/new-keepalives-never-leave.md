# A sealed job's TCP keepalives never left the machine

**How it showed.** A job set keepalives of a second on a connection, and then its server's address went away. A job that was not sealed got `ETIMEDOUT`. A sealed one went on waiting. For the same reason, a router that forgets silent connections would cut off a job's long query, and a good change would hang.

**Cause.** The [keeper](../sealed-jobs.md#the-outside) ends the job's connection inside the job's network, where the kernel answers each keepalive. The machine's own connection to the server had none.

**Fix.** That connection sends one after each silent minute. Linux gives up after nine with no answer, and the job then gets a reset. The job's own times are not copied, since the keeper can't read them. So a job that asks for shorter ones still waits longer than in a clone.

**Test.** `test_the_machine_keeps_a_jobs_silent_connection_alive`.
