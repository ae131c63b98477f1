# One start for each id

**Partly superseded** by [sealed-jobs](sealed-jobs.md) and [one-protocol](one-protocol.md). Nothing starts twice under one id. Of the precautions, only the one for a want of disk or memory is left.

## The problem

Shards may take their tests from a queue that is named after the build. A shard that is stopped takes its tests with it, so [a second start can pass a broken change](bugs/169-second-start-skips-tests.md).
Release 0.5.0 added `TOLLGATE_RUN`, which helps only jobs that are edited to use it.

## The rule

| Way to start again | Now |
| --- | --- |
| A worker fails to accept an offer, or restarts before it is heard | The build is cancelled, and another takes its place. |
| A new leader finds a build waiting for workers | It is cancelled, since workers begin before their seats are stored. The code that took offers over is gone. |
| A port, a lock, another account, a replay, or a want of disk or memory | The build is lost, and the worker names what the job lacked. |
| `rerun_lost_shards`, or a disturbed job under a leader of 0.5.0 | The shard starts again with ids of its own, and so with a whole queue. |

We first called the builds of the first two rows lost. That failed 71 tests of the promise that a change of leader loses no build, and would have delayed their retries. They had not started on record.

## Who remembers what a job lacked

Without a memory, the next build would be disturbed too. These were weighed by reasoning, and not measured.

| Option | Result |
| --- | --- |
| Nobody: start again in place, under another id | A job that switches account would never see its build's id. Shards that shuffle their tests by that id would skip some. |
| Each machine | Each of 1,000 machines loses a build to learn, and machines that serve one job never do. |
| The leader, for each job | Three chance meetings on freely picked ports would have the whole pool run one job a machine. |
| The leader, for each tree | Every tree's first build is lost, and so is every scout. |
| The leader, for each tree, and for the job once three trees lacked the same thing | Chosen (`pool/precautions.py`). A want of room stays with its tree. |

Each loss adds a precaution, and the widest is the whole machine, so the losses end. A new leader learns them again, and so does an old one after four hours.
