# A cell's restart shut `job_user` out of a worker's folder

**Found by** an independent, model-run tester who tried to break the fix of [197](197-other-accounts.md).

**How it showed.** After a cell's restart, every build of a worker whose folder lay in the cell's was lost.

**Cause.** The cell closed its folder, and did not know of `job_user`.

**Fix.** A node lets a group pass through its folder if that folder, or a worker's inside it, already does. A worker opens the account's own gate folders around it to the group. So the order of their starts does not matter. If the cell runs as another account, the worker's refusal says what to set, and the cell keeps that.

**Test.** `tests/test_folders.py`.

**Cost.** That group can pass through the cell's folder. The sandbox still hides it from jobs.
