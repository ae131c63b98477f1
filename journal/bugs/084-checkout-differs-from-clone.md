# A checkout differed from a clone in three corners

**Found by** an independent, model-run tester of the workers.

**How it showed.** A pointer of size 0 failed its change. A `lockable` file was writable. A submodule's later tag never reached a machine that had the commit.

**Cause.** The first two are rules of git-lfs that the worker lacked. The tags were fetched only with the commit.

**Fix.** The worker makes the empty file itself, takes the write bits off lockable files, and asks for tags as of the build's plan.

**Test.** The last tests of `tests/worker/test_sources.py`.

**Cost.** With `checkout.history`, every build now needs its submodules' servers.
