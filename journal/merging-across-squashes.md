# Merging across squashes

The aim is the merge that git would make if each squash had its approved commit as a second parent. The private history gives that to main's side only.

## The bases

| Option | Outcome |
| --- | --- |
| Give the change's side a commit that also descends from the history, as an outside review proposed | Rejected on paper. A child of a branch that has merged main gets two bases, that branch and the history, and their own bases are wrong again. |
| Grafts or replace refs in the mirror | Rejected on paper. They turn the commit graph off, on which exact walks rest, and need an entry for each squash. The tests use grafts as their oracle. |
| Let git list the bases, and drop those that another holds as a squash | Chosen. Where several are left, git gets stand-ins with the same trees and the right ancestry, so it still makes the recursive merge itself. |

## Work that main has undone

A branch that has not merged main shows its squashed commits in any comparison with main. If main has reverted them, landing only the rest would surprise its reviewer.
Landing them again would make ancestry depend on content, and would bring back a revert's target with any old child. So the gate refuses, and says what to do.

It first told by [likeness](undone-work.md), and now [asks git](squash-by-git.md).

## Cost

`python -m experiments.stacks` approves and lands 60 changes with instant jobs. These are seconds, from three alternating runs on 32 otherwise idle cores. The new code has the release's other early fixes too.

| Method | Changes | Before | After |
| --- | --- | --- | --- |
| merge | apart | 8.59, 9.47, 9.01 | 9.32, 9.78, 9.04 |
| merge | one stack | 8.94, 9.52, 8.82 | 9.03, 9.59, 9.16 |
| squash | apart | 9.46, 9.42, 8.82 | 10.54, 10.34, 10.44 |
| squash | one stack | 9.32, 9.44, 8.93 | 11.10, 10.77, 11.37 |

Under `squash` a change takes about 17 ms longer, and a stacked one about 30 ms.

## Checks

`tests/coordinator/test_authors_habits.py` plays seeded authors against plain git. With its four default seeds, five of the eight plays that squash fail on 0.3.0's code.
Twelve seeds passed on git 2.56.0, and forty of each play that squashes on 2.39.5. One of those first showed a fault in the oracle, which forbade refusing a change that conflicts either way.
