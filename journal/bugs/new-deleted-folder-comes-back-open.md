# A node made its deleted folder again, open to every account

**Found by** an independent, model-run tester.

**How it showed.** A running node's folder was deleted. `nobody` could then read the new mirror, job logs or object cache, as in [197](197-other-accounts.md).

**Cause.** Each part of a node made its own folder with all its parents, in the umask's mode.

**Fix.** They all call `make_folder`, which knows the folders that the process has closed, and makes one of those closed again. A stricter umask would also have reached jobs, and pushes to a local origin.

**Test.** `test_nor_of_a_node_whose_folder_was_deleted_while_it_ran`.

**Cost.** None.
