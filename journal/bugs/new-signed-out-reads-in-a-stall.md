# A signed-out session can read while the store stalls

**Found by** an independent, model-run tester, in the fix for [such a session's reads](new-signed-out-session-reads.md).

**How it showed.** With the store stalled for 1.3 s, an ended session read the changes in three of three runs.

**Cause.** The look at the list of ended sessions times out after a second, and the check goes by the last list, however old (`signin/sign_outs.py`). The read itself then waits for the store, and succeeds.

**Open.** It was found too late for an attempt. What is left to try is to go by the last list for `status` alone, which must answer while the store does not.

**Test.** `test_a_read_is_refused_though_its_look_times_out` is an expected failure.
