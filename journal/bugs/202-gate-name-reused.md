# A reused name landed approvals in another repository

**Found by** an independent, model-run tester.

**How it showed.** A gate was removed with a change queued. A new gate with its name, for a fork, landed that change there.

**Cause.** The store's identity had the branch but not the repository, and an origin with no fence counted as the gate's own. Only `up` compared repositories.

**Fix.** The identity keeps the repository. Where that differs, the leader writes nothing until an admin runs `take-over` (`Lineage.other_repository`). The gate's own fence vouches for a new address. For a named gate it vouches only for a new host or port, since a mirror has the fence too.

**Test.** `test_a_gates_queue_follows_its_name_to_another_repository_only_when_an_admin_says_so`.

**Cost.** A repository that moves without `refs/tollgate/`, or a named gate's that is renamed, needs a `take-over`.

**Older data.** A store that this release has never led does not know its repository. A named gate adopts one only if that has its fence, or after a `take-over` (`tests/coordinator/test_reused_names.py`). Two cases stay open, each with an expected failure.
A mirror has every ref and commit of the original, so neither the store nor the origin can tell it from an ordinary upgrade. And for the default gate, a fork looks like the documented restore after the loss of `refs/tollgate/`.
`up` refuses both. Git's `FETCH_HEAD` in an old leader's folder may name the old address, but only on that one machine, and that was not tried.

**The remembered fence.** An independent, model-run tester still landed a change in a fork. Where the origin had no fence, the check went by the last one that the coordinator's mirror had seen, which was the old repository's. Our tests had given each leader an empty folder.
Now only a fence that the origin has can vouch for it (`test_the_fence_that_a_coordinator_remembers_vouches_for_no_fork`). A dry run on older data still adopts the address that it is given. Nothing landed in that trial, since the gate then pauses as restored.
