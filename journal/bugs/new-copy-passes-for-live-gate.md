# A copy passed for the live gate, by a copied lease or one leftover address

**Found by** an independent, model-run tester. No release has it.

**How it showed.** A copy of the store's file replaced the live gate unasked. So did a restored copy whose configuration still listed one live coordinator.

**Cause.** Both came from the second fix for [bug 221](221-backup-replaces-live-gate.md). The file had the live leader's lease, so the copy's coordinator took itself for that leader's standby. And any address in common counted as the same place.

**Fix.** A leader counts as seen only if the configuration lists it, or its term outlasts three leases in this store. The same place means a member of the store in common, or all coordinators.

**Tests.** `test_a_copied_lease_makes_no_standby` and `test_a_copy_with_a_store_of_its_own_is_elsewhere_though_it_lists_a_live_coordinator`.

**Cost.** A stopped gate whose whole store and one coordinator move at once needs `take-over`.

**Both at once** still passed, as another such tester showed: the copy listed the leader whose lease it had. Being listed now only spares a new leader from asking its peers. To count as no copy, it must have seen a term outlast three leases (`test_a_copy_that_only_saw_a_listed_leader_is_refused`). So a standby that leads sooner needs `take-over` if every member of the store has a new address since the fence was taken.
