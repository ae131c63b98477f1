# Two ways for a job to escape the made base

**Partly superseded** by [three-kinds-of-job](three-kinds-of-job.md). `TOLLGATE_TRUE_BASE` and `runs_all_tests` remain. The debts are gone, and each job now declares its own kind.

## The problem

The gate can't see which tests a job chooses, so 0.4.0 treated every job as one that selects by its diff. It kept old bases, tracked what each change owed, and made
commits whose diff showed more than the build's changes: see [what a diff shows](what-a-diff-shows.md).

Jobs also judge that diff, with lints, checks of compatibility and demands for a news file. A made diff then fails for reasons that no change gave it, which looks like an outage, so the gate paused.
Three known issues came from that, and each special case for borrowed files had brought another. A job that runs everything gained nothing from any of it.

## Options

| Option | Result |
| --- | --- |
| More rules for making and widening diffs | Not tried again. No diff can both select another change's tests and be true. |
| Have every control run every test | An outside study found that one red package then makes any broken change pause the queue. Not measured here. |
| Give the job a list of paths to test | By the same study, it selects nothing for the control of a new package. |
| **Export the real commit too** | Six kinds of pause end, for a job that uses it. See below. |
| **Let a job declare that it runs everything** | No base is made, and nothing is owed. |

## The true base

`TOLLGATE_TRUE_BASE` is the commit of main from which the base was made. That is the build's recorded base, except for a build of main alone that runs the last landings' tests, where it is the commit before those.
The newest main would give a smaller diff. But a change can break the lint of a file that one ahead of it adds, and would then pass once that one had landed.

A made base could take several commits. It is now one child of the true base, and the checkout's history ends at the true base. Otherwise `git diff $TOLLGATE_TRUE_BASE...HEAD` would find no merge base, and tools such as pre-commit use that form.
A ticket names both commits. An older worker ignores the second, and does not set the variable.

On a running gate, with the job's rule changed only in the base that it names:

| The job | By `origin/main` | By the true base |
| --- | --- | --- |
| Lints changed files, and a broken new package's neighbour is unclean | Pause | The change fails |
| Demands a file of which main has none | Pause | The change fails |
| Bans edits to a file that the change edits | Pause | The change fails |
| Lets no line go, while main is red elsewhere | Pause | The change fails |
| Demands news, and a release that deletes the last news file failed behind another change | Pause | The release lands |
| Demands news, and the fix of a red main failed behind a change without any | Pause | The fix lands |

**What is left.** A package that really is red on main still pauses the gate when it stands in for a new one, or when a change owes its tests. Every build then gives what it would give in an outage, and a pause is the promised answer.
A job that goes on judging `origin/main` pauses as before, and the pause names the remedy. So does a job that fails for a folder that the tree lacks.
A control's true diff may be empty. If the job then does not start its linter, an outage of the linter can fail a good change, so the manual said to start it. That [was not enough](bugs/new-true-base-hides-outage.md), and it now gives such a check the made base in builds of main.

## The declaration

`runs_all_tests = true` says that a job's result depends on the tree alone. If every job says so, the `configured` record says so, and replay keeps no bases or debts from then on.
Every chain build is on main, and every job gets a real commit. The audit and the simulator's referee read the same record.

It takes every job, because a build has one base for all of them. It is off by default, because a job that does select would land broken changes under it.
The key is left out of the job's digest while it is false, so an upgrade voids no build. Turning it on forgives all debts, and turning it off starts with none.

One rule had used the kept bases to mean "this change has failed": a red main's fix lands in one commit with the parents that fail without it. That rule now asks the change's builds when no bases are kept.
With the key set, 160 seeded storms of the simulator kept every promise.
