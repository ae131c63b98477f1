# Undone work

**Superseded** by [squash-by-git](squash-by-git.md). This was the design of 0.4.0.

A squashed commit counts as merged, so a branch that is built on it lands without it. A comparison with main still shows that work as part of the branch. If main has undone it, "merged" would be untrue.
Landing it again would bring back a revert's target with any old child, so the gate refuses, and says to merge main. The question is how it tells.

The work is the difference between the real merge base and the gate's. The rule that was chosen asks for that work to be seen on main, and refuses wherever it can't be. It reads no commit message.
A line that someone has written over is the one case in which content can't prove anything, and there the gate goes by likeness.

## Options

`tests/git/afterlife.py` tells seeded stories on real git: a parent is squashed, and up to five commits then edit beside it, rewrite it, move it, undo it or put it back. The teller knows what it did, so it needs no comparison.
The labels are the teller's, and its stories aim at the parent's lines far more often than real work does. These are the wrong answers on seeds 60,000 to 61,499, at cc5563a. No earlier version had seen those seeds.

| Refuse if | Silent drops, of 523 undone | Refused, of 618 kept | Of 98 moved | Of 173 amended | Of 88 replaced |
| --- | --- | --- | --- | --- | --- |
| Merging the parent again is clean, and changes main, as an outside review proposed | 316 | 0 | 19 | 11 | 6 |
| That, also on earlier commits, or a message names the squash, as the first fix did | 109 | 4 | 4 | 3 | 1 |
| A clone's merge of the parent conflicts or changes main, as a host's own squash would | 0 | 170 | 59 | 173 | 88 |
| Any line of the work is lost | 0 | 5 | 98 | 170 | 88 |
| A line is lost, and does not look moved or rewritten now | 5 | 5 | 0 | 34 | 66 |
| A line is lost, and the commits that touched it did more than move or rewrite it (chosen) | 0 | 5 | 0 | 37 | 67 |

The third and fourth rules never drop anything, but they fail every child whose parent's line had a typo mended, and the third also fails it for an edit of the next line.
Only those two are safe by construction. The versions just before the last dropped work in 2 of 3,000 stories, in 1 of about 1,350, and in 1 of 2,000. Each time one commit undid some words of a line, reworded that line,
and edited the next. Each was mended, but more of that kind may be left. A commit that puts a like line in the place of the parent's, such as one import for another, is taken for a later edit.

On 1,000 pairs of successive edits of one file in this project's own history, the gate found the first edit kept in all 601 that git merges again without effect. Of the 399 others, it let 227 pass and refused 172.

## What did not work

- Counting lines alone. The blank lines of a new function cancelled those of a deleted neighbour, and a line that came back elsewhere cancelled nothing.
- `git diff --minimal`, for exact counts. It took minutes on a sorted file of 5 MB, and was still one line off in 1 of the 601 pairs.
- `difflib` without a limit on words. It took minutes on 39 KB of digits.
- Comparing only with the merge base. The revert of a stack's second squash looked like a rewriting of the line that both had edited.

## Cost

These are the seconds that `python -m experiments.stacks` takes for 60 changes, in three alternating runs on 32 idle cores. The later commit has other fixes too. The difference is within the noise, and no change there edits its parent's files.

| Method | Changes | 04d1c98 | 51bd293 |
| --- | --- | --- | --- |
| merge | apart | 8.81, 10.27, 9.09 | 10.07, 9.78, 9.54 |
| merge | one stack | 8.72, 9.79, 9.50 | 9.72, 9.48, 9.74 |
| squash | apart | 10.28, 11.12, 10.46 | 11.83, 10.50, 11.27 |
| squash | one stack | 10.80, 11.40, 10.68 | 11.82, 9.80, 10.56 |

Tracing a rewritten line costs a few runs of git for each commit to its file, and other approvals wait meanwhile. An independent, model-run tester measured 3 s for 60 commits, on an earlier version.
