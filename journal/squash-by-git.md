# Git decides whether squashed work is on main

A child of a squashed parent lands without the parent's commits, though its comparison with main still shows them. If main has undone that work, `merged` would be untrue.
Release 0.4.0 told an undoing from a rewriting [by likeness](undone-work.md), with about 1,000 lines in the gate and the audit. Five known issues came from that, and in one a parent's deletion was lost in silence.
Each repair moved a threshold, and the next tester found an input on its other side. The same bytes can come from an undoing and from someone's own edit, so no threshold is right.

## The rule

An outside study proposed to interpret no line. The work is all that lies between the real merge base and the gate's. The child lands if merging that work into main again is clean and changes nothing,
or if a plain `git merge` of the child gives the gate's tree. A parent that went on after the child forked counts as it was approved, or else every correction from a review would refuse the children.
An author can check each of these with git. The audit asks the same questions with its own code, through grafts.

Building it changed the proposal in five ways.

| The proposal | What was wrong | Now |
| --- | --- | --- |
| A straight stack is never refused | Git's merge of the same work twice is not always clean. If one layer moves a file that main has edited, and the next rewrites it, git no longer sees the move, and both sides seem to add the file. | A child that lands right after its parent needs no second merge. |
| The parent counts as it was approved | A parent that has merged main no longer shows what had been squashed by then. A child on its earlier commit landed without a reverted grandparent. This was found by reasoning after the first version was on main, and the first property test had no such story. | That older work is merged again by itself. |
| The parent is among the heads of the queued merge | Past 32 changes those heads are folded into one, so the answer depended on the queue's length. | They are unfolded. |
| Merge without attributes, since `merge=union` hides conflicts | Any two entries in a union-merged changelog conflict then, so such a project's children would nearly all be refused. | Attributes count, as in a clone. A deleted line that comes back beside a new one stays in such a file, as it would under `git merge`. |
| Advise merging main | Git knows nothing of squashes, so that merge drops a child's undoing of its parent without a conflict. | The refusal gives a `git rebase --onto`, or a `git cherry-pick` if the branch hangs from several commits. Merging main is advised only for landing reverted work again. |

The check for [blind merges of main](bugs/new-merge-of-main-undoes-parent.md) stays. It is about the child's own edits, and not the parent's.

## What it costs

`experiments/squash_refusals.py` takes 300 successive commits of this project's history, up to f361fab less the last 50, as squashed parents. Each has a child that adds a file and was never rebased. Nothing was tuned on them.
Some of the old rule's refusals are right, since lines really were deleted. Few files take most of this history's edits, so it is a hard input.

| Landings between parent and child | Refused by 0.4.0 | Refused now | On mypy, by the outside study, not measured here |
| --- | --- | --- | --- |
| 0 | 0% | 0% | |
| 1 | 5.3% | 13% | 0.7% to 3.4% |
| 10 | 21% | 37% | 6.9% to 20% |
| 50 | 49% | 73% | 18% to 42% |

These are the milliseconds for the check and the child's merge, in three alternating runs. The machine was shared and overloaded, so only large differences count.

| Landings between | Median, 0.4.0 | Median, now | p99, 0.4.0 | p99, now |
| --- | --- | --- | --- | --- |
| 0 | 1.4, 1.4, 2.2 | 9.6, 2.5, 1.8 | 21, 15, 18 | 34, 29, 25 |
| 1 | 15, 13, 16 | 10, 14, 15 | 230, 217, 243 | 107, 149, 118 |
| 10 | 39, 26, 31 | 10, 21, 15 | 731, 422, 506 | 92, 176, 173 |
| 50 | 79, 101, 101 | 49, 89, 55 | 773, 1,154, 984 | 149, 243, 104 |

The first new run had a wrong guess in it: that the merges in memory would settle work that both sides have. They leave identical changes to git. A comparison of the two trees replaced that, and took the 9.6 ms to about 2.

Three inputs land that 0.4.0 refused, because git sees nothing missing: a deleted line that someone adds elsewhere in the file, a deleted file that is back under another name and wholly rewritten, and a child of a draft that its parent took back before it landed.

## Checks

`tests/git/test_squashed_stacks.py` plays seeded stacks on real git. Its lines are unique, so the oracle reads the files and merges nothing. It requires that no edit is missing after a landing, that the audit agrees with the gate,
that the advised command keeps each of the child's edits or stops at a conflict, and that a straight stack is never refused. The default is 40 seeds. Straight stacks also passed 400, and the rest 240.
The 60 stories of `tests/git/afterlife.py` still find every undoing. Twenty new seeds of `tests/coordinator/test_authors_habits.py` showed no wrong landing. Six of their 60 plays met a refusal that the oracle did not yet allow:
five for an edit of the next line, and one for a new file that git took for a deleted one.

## The upgrade

The audit judges a landing by this rule only if a leader of format 5 made it. An earlier one that breaks the rule is listed as unchecked, and so is one from before the first election in a trimmed record.
The design that lost is at f361fab, in `git/merge/rewrites.py`, `git/merge/undone.py` and `audit/lines.py`.
