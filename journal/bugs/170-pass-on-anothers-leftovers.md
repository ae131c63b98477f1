# A change passed on what a failed one had left

**Found by** the project's own review, as a known issue. An independent, model-run tester then showed it on a running gate.

**How it showed.** A job built into `$TMPDIR/out`, and a change passed on a module that never landed. Such leftovers also filled the disk.

**Cause.** All jobs have the worker's temporary folder.

**It is open. The fix was undone.** Each job got an empty `TMPDIR` inside that folder, which was deleted afterwards, and a job that called `flock` directly in it ran alone. It is kept as `experiments/own-tmpdir.patch`. Another independent, model-run tester showed three wrong verdicts that 0.5.0 does not give:

- Jobs that took turns by `lockf`, `mkdir` or a `flock` in a subfolder of `tempfile.gettempdir()` all held the lock at once, and a broken change landed.
- A job that mounts its own `/tmp`, as the manual's recipe for a container does, had a `TMPDIR` that did not exist.
- The path was 17 bytes longer, so a socket in pytest's `tmp_path` no longer fitted.

The first has no repair: `mkdir $TMPDIR/x` may be a lock, which other jobs must see, or output, which they must not. Running every job alone that writes there would take nearly every job. The old bug is the lesser one, since it needs a job that also goes wrong when it is run twice in a shell. The new ones struck correct jobs.

**Test.** `tests/worker/test_temporary.py` has strict xfails for the bug, and tests that locks and the variable are as in a shell.

**Other designs.** The same happens in `~/.cache`. These were weighed by reasoning, and none was built:

| Design | What is wrong with it |
| --- | --- |
| An overlay for each job, merged once its tree has landed | A `flock` in the cache would keep nobody out, though the manual sends locks there. Two merged copies of an index or a database are neither's, and a lower layer may not change under running jobs. A file that a landed change later deletes stays too. |
| Delete what was written during a job that did not pass | A neighbour's files look the same, and half a module in Go's or Maven's cache fails good changes. Jobs beside it see the files meanwhile. |
| Share only the folders of tools that go by content | It is safe, but takes the promised cache from every tool that is not on the list. It is the one to try next. |
