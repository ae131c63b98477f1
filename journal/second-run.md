# A job that declares no kind must also pass on the true base

## The problem

Such a job gets [a made base](every-file.md), against which every file shows, so that a script which picks tests by the diff runs them all. A rule such as "add a news file" then always passes, and so does `towncrier check`. Both may run the same `git diff`, so no one base serves both ([bug 291](bugs/291-news-rule-always-passes.md)).

## Options

| Option | Outcome |
| --- | --- |
| Refuse a job that declares nothing | It would break the README's first steps, and every such gate at the upgrade. It is used under `[ci]`, where nothing can be seen. |
| Run every such job on both bases | It doubles the cost of the many jobs that never read their diff. |
| Search the command for `git diff` | A guess. Towncrier, Nx and any script hide the call. |
| Note the time at which the base's root tree was last read | The job sees that file through a read-only mount, which keeps no such time. |
| **Watch that file, and run again only if the job has opened it** | Chosen. |

[The earlier entry](three-kinds-of-job.md#a-rule-about-which-files-changed) had dismissed a second run on paper, as too slow for a job with both a suite and a rule. That job can declare its kind. A slow right verdict is the better default.

## Why the watch is exact

Nothing can compare with a commit without reading its root tree, and the made one is a loose object: a file of its own. The reaper watches it with inotify, which follows the file through any mount, so git in a container counts too.

A watch could be blind: the kernel may have no instance left, the file system may send no events, or a pack may happen to hold the same tree. So each job proves its own watch. Before the job's command, its shell already checks that git can diff against the base. If that check has raised no event, the job counts as having read the file. Every doubt thus costs a run, and none costs a verdict.

## Which builds run twice

Any build whose true diff is not empty, [except a control](bugs/new-second-run-stands-in-for-a-control.md), since a rebuild of a failed tree must fail as its verdict did. Main alone runs once: a rule that demands a news file in any diff would otherwise turn every control red.

The second run has a clean checkout and the whole time limit. Its `TOLLGATE_RUN` differs, or shards that share a queue of tests would find it empty, and pass.

## What it costs

A job that never reads its diff pays 0.1 ms for the watch. Ending a watch took 12 ms, so the reaper does that after it has sent the outcome. A job that reads its diff pays for a second checkout and a second run, until it declares its kind.

## What it does not mend

A lint of changed files still checks every file in the first run, and turns a green main red. A job that fails on the made base and passes on the true one is either such a lint, or a selector that has missed a broken test. Only a declaration tells which, and the pause says so.
