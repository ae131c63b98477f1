# A slow forge, or a large pull request, got good changes withdrawn

Found by an independent, model-run tester of the clients, and by an independent, model-run tester who read the code against the forges' source. A third showed it with one failing endpoint.

**How it showed.** With 1.3 s a call, every queued pull request was withdrawn as unreadable. So was one of 12,000 files on a healthy Gitea.

**Cause.** One limit of 10 s covered all the calls, and a cheaper pull request that could be read in time counted as proof that the forge was well. Gitea's list of files costs a whole diff for each page.

**Fix.** The witnesses are gone, and nothing is withdrawn for being unreadable. After a timeout the gate pauses, asks with no limit, and then allows twice what that took. Changed files come from git.

**Test.** `test_a_slow_forge_pauses_the_gate_and_is_then_given_more_time` and `test_one_that_alone_is_unreadable_is_not_taken_for_deleted_and_waits` in `tests/forge/test_clearance.py`. The second used to expect a withdrawal.

**Cost.** A pull request that can never be read holds the queue until someone withdraws it. `status` names it.
