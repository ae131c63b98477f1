# A new leader abandons a put-back of direct pushes

**Found by** an independent, model-run tester. No release has it.

**How it showed.** The host lost three landings and five direct commits. The leader was killed after a step had put back four commits. Main stayed there, with no pause, and a notice blamed a push from outside.

**Cause.** Only the old leader knew that the host had gone back. Its successor finds no merged change lacking, so it sees what a forced push would leave.

**Fix.** The fence says where the host's main is and where it belongs (`Fence.putting_back`). Each step rewrites that in its own push, and the last clears it. A new leader goes on only if both commits still match.

**Rejected.** A row of the store could outlast the last step, and a new leader would then undo a later forced push.

**Cost.** Two ids in the fence meanwhile.

**Tests.** `test_a_new_leader_finishes_putting_back_direct_pushes` and `test_it_does_so_from_the_start_and_never_after_the_end`.
