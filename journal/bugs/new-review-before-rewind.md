# A review from before a forced push brought back what that push removed

Found by an independent, model-run tester of the forges.

**How it showed.** An approved pull request waited for a check while a secret was forced off main. It then landed, with the secret.

**Cause.** An old review was sent as a new approval, and a new approval may bring such commits back.

**Fix.** The gate stores main's last commit, and when it moves, which commits it lost and when. A pull request that holds one waits for a later request. Admission refuses it if it would cover more than was checked.

**Test.** `test_a_request_from_before_a_forced_push_does_not_bring_back_what_that_removed` in `tests/forge/test_spent_requests.py`.

**Cost.** One git call and one write to the store for each move of main.

Storing what each request covers when it is first read was rejected. It misses a review and a forced push that both come while the gate is down.

A second tester showed that a restore, or a commit that came and went while the gate was down, got past the first version. A new leader now reads the forge's log of pushes to main, from the stored date on. `test_nor_does_one_bring_back_what_came_and_went_while_the_gate_was_down` shows it.

The project's own test then failed on a loaded machine. A leader was killed just after a squash, before it had stored the history that holds the squashed commit. The gate no longer stores that history: it reads the approved commits from the trailers of the landings that main has lost.

A third tester showed that the log was read only once a term, so a commit that came and went while the same leader could not reach the forge was missed. A restart also dated an old forced push anew, and refused a later request.
The log is now read before each pull request is queued, which costs one call, and a loss is dated by its push. `test_nor_does_one_bring_back_what_came_and_went_while_the_forge_was_out_of_reach` shows it.
That test failed the first repair, since Gitea logs a push a moment late. A commit that the last logged push put on main now counts too.

A forced push while the gate was down was still dated at the restart, as a fourth tester showed. The log's time now replaces the time at which the gate noticed.
