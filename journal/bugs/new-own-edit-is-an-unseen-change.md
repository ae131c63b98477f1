# On GitHub, the gate's own edit kept a good pull request from returning

**Found by** a whole run of the suite on a loaded machine. `test_a_pull_request_and_its_stack_land_with_nobody_acting_though_the_leader_dies[github]` failed once, and then passed.

**How it showed.** After a failover and an overturn, the gate declined the return: "it changed while the gate could not see it". Nobody had touched the pull request.

**Cause.** The gate was at fault. It edits its comment when a verdict is confirmed, which moves the pull request's date. A new leader takes a date that the gate's own comment explains for harmless, but knew only when each comment was made. So it took an edit in a later second, just before the leader died and with its webhook lost, for a stranger's.

My first guess was the removal of a label, but the gate removes none. With each edit delayed by a second and its webhook dropped, the story failed with those very words in one run of two. With the fix it passed both.

**Fix.** An edit whose editor is the gate's account explains a date, as its comments do. Gitea does not name an editor, and was not changed.

**Test.** `test_only_the_gates_own_edit_of_its_comment_explains_a_pull_requests_date`.

**Cost.** None was measured. The reading already had the editor.
