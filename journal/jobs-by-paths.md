# Jobs by their paths, and jobs that do not vote

## The problem

Every build ran every job. A change to the docs waited for every suite, one worker with a scarce label limited the whole gate to one build, and a new check could not be tried without letting it fail changes.

## When a build learns its jobs

A build is planned before its tree is merged, and only git knows the diff. There were three places to choose.

| Option | Why not, or why |
| --- | --- |
| At planning, from the paths that an approval records | Those are a sample if there are many. They also miss where a merge puts an edit to a file that main has moved. |
| On the worker, which would pass a job at once if it is not needed | Simple, but it still takes a worker with that label, and the gate could not tell a pass from a skip. |
| **In a record of its own, `Scoped`, between the merge and the workers** | It costs one more write to the store for each build, and only in a gate with `paths`. A build without the record runs everything, so each doubt ends on the safe side. |

Shards keep their numbers, so the learnt limits for hangs, which go by shard, needed no change.

## Which diff

The diff from the build's base to its tree is not enough. If B undoes A, it shows neither, and B's landing still edits those files on a main that has A. So a chain build also counts the step of each change that it could land. The first plan took those steps from each commit's own diff, as the bases for `selects_tests` do. That misses a file which main has moved, unless git is asked for renames. The merged trees give the exact steps.

Zuul counts only a change's own files, and not those ahead. That would run far fewer jobs in a deep queue, where nearly every build now runs all that the queue touches. But no pass could then carry another change unless it had run that one's jobs too, and the policies count on carrying. It was not built or measured.

A gate with `paths` counts as one whose job selects tests, so a failed tree keeps its base, and all the rules for that apply as they are. That left two holes, and each now has a check of its own:

- On one base, a later diff can be smaller, when two changes ahead undo each other. So a pass must also have run the jobs of the failure.
- A commit that failed behind another change could be approved again once that had landed, with the very same tree and a smaller diff. The passes that it owes now name the shard that failed. The same goes for an equal tree after a push from outside.

Only voting jobs' patterns make a file count as matched. Otherwise a spelling check on `**` would silently turn off the rule that an unknown file runs everything.

## Matching

The gate walks the two trees itself, one name at a time, and does not start git for each job of each build. It opens a folder only if the answer depends on what is in it, and remembers each pair of folders, so that the builds behind a huge change don't pay for it again. The audit asks git's own pathspecs instead, and a test compares the two on random patterns.

That test found that `git diff-tree` takes `[id]/x*` to match in a folder named `[id]`, which is not what the glob means. Web frameworks have such folders, and the author surely means them, so a name always matches itself.

An independent test then landed a broken change past `packages/*/src`, which to git matches no file in those folders, while another job's `**/*.ts` made the file count as matched. Such a pattern now runs its job for all that is in the folder. It vouches for none of it, or `*` would match the whole repository.

`python benchmarks/job_paths.py diffs` gives milliseconds, with 500,000 files and 21 jobs, on a busy machine:

| Files edited | Pattern | First build | Next build | `git diff-tree` |
| --- | --- | --- | --- | --- |
| 1 | `go/**` | 0.9 | 0.5 | 4 to 9 |
| 1 | `**/*.go` | 2.0 | 1.0 | 4 to 9 |
| 1,000 | `go/**` | 0.7 | 0.3 | 56 |
| 1,000 | `**/*.go` | 212 | 2.7 | 56 |
| 500,000 | `go/**` | 0.5 | 0.3 | 526 |
| 500,000 | `**/*.go` | 5,600 | 3.6 | 526 |

The last row took 6,400 ms at first. I guessed that matching was the cost, but leaving out the work for folders where the name is a file gained only an eighth. In a profile, two thirds is the reading and parsing of trees, which every other diff of the leader's shares. It is paid once for such a change, in turns of 5 ms.

`python benchmarks/job_paths.py waits` gives seconds from approval to landing on a real gate, with eight workers, a job of 5 s for the code, and `true` for the docs. It ran twice, at loads of about 70 and 370 on 32 cores.

| | Docs, median of five | 100 changes to code at once |
| --- | --- | --- |
| Without `paths` | 5.95 and 6.83 | 13.1 and 15.4 |
| With | 0.79 and 1.59 | 12.3 and 17.7 |

So the extra record and the diffs cost less than the noise at this size. They were not timed at thousands of workers.

## Scarce labels

The policy plans for as many builds as the pool can run at once, and batches changes if that is few. Neither fixed number is right. By the scarcest label, one GPU limits changes that never need it. Without that label, fifty changes that do need it get fifty builds, which run one after another.

So the limit holds only while some queued change needs the label by its own diff, and has not failed. That is known only once its build is scoped, when a burst has already been planned. Builds that wait for a scarce label are therefore cancelled and planned anew when the limit begins, and again when such a change lands, since their new diffs may not need the label at all. In the story with one GPU, one change that needs it and seven behind that don't, at most two builds use it.

## Run times

A pass of docs takes a second. If such passes set the usual run time, the next real build would be called a stall, and builds behind a waiting one would be cancelled as overdue. So a pass counts as long as the last pass of any shard that it skipped. Only the forecast uses a build's own shards.

I expected that to slow the verdict on a quick job, whose proof is spaced by run times. In virtual time it did not: a broken change to a job of 1 s had its verdict in 3 to 5 s, in pools of 8, 60 and 400, whether the other job took 1 s or 2,000 s.

## Jobs that do not vote

Inside the build, such a job would hold the build's start until its workers were free too, and be cancelled with every rebuild of the chain. So each is a side build, which no rule can see: one for each change and job, so that one job's missing label holds up no other.

It builds the change on main as that was at the approval. On today's main, a change that had landed first would have an empty diff. It waits while the change's own build does, or it would take the only worker for a moment, and then need up to 3 s to stop.

A pull request gets a comment and no status. A forge that requires all statuses, or a pattern of them, would have made a failed status into a vote.
