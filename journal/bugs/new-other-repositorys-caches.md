# Another repository's home caches filled the disk, and a good change failed

**Found by** an independent, model-run tester.

**How it showed.** A job that fitted the disk lost 20 builds, and its change failed as `unbuildable`.

**Cause.** The worker keeps a further repository's `~/.cache` in its own folder. It neither deleted nor counted that among the other gates' files.

**Fix.** It now does both. Each job holds a lock on its repository's caches, so none goes from under a running job.

**Test.** `test_so_must_another_repositorys_home_caches_be_unless_its_job_runs`.

**Cost.** That repository's next job starts with empty caches. The account's own `~/.cache` is not the worker's to delete.
