# A job that was started again could not give back its lock

**Found by** an independent, model-run tester of the fixes, on a running gate.

**How it showed.** A root job took a lock from a service and then switched accounts, so it was stopped. Its trap's `curl` hung until SIGKILL, and the second run began with the lock still taken. A cancelled job whose trap switched accounts hung in the same way.

**Cause.** Once one call was in the way, the reaper answered none. That did no harm before jobs had [a grace](119-no-sigterm.md).

**Fix.** Only the call that is in the way is held, and a job that is being stopped may switch accounts. A job with a lock in its own home still gets no call through, since its trap could reset a service that a neighbour is using.

**Tests.** `test_a_stopped_job_may_clear_up_as_another_account_and_over_the_network` and `test_nor_can_it_reach_the_service_while_it_is_stopped`.
