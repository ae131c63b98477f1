# A change passed on what a failed one had left

**Found by** the project's own review, as a known issue. An independent, model-run tester then showed it on a running gate.

**How it showed.** A job built into `$TMPDIR/out`, and a change passed on a module that never landed. Such leftovers also filled the disk.

**Cause.** All jobs had the worker's temporary folder.

**Fix.** Each job gets an empty `TMPDIR` inside it, which is deleted afterwards (`shell/temporary.py`). A worker keeps to one short path, since Go's cache of results goes by the variable, and a socket's path is limited. A `flock` directly in that folder used to keep other jobs out, so such a job runs alone.

**Test.** `tests/worker/test_temporary.py`.

**Cost.** A cache in `TMPDIR` no longer lasts, and other kinds of lock there keep nobody out.

**Left.** The same still happens in `~/.cache`, which has a strict xfail, and at a fixed path in `/tmp`. These were weighed by reasoning, and none was built:

| Design | What is wrong with it |
| --- | --- |
| An overlay for each job, merged once its tree has landed | A `flock` in the cache would keep nobody out, though the manual sends locks there. Two merged copies of an index or a database are neither's, and a lower layer may not change under running jobs. A file that a landed change later deletes stays too. |
| Delete what was written during a job that did not pass | A neighbour's files look the same, and half a module in Go's or Maven's cache fails good changes. Jobs beside it see the files meanwhile. |
| Share only the folders of tools that go by content | It is safe, but takes the promised cache from every tool that is not on the list. It is the one to try next. |
