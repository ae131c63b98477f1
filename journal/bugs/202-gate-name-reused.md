# A reused name landed approvals in another repository

**Found by** an independent, model-run tester.

**How it showed.** A gate was removed with a change queued. A new gate with its name, for a fork, landed that change there.

**Cause.** The store's identity had the branch but not the repository, and an origin with no fence counted as the gate's own. Only `up` compared repositories.

**Fix.** The identity keeps the repository. Where that differs, the leader writes nothing until an admin runs `take-over` (`Lineage.other_repository`). The gate's own fence vouches for a new address. For a named gate it vouches only for a new host or port, since a mirror has the fence too.

**Test.** `test_a_gates_queue_follows_its_name_to_another_repository_only_when_an_admin_says_so`.

**Cost.** A repository that moves without `refs/tollgate/`, or a named gate's that is renamed, needs a `take-over`.

**Older data.** A store that this release has never led does not know its repository. A named gate adopts one only if that has its fence, or after a `take-over` (`tests/coordinator/test_reused_names.py`).

**The remembered fence.** An independent, model-run tester still landed a change in a fork. Where the origin had no fence, the check went by the last one that the coordinator's mirror had seen, which was the old repository's. Our tests had given each leader an empty folder.
Now only a fence that the origin has can vouch for it (`test_the_fence_that_a_coordinator_remembers_vouches_for_no_fork`).

**What old folders know.** Older data could still land in a mirror, which has the fence too, or in any fork under the default gate. Since 0.3.0 each approval leaves the origin's address in the leader's `FETCH_HEAD`. A coordinator now saves that before it empties its mirror (`git/mirror/first_origin.py`). The leader of older data asks its peers for theirs, stores the answers, and applies the usual rule to them.
With no such address, the default gate too needs its fence or a `take-over`, if changes are queued. A restore is exempt, since an admin must then confirm each change anyway.

**A dry run** skipped the check, and adopted whatever address it was given. It now makes the same check, unless nothing shows that older data was ever live.

**Their cost.** The first term on older data waits up to a second for a peer that is down or not yet upgraded. A dry run whose url changes needs a `take-over`, and so does one that ends at the upgrade with changes queued.

**What has no fix.** Releases up to 0.5.0 delete `FETCH_HEAD` when they start. If no running coordinator has one, a mirror gives the leader the same store, folders, refs and commits as an ordinary upgrade does (`test_it_is_refused_in_a_mirror`). Any rule that refuses the one stops the other until an admin comes. Likewise a live gate's older store in which no change has ended looks like a dry run's, which never had a fence.

Release 0.7.0 replaced the guesses in this fix by [an admin's confirmation](../confirmed-restores.md).
