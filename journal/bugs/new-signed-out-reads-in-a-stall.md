# A signed-out session could read while the store stalled

**Found by** an independent, model-run tester, in the fix for [such a session's reads](new-signed-out-session-reads.md).

**How it showed.** With the store stalled for 1.3 s, an ended session read the changes in three of three runs.

**Cause.** The look at the list of ended sessions timed out after a second, and the check went by the last list, however old. The read itself then waited for the store, and succeeded. Even a well store's list was used for a second.

**Fix.** Reads and writes have one rule: a session gets in only by a list that was read after its request came (`signin/sign_outs.py`). Requests share such a look.
If none comes, `status` and `overview` answer as they do without a leader, and all else gets 503. Going by the last list for those two was rejected, since the overview holds the queue.

**Test.** `test_a_read_is_refused_though_its_look_times_out`, `test_a_sign_out_elsewhere_counts_at_once` and `test_while_the_store_is_silent_a_session_learns_only_that`.

**Cost.** Each read of a signed-in person waits for one small read of the store, or two through a standby. That was not timed. In an outage, an ended session can still learn the gate's name, branch, policy and addresses.
