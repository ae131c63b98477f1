# A `/cancel` that came during the push got no answer

Known from the project's own records.

**How it showed.** The pull request landed. On GitHub only its check run said so, and whoever had cancelled it could believe that it was stopped.

**Cause.** The forge's last answer and the push share no transaction, and a host can't make a push depend on a comment. However late the gate asks, a `/cancel` can follow before the push arrives, so no fix is possible.

**Fix.** What can be mended is the silence. A `/cancel`, a close, a change of target, a removed label or a request for changes from between the approval and the landing gets the comment "Not stopped", with the command that reverts it.

**Test.** `test_whoever_came_too_late_to_stop_a_landing_is_told_so` in `tests/forge/test_clearance.py`. The one beside it is still expected to fail.

**Cost.** One comment in that case.

Reverting by itself was rejected: only an admin may revert, and others may have built on the landing.
