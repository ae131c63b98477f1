# A backup that was started for a look took the branch from the live gate

**Found by** an independent, model-run tester.

**How it showed.** The copy lacked `repo.dry_run`, or its `[[gates]]` table overruled that. The live gate was refused from then on.

**Cause.** Any restored copy of a gate could replace that gate's fence.

**Fix.** The fence says where its gate runs, as digests (`coordinator/restore/homes.py`). A copy that has both another store and other coordinators, or an older one-machine store on another machine, is refused until `take-over`. It dials no cells meanwhile.

**Test.** `test_a_copy_that_is_started_elsewhere_takes_the_branch_only_when_asked`.

**Cost.** A recovery in a new place takes one more command.

**Rejected.** Asking the live leader through the origin would delay each restore, and replace a gate that was only restarting. Letting `repo.dry_run` overrule a table would have stopped live gates at the upgrade.

**Still open.** A live gate of an earlier release names no place, so a copy replaces it as before.
