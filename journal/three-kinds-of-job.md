# Three kinds of job, and no debts

## The problem

A job may choose its tests by its diff, and the gate can't see the choice. Releases 0.3.0 to 0.6.0 therefore remembered, for each change, which files its failed builds had shown, and landed it only on a pass that showed them all.
That memory had to follow a change through retries, rebases, withdrawn neighbours, pushes from outside and restores. See [what a diff shows](what-a-diff-shows.md).

An outside study of 0.6.0 found the following. None of it was measured again here.

- The memory was behind 11 known issues and reached 63 files.
- It took 71% of a profile of `target`, and cut admission on a busy leader from 54 a second to 8.
- It still let a break land if its partner had landed before its first build, since nothing had then failed. No memory of failures can catch that.

## Options

| Option | Result |
| --- | --- |
| More names by which to know a change again | Not built. It leaves the last case open. |
| Show every file only to a change that was ever in a failed build | Not built. By the study, 99 to 100% of the merged changes of a `field` day had been in one. |
| Show every file to every job | Safe, but it takes selection from teams whose tools follow dependencies. |
| Refuse a job that declares no kind | It would stop every existing gate at the upgrade. It was the fallback if no base served both selectors and checks of contents, and [one does](every-file.md). |
| **Every file by default, and two keys** | Chosen. |

The change removed 3,097 lines of the product and added 757.

## The rule

`core/diffs.py` has the table. These are the decisions behind it.

**The kind is each job's own.** A build has one ticket, and the pool narrows it for each shard. So a lint that declares `runs_all_tests` keeps a real base beside a script that declares nothing.

**A diff is a function of what is stored anyway:** the jobs, the build's real base, its tree, its purpose and its subject. Nothing made is recorded, so a later build repeats a verdict's diff by having its base.

**Only a policy's scouts select by default.** A ladder's rungs are scouts too, but their results count, so they see every file. A scout's pass no longer clears a tree that took machines down. One story caught that after the first draft had missed it.

**Under `selects_tests` only the failed candidate keeps its base.** Release 0.6.0 also lent that base to carriers, to the changes ahead and to the next build in a long chain, which is how a slow change's tests spread. Now a carrier on a newer base can't land the failed tree, and that tree is built again at once.
A push from outside or a retry starts from main. [A promotion](#a-promotion-keeps-the-base) does not, and [a restore](#a-restore-shows-every-file) may show every file. With a selector that does what it declares, no kept base is needed at all. It only limits the harm of one that does not.

**Controls have one diff.** The three widths went. Main used to be red once the widest control had failed, and is now red after two failed rounds, the second of three copies. That is the same four builds.
The first draft also dropped the widest control's part in retesting a red main, where it ran beside every third retest. In the model of verdicts, 7 of 200 good changes then got nowhere in twelve hours of a flapping service, against 2 before. A plain copy in its place gives 4, and a copy of every retest gives 2 for twice the builds. Three other suspected differences changed nothing.

**The upgrade is safe by construction.** `Configured` has two new flags, and an old record has neither. So the first leader of 0.7.0 finds that an undeclared job is configured differently, and voids every build, as after an edit of the jobs. The same holds for a restored backup of an earlier release.
A job that gains `selects_tests` has a new digest. Only the passes of `runs_all_tests` are kept, and those never depended on a diff. Under `[ci]` all are void once, unless it declares that key.

**Under `[ci]`** the gate controls only the commit's parent, so it makes that. A CI that goes by `origin/main` or by path filters can't be made to follow, and the manual says that the team trusts it.

## Measured

**A simulated `field` day** with a job that declares nothing, on seed 11001, just before the change and just after. The simulator charges nothing for a wider diff, so a job that did select pays more than this shows.

| | Before | After |
| --- | --- | --- |
| Median wait, and p99, in minutes | 108, 146 | 107, 146 |
| Runs per change | 2.37 | 2.31 |
| The simulation's CPU time | 52 s | 41 s |

`benchmarks.dispatch --undeclared` started 294 builds a second with 2,000 changes ahead, in one run on busy cores. The manual of 0.6.0 gave 74 to 152 for that, and 410 with `runs_all_tests`.

**A real project.** Fourteen npm packages, `qs` and 13 of its dependencies with their own tests, were made one Nx 24.2 workspace. The job was `nx affected` with `selects_tests`, on a cluster of two coordinators and three workers.
A change that broke only a package's dependents failed. So did one that removed what an earlier landing had begun to use. Four good changes landed, and two more, one of which added a file, waited out an outage of all tests and then landed. The audit found every promise kept. It was one run.

**The cases of an independent, model-run tester** for bugs 1 to 4, 6, 110, 111, 148 and 201, and one of bug 7, hold with a job that declares nothing. Five needed copies, which only repeat a request that got 428, or read the manual's new recipe.

## What an independent, model-run tester found

Nine seeded runs on real gates, of about 20 changes each, covered the three kinds, mixed jobs, `[ci]` and both merge methods. They mixed stacks, reverts, retries, promotions, renames, links and a leader's death. No broken tree landed.

**A change that undid the queued fix of a red main landed** under `selects_tests`, since the two together leave no diff. Now the files of each change that a build could land show, as near copies if they equal the base.
Those are the last `max_carry` changes, so the work does not grow with the queue, and nothing is stored. Controls show them too, and so does a verdict's rebuild, which would otherwise overturn a right verdict. With Nx 24.2 the fix landed and its undoing failed.

- Showing the files of all of a build's changes was not built. Only those that it can land matter, and it may hold thousands.
- Comparing the trees of the steps would be exact about moved files, but most of those trees are never written.
- With 500 changes ahead and a job that declares `selects_tests`, a dispatch took 4.3 ms of the leader's CPU time, against 0.5 ms. That is one run on busy cores. Other jobs pay nothing.

**A near copy of an LFS pointer** had one more line break. Git then found the file modified in a job that checked its base out, so a broken change paused the gate. A pointer now differs only in its mode.

## A rule about which files changed

"Add a news file" always passes against a base that shows every file. No base can serve it and a script that picks tests by names, since both may run the same `git diff --name-only`. So only a person can say which one a job is. What can be ended is that nobody was asked.

| Option | Result |
| --- | --- |
| Refuse a job that states no kind | `tollgate up --job CMD` must work with no other key, and the gate is free to make a diff show more. |
| Run the job again on the true base, if it read the made one | On paper. It is sound, but a job runs once a shard, and one that has both a suite and a rule would take twice as long. |
| Try a change on both bases, in `tollgate check` | Built for `[ci]`, where it costs one more build, and only if the trial's new file has failed. Not built for jobs: `check` has no worker, and would take two runs where it takes seconds. |
| A gate that an earlier release has led waits until each job states its kind | Built as commit b4605003, and undone. It added a third key, `sees_every_file`, to the pause that asks for `sealed`. No rule could then stop working unless someone had chosen that. But that pause is meant to end once each job says `sealed`, so a script that did just that left the gate paused. It did nothing for a new gate. |

The pause for `sealed` names the rule, and `init`, `up` and `check` do too. A gate under `[ci]` has no such pause. So this stays [an open bug](../docs/reference/known-issues.md), and making the key a required step of the upgrade is the one fix that is known.

A trial can't replace asking, since it finds only a rule that its change breaks. `experiments/finding_rules.sh` tried four rules:

| The trial's change | `towncrier check` 26.9 | "Edit the changelog" | "News if `src/` changes" | "The client if the schema changes" |
| --- | --- | --- | --- | --- |
| A new file, or one page of the docs | Found | Found | Missed | Missed |
| One source file | Found | Found | Found | Missed |
| Every file | Missed | Missed | Missed | Missed |

## A promotion keeps the base

A promotion voids the failed candidate, and its base went with it. Now the change keeps the oldest such base while it is queued, and every build that holds the change gets it. So no carrier can be too narrow, and the rules of landing need no new case.
Keeping it by tree was dropped, since a build is planned before its tree is known. Keeping it after every failure would bring back the spread of slow tests, since nearly every change is in some failed build.

## A restore shows every file

A tree failed, the change ahead of it landed, and an older backup was restored. The store then knew of no failure, so the tree could land on a pass with the new main as its base.

| Option | Result |
| --- | --- |
| Keep each failed tree's base on the origin | Not built. Every landing would write a list that grows with the queue. |
| Give the queue the backup's main as its base | Not built. A build's base and changes would no longer add up to its tree, and a take-over has no such main. |
| Widen every build that holds such a change | Not built. A later change could then fail a wide build and land on a narrow one, so the width would have to pass down the queue. |
| **Widen that change's own builds, and let no narrower one carry it** | Chosen. The width is a fact about the change, so its builds, controls and rebuilds all agree. |

The record that moves main past the lost landings marks each queued change, and it voids every earlier build too. A restore that lost no landing marks nothing, since the backup then has every base.
A push that was under way in the backup counts as lost, because a tree can fail while it hangs. The mark is one more field of the change, so its ending takes it through a second restore.
The cost is one run of every test for the changes that were queued. A selector that looks only at contents does not see the files that differ by their modes, as with any build that shows every file.

## A file that main has moved

The edit's old path is in neither tree, so such a build showed every file, and a red package elsewhere paused the gate. Leaving the path out would let an undoing through if both changes began before the move.
Now git is asked where the file has gone, from the change's fork to the base, and every file that it could be shows. That costs one `git diff-tree`, in that case alone. If git finds none, every file still shows.

## What has no fix

- **A tree that failed before a slow change landed runs the slow tests again.** The gate can't map a test to a file, so only the old base is sure to select the test that failed. Dropping it is the wrong pass that the promotion had. In the tester's case one flake failed seven such trees, and nothing ended for 67 s, with 30 s of slow tests. Other trees no longer run them.
- **A broken change that adds or deletes a file pauses the gate if another package is red.** Its own build fails, a control with every file fails, and any narrower control passes, since a new package has no test without the change. A good change meets exactly that in an outage. Stand-ins chose the other answer, and failed good changes.
- **A job that chooses by changed lines, or by added files,** sees only the true ones, so its controls run nothing and an outage fails a good change. The verdict is overturned once the outage ends, which was run for both. Giving those controls near copies of the suspect's files was tried on a real gate. The first and last rows below then give the same three results, so running both controls can't tell them apart either. The fault that mends itself was kept:

| An undeclared job | Every file, by modes | Also near copies |
| --- | --- | --- |
| Chooses by changed lines, in an outage | Fails a good change, until overturned | Pauses, as it should |
| Chooses by added files, in an outage | Fails a good change, until overturned | Still fails it |
| Compares a file's bytes with the base, and a change breaks that | Fails it, as it should | Pauses the gate |
