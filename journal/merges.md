# Trivial merges are made in memory

## The problem

`tenfold` at 10 times its speed asks for about 300 merges a second, most of them for scouts, and the leader has one core for
everything. Sampling a real leader's children at minute 70 gave, in cores:

| part | before | after, at minute 143 of another seed |
| --- | --- | --- |
| `git merge-tree` | 0.37 | 0.03 |
| Repacking the speculative objects | 0.38 | 0 |
| `diff-tree` and `pack-objects` for the workers | 0.33 | 0.03 |
| Python writing two commits for each merge | about 0.17 | too little to see |

By then the policy also asked for fewer merges. I expected merges to be nearly all of the leader's cost. They were half. Fetching and pinning approvals took the rest, and at
minute 27 far more than merges did ([pins.md](pins.md)).

An outside study found that a hand-written merge gained nothing and disagreed with git (its finding, not mine). That was a whole
merge. Here Python does only what needs no judgement, and gives up at the first doubt.

## Options

`python -m experiments.merges 7`: 20,186 merges on 500,000 files, in three alternating rounds on three busy cores. All gave the same trees.

| option | by git | CPU a merge, ms |
| --- | --- | --- |
| Git makes every merge, told the base | 100% | 1.67, 1.46, 1.10 |
| Merge in memory where the sides touch different files | 19% | 0.58, 0.37, 0.45 |
| **That, and reuse git's result for the same three versions of a file** | 2% | 0.20, 0.16, 0.17 |
| libgit2's file merge in place of git's | | Not built. It diffs by another algorithm, so a new leader's tree could differ. |

Scouts hold changes from the same projects on purpose, so the same files meet again and again. That is why reuse pays.

Only a merge that gets built is written, and its commit only if git has to search from it. Publishing got cheaper without
being touched: merges now come in a burst, so they share a pack.

The workload flatters this in one way. Its changes are single commits that edit and add files. A change that is stacked on a queued one,
or has merged main into itself, still takes git's path, at the old cost.

## Knowing the base

The old rule asked git whether a change's parent is in main, with one process for each parent. The workload has one parent for all
changes, and real ones don't. Now the leader holds main's last 100,000 commits in a set, and walks a change's own commits until it
meets that set. Each entry notes which value of main brought it, so a scout on an older main gets no base that it lacks. Changes of
several commits qualify too, unless another queued change shares one of them.

## How it was checked

`tests/git/test_merges_agree_with_git.py` makes random edits, deletions, mode changes, and renames of files and directories in a small
tree, and compares every result with plain git. 300 more seeds of 108 merges each gave no disagreement.

Ten of those seeds found something else: **git 2.39 itself aborts** on some renames, with a failed assertion in `merge-ort.c`. The gate
took that for a damaged mirror and retried for ever, so one such pair of changes would have stopped the queue. It is now a conflict.

## Sweeping, in place of starting over

Past 256 MiB the mirror used to drop every merge, and builds stood still for 8 s while the live ones were made again.

| option | outcome |
| --- | --- |
| Keep starting over, now that merges are cheap | Git's file merges are lost too, and a push under way fails. |
| `git prune` | Walks all of history. |
| **Ask git what the held merges add to main, and delete the other old files** | No pause. A sweep is announced 20 s ahead, so whatever was under way is finished or held by then. |

The first version forgot that the gate's pins are objects there too. A push named a tag that had just been swept, git said "bad
object", and approvals got 503 until the mirror had been checked. That happened four times in one run. What was pushed is now held.

## Power loss

On real machines, every power loss made all three coordinators fetch the whole origin again. Git syncs packs by default and not refs, so
the refs came back empty. They are synced now.

## Stacks

A stacked change used to go to git, as its base might be in a change ahead. The state already says which queued changes hold each commit,
so the assembler now tells the merger which of a change's commits the future has. The walk stops at those as it does at main's. If it stops
at several, git is asked once which contains the others, and that also covers a change that merged main into itself.

I expected this to speed up a storm. It did not. `benchmarks/storm.py storm --workers 1260`, with a tenth of 300 changes stacked and a
`.gitattributes`, on 32 cores at a load of 14-34: 693b42d was running again in 0.42 and 0.38 s, and this code in 0.42, 0.48 and 0.42 s.
Thirty merges by git were never much. The gain is in load, when each change is merged 30 times: see [futures.md](futures.md).
