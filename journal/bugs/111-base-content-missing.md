# A job could compare with its base only where the cache happened to have it

**Found by** an independent, model-run tester.

**How it showed.** A job checked `origin/main` out beside its tree, and failed on machines that lacked main's version of an LFS file. `git diff --submodule=diff` showed nothing for a moved submodule, so a broken move landed.

**Cause.** The worker fetched LFS content and submodule commits only for the files that it wrote.

**Fix.** It also fetches the LFS objects that the change replaces or deletes, and the base's commit of each submodule that it moves or removes. That goes on inside moved submodules. It checks that the cache still has the objects of unchanged files.
A change may be the one that mends lost content or leaves a dead server. So the build goes without what the server says that it lacks, and waits only for a server that the change needs too.

**Test.** The `base` commands of `tests/worker/test_like_a_clone.py`, and the tests after them.

**Cost.** A machine fetches both versions of each changed LFS file and submodule, whether or not the job compares them. A change that leaves a dead server spends some tens of seconds on it in each build.

Since 0.6.0, a removed submodule's own LFS files and submodules are fetched too. `test_a_job_can_check_out_all_of_a_submodule_that_the_change_removes` shows it.
