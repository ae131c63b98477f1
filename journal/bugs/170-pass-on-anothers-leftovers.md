# A change passed on what a failed one had left

**Found by** the project's own review, as a known issue. An independent, model-run tester then showed it on a running gate.

**How it showed.** A job built into `$TMPDIR/out`, and a change passed on a module that never landed. Such leftovers also filled the disk.

**Cause.** All jobs have the worker's temporary folder.

**It is open. Two fixes were undone.** In the first, each job got an empty `TMPDIR` inside that folder, which was deleted afterwards, and a job that called `flock` directly in it ran alone. It is kept as `experiments/own-tmpdir.patch`. Another independent, model-run tester showed three wrong verdicts that 0.5.0 does not give:

- Jobs that took turns by `lockf`, `mkdir` or a `flock` in a subfolder of `tempfile.gettempdir()` all held the lock at once, and a broken change landed.
- A job that mounts its own `/tmp`, as the manual's recipe for a container does, had a `TMPDIR` that did not exist.
- The path was 17 bytes longer, so a socket in pytest's `tmp_path` no longer fitted.

The first has no repair: `mkdir $TMPDIR/x` may be a lock, which other jobs must see, or output, which they must not. Running every job alone that writes there would take nearly every job. The old bug is the lesser one, since it needs a job that also goes wrong when it is run twice in a shell. The new ones struck correct jobs.

**The second fix swept the shared folder.** The seccomp filter showed each `mkdir` and each `open` with `O_EXCL`, and the reaper marked what the job made by its inode and time of birth. A job that started while no other ran first deleted what other builds had marked. On a busy machine, a job that called `mkdir` on another build's folder with data in it started again alone. Each such call took about 0.55 ms more, in one run of 2,000 on a busy machine. It is kept in `experiments/watched-jobs.patch`. A third independent, model-run tester showed these faults, on default settings:

| What happened | Why |
| --- | --- |
| A Makefile's folder of test vectors went, and its stamp stayed. The tests were skipped and a broken change landed, or main stayed red. | A plain `touch` is not seen, so only part of what the job left was deleted. |
| An outside service lost its `mkdir` lock. | It took the name just after a job had given it back, and the next look marked it. |
| An operator's file went, and main stayed red. | A job had updated it with `mktemp` and `mv`, and the mark followed. |
| A service lost a file that it had open. | A job had been the first to make its folder. |
| A tool's folder was gutted but stayed, and main stayed red. | A subfolder was renamed before the look, and so had no mark. |
| A running build's folder went between two of its shards, and a broken change landed. | Another build's shard ran in between, and spared only its own build. |
| A cache that `MAVEN_OPTS` named went. | Only a variable's whole value was spared. |
| A running job of a 0.5.0 worker lost a file, and its build failed. | Such workers don't hold the lock that showed the machine to be busy. |
| A change still passed on a leftover whose files were in subfolders. | The check looked one level deep. |

All but the last were new. The first has no repair short of seeing every write: a job that is right with a warm folder and with an empty one may be wrong with half of one. And having made a file does not make a job its owner. Deleting other people's files is worse than the old bug.

**Test.** `tests/worker/test_temporary.py` has strict xfails for the bug, and tests that locks, stamps, edited files and the variable are as in a shell.

**Other designs.** The same happens in `~/.cache`. `experiments/swept-cache.patch` turns the sweep on that folder. The bug's test then passes, but Go's cache is gone for every job: a second run took 9.6 s, against 0.75 s. That breaks the promise that caches last, and nothing tells a cache from output. These were weighed by reasoning, and none was built:

| Design | What is wrong with it |
| --- | --- |
| An overlay for each job, merged once its tree has landed | A `flock` in the cache would keep nobody out, though the manual sends locks there. Two merged copies of an index or a database are neither's, and a lower layer may not change under running jobs. A file that a landed change later deletes stays too. |
| Delete what was written during a job that did not pass | A neighbour's files look the same, and half a module in Go's or Maven's cache fails good changes. Jobs beside it see the files meanwhile. |

**Sharing only listed caches was built, and failed** (`experiments/listed-caches.patch`). Eight tools' folders in `~/.cache` stayed shared, and the rest became the job's own. The bug's test passed. But a folder that was not on the list did not last, and a job took a `flock` in `~/.cache` that a process outside held. The manual sends locks there, so that gives wrong verdicts to jobs that follow it. Both pass without the patch. Eight of 230 existing tests of the sandbox failed too.

**A `TMPDIR` for each job, with claimed names, was built, and failed** (`experiments/claimed-tmpdir.patch`). The filter shows each call that makes a name there, and the job claims that name as it does a port. The bug's tests passed, and two jobs took turns at a `mkdir` lock and at a `flock`, which repairs the first fix's worst fault. These correct jobs failed with it, and pass without it:

| Job | What happened |
| --- | --- |
| It takes a `flock` in `$TMPDIR` that a service holds. | It got the lock at once. |
| Two shards meet in a folder there. | They ran in turn, and timed out. |
| Two runs of pytest wait for each other elsewhere. | They no longer overlapped. Any two that use `tmp_path` claim `pytest-of-USER`. |
| It mounts its own temporary folder, as the recipe for a container does. | `mktemp` failed. |

**No fix leaves every correct job alone.** A job makes `$TMPDIR/x` and writes a file in it. In one history that is output, which must end with the job. In another it is a lock or a spool that a service reads. The job's calls are the same, so any fix changes what `TMPDIR` means, and needs an upgrade step.

**Nothing is left to try** that keeps these folders' documented uses. The expected failures stay.
