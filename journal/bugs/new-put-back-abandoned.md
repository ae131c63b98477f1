# A new leader abandons a put-back of direct pushes

**Found by** an independent, model-run tester. No release has it.

**How it showed.** The host lost three landings and five direct commits. The leader was killed after a step had put back four commits. Main stayed there, with no pause, and a notice blamed a push from outside.

**Cause.** Only the old leader knew that the host had gone back. Its successor finds no merged change lacking, so it sees what a forced push would leave.

**Still open.** No fix has been tried, for lack of time. One is to store the goal before the first step. The [steps](new-put-back-never-smaller.md) stay, because without them such a host got nothing back, not even the merged changes.

**Test.** `test_a_new_leader_finishes_putting_back_direct_pushes` is expected to fail.
