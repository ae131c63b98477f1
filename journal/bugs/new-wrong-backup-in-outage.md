# A short loss of quorum let another gate's backup wipe the store

**Found by** an independent, model-run tester.

**How it showed.** Two members were frozen as `store restore --replace` began, with the wrong file. It exited with 0.

**Cause.** The check of whose store it is took no answer for damage, and a damaged store may be replaced.

**Fix.** Damage has an error of its own, and no answer ends the restore.

**Test.** The test of foreign backups in `tests/coordinator/test_lineage.py`.

**Cost.** None.
