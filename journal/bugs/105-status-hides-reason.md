# `status` hid the reason after a restore

**Found by** an independent, model-run tester of the clients.

**How it showed.** With the origin down, it printed only that the leader was catching up.

**Cause.** It asked for the list of changes before it printed the summary, and gave up on that 503.

**Fix.** It prints the summary, with a notice that the changes can't be listed.

**Test.** `test_status_gives_the_reason_though_the_queue_cannot_be_listed`.

**Cost.** None.
