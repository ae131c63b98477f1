# A request that came late queued a withdrawn commit again, or ended a later freeze

**Found by** an independent, model-run tester.

**How it showed.** A standby behind a proxy froze with a request in its socket. The sender gave up, and gave the opposite order elsewhere. The standby woke and passed the old request on.

**Cause.** The [earlier fix](new-stale-request-after-freeze.md) asked whether the sender had hung up, which a proxy hides.

**Fix.** The leader turns away a request that may be older than an order which it could undo (`coordinator/service/late_requests.py`). A sender who still waits repeats it. There are two ways to know its age. Each coordinator notices its own freezes, and passes on how long a request may have waited. And the command line sends the index of an event that it has heard of, which also covers a request that a proxy or the network holds.

**Test.** `test_a_request_that_waited_in_a_frozen_standby_undoes_no_later_order` and `tests/coordinator/test_late_requests.py`.

**Cost.** Such a command takes one more round trip. A request that waited over a second across a failover or an opposite order gets 503 once.

**Rejected.** A deadline in the request would rest on the clients' clocks.

**What no server can tell.** If a proxy itself holds a request that has no `Tollgate-Seen`, it looks exactly like a new one. It is harmless if its key was used since, or if it names its pause.
The only rule that stops it is to demand that header. That would refuse every program that follows the manual of 0.5.0 when it pauses, drains, or approves a withdrawn commit again.
`test_a_raw_approval_that_a_proxy_held_back_undoes_no_withdrawal` and `test_an_undated_resume_that_a_proxy_held_back_undoes_no_later_pause` are the expected failures.

Release 0.7.0 replaced the guesses in this fix by [a rule that needs no age](../undated-requests.md).
