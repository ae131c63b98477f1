# A `/cancel` that came during the push got no answer

Known from the project's own records.

**How it showed.** The pull request landed. On GitHub only its check run said so, and whoever had cancelled it could believe that it was stopped.

**Cause.** The forge's last answer and the push share no transaction, and a host can't make a push depend on a comment. However late the gate asks, a `/cancel` can follow before the push arrives, so no fix is possible.

**Fix.** What can be mended is the silence. A `/cancel`, a close, a change of target, a removed label or a request for changes from between the approval and the landing gets the comment "Not stopped", with the command that reverts it.

**Test.** `test_whoever_came_too_late_to_stop_a_landing_is_told_so` in `tests/forge/test_clearance.py`.

**Cost.** One comment in that case.

The claim that no fix is possible was checked a second time, by reading. It stands, so this is a documented limit:

| Idea | Why not |
| --- | --- |
| Land through the forge's merge call | It would see a close or a review, but no comment. It also takes no lease on main, so the tree that lands might not be the one that passed. |
| Lock the conversation for the push | Those who may write can still comment. |
| Add the pull request's branch to the atomic push | A comment moves no ref. |
| Ask again from a hook on the host | It narrows the window and does not close it, and github.com has no such hooks. |
| Revert by itself | Only an admin may revert, and others may have built on the landing. |
| Look at the webhooks that came after the forge's answer | The push starts as soon as that answer is judged, so a `/cancel` still has the whole push to come in. |

Up to the moment at which the host moves main, a history with a `/cancel` in that last instant gives the gate the same messages as one without. `test_a_cancel_during_the_push_stops_it` is the expected failure.
