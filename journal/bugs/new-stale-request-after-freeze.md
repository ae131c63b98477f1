# A coordinator that woke from a freeze served requests whose senders had given up

**Found by** an independent, model-run tester of the core.

**How it showed.** A standby was frozen for 45 s. A client gave up on it, and got its answer elsewhere. On waking, the standby passed the old request on: an old `resume` ended a later freeze, and an old approval queued a commit that had been withdrawn since.

**Cause.** The kernel accepts connections and data for a frozen process. The server read the request before it read the end of the connection, and never looked whether anyone was still waiting.

**Fix.** Just before it serves or forwards a request that changes anything, a coordinator asks the kernel whether the sender has hung up (`runtime/net.py`).

**Test.** `test_a_request_whose_sender_gave_up_on_a_frozen_coordinator_is_not_served`.

**Cost.** One system call for each such request. A client that closes its connection without waiting for the answer can't count on its request being served.

**What is left.** A freeze that begins between that check and the forwarding, or a proxy that keeps the connection open, still delivered a late request, until [a later fix](215-late-request-through-proxy.md).
