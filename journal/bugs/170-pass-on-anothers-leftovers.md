# A change passed on what a failed one had left

**Found by** the project's own review, as a known issue. An independent, model-run tester then showed it on a running gate.

**How it showed.** A job built into `$TMPDIR/out`, and a change passed on a module that never landed. Such leftovers also filled the disk.

**Cause.** All jobs have the worker's temporary folder.

**Fix, for the temporary folder.** It stays shared. The seccomp filter shows each `mkdir` and each `open` with `O_EXCL`, and the reaper marks what the job makes there by its inode and time of birth (`sandbox/temporary.py`). A job that starts while no other runs first deletes what other builds have marked. So nothing goes from under a running job, and an outsider's folder, held lock or live socket stays. On a busy machine, a job that calls `mkdir` on another build's folder with data in it needs the machine, and so gets a clean folder. Two builds that asked for a folder while it was empty both lose their result, if it ends with data in it.

Two jobs that began together at first left a folder unmarked: the second worked in it before the first one's reaper had looked. A reaper now announces a name before the call goes on. Two runs of pytest that raced for one numbered folder also counted as sharing it, and three such races would have made every job run alone. Those folders are exempt.

**Cost.** Each such call, in any folder, took about 0.55 ms more, in one run of 2,000 on a busy machine. Jobs that build in a fixed folder there run one at a time, and from nothing. A signal can end a watched call, so on x86-64 the tracer makes it again. Where it can't, a failure is repeated without the watch. None of 313 failing runs of real Go, pytest, npm, Java and Make beside a neighbour was repeated.

**Left.** A plain `> $TMPDIR/name` is not seen, since an `open` without `O_EXCL` may wait for a pipe and so can't be made again safely. On a busy machine, a job that only reads a leftover is not seen either. Nor is anything in a run that is repeated without the watch, or in an ordinary account's job without isolation. The caches in the home are still open.

**The first fix was undone.** Each job got an empty `TMPDIR` inside that folder, which was deleted afterwards, and a job that called `flock` directly in it ran alone. It is kept as `experiments/own-tmpdir.patch`. Another independent, model-run tester showed three wrong verdicts that 0.5.0 does not give:

- Jobs that took turns by `lockf`, `mkdir` or a `flock` in a subfolder of `tempfile.gettempdir()` all held the lock at once, and a broken change landed.
- A job that mounts its own `/tmp`, as the manual's recipe for a container does, had a `TMPDIR` that did not exist.
- The path was 17 bytes longer, so a socket in pytest's `tmp_path` no longer fitted.

The first has no repair: `mkdir $TMPDIR/x` may be a lock, which other jobs must see, or output, which they must not. Running every job alone that writes there would take nearly every job. The old bug is the lesser one, since it needs a job that also goes wrong when it is run twice in a shell. The new ones struck correct jobs.

**Test.** `tests/worker/test_temporary.py` shows the fix, has strict xfails for the plain file and for `~/.cache`, and tests that locks and the variable are as in a shell.

**Other designs.** The same happens in `~/.cache`. `experiments/swept-cache.patch` turns the fix on that folder. The bug's test then passes, but Go's cache is gone for every job: a second run took 9.6 s, against 0.75 s. That breaks the promise that caches last, and nothing tells a cache from output. These were weighed by reasoning, and none was built:

| Design | What is wrong with it |
| --- | --- |
| An overlay for each job, merged once its tree has landed | A `flock` in the cache would keep nobody out, though the manual sends locks there. Two merged copies of an index or a database are neither's, and a lower layer may not change under running jobs. A file that a landed change later deletes stays too. |
| Delete what was written during a job that did not pass | A neighbour's files look the same, and half a module in Go's or Maven's cache fails good changes. Jobs beside it see the files meanwhile. |
| Share only the folders of tools that go by content | It is safe, but takes the promised cache from every tool that is not on the list. It is the one to try next. |
