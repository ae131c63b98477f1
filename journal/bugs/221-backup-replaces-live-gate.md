# A backup that was started for a look took the branch from the live gate

**Found by** an independent, model-run tester.

**How it showed.** The copy lacked `repo.dry_run`, or its `[[gates]]` table overruled that. The live gate was refused from then on.

**Cause.** Any restored copy of a gate could replace that gate's fence.

**Fix.** The fence says where its gate runs, as digests (`coordinator/restore/homes.py`). A copy that has both another store and other coordinators, or an older one-machine store on another machine, is refused until `take-over`. It dials no cells meanwhile.

**Test.** `test_a_copy_that_is_started_elsewhere_takes_the_branch_only_when_asked`.

**Cost.** A recovery in a new place takes one more command.

**Rejected.** Asking the live leader through the origin would delay each restore, and replace a gate that was only restarting. Letting `repo.dry_run` overrule a table would have stopped live gates at the upgrade.

**It caused a bug,** which an independent, model-run tester found. A gate refused itself once one of its machines had a new address, since whole lists were compared. [One member of the store](new-copy-passes-for-live-gate.md) in common now suffices, whatever its scheme. Nor is a standby of the fence's own leader ever a copy (`tests/coordinator/test_new_addresses.py`).

**Still open, with nothing left to try.** A copy still replaces a live gate of an earlier release, which names no place, or one that has its addresses, as in another container network. An idle gate writes nothing to the origin. So the copy reads just what a restore in place would read after that gate's death. Only a `take-over` after every restore would stop it, and that would break each restore and roll-back that follows the manual of 0.5.0.

Release 0.7.0 replaced the guesses in this fix by [an admin's confirmation](../confirmed-restores.md).
