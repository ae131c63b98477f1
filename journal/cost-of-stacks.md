# What stacks and long queues cost the leader

## The problem

Each layer of a stack lists every layer beneath it, in `needs`, `covers` and an appeal's `parents`. A stack of 1,000 has half a million such links. Bugs [275](bugs/275-stack-of-pull-requests-hangs-the-leader.md), [276](bugs/276-urgent-stack-fells-every-leader.md) and [277](bugs/277-deep-stack-stalls-the-leader.md) were three walks that followed them more than once. No test went near the limits that the manual states.

## The choice

Storing only each change's nearest parents would make a stack linear. It was not tried. It changes every record, pin and ending, and what a change needs once a layer beneath it has been withdrawn. So the lists stay, and the rule is that a turn follows each link at most a few times, with set operations where it can.

## Counting steps

`tests/limits/` plays eleven stories on four shapes, each at two sizes that differ by a factor of four. It counts the lines that Python runs for each kind of turn and record. A count of lines misses a search such as `id in holders`, so the ids are of a class whose hashing and comparing run lines too. It still misses searches among commits, and copies. A test fails if the steps for each change and link grow by more than 1.6 times.

The plays cover the core and the default policy. They don't cover restores, the coordinator's own work, the forge, or the search for a fix on a red main.

## What else the plays found

These are processor seconds, each from one run on a busy machine, where the same run varies by a factor of two. "Before" already has the fixes of the three bugs.

| Where | Shape | Before | After |
| --- | --- | --- | --- |
| A scout's tree walked the stack once for each member. `lacks_parent` then read all the parents for each layer. | A stack of 1,000 | 3.7 for one turn | 0.3 |
| A withdrawal searched each commit's holders from the bottom. | The same, withdrawn from the top | 6.9 in all, for the withdrawals | 2.4, with the approvals |
| An approval searched the queue for its parents. | 10,000 on one parent | 5 to 9 in all, for the approvals | Under 1.4 |
| An approval was compared with all its author's other children of that parent, since they share its files. This came in during the work on 0.8.0. | The same | Stopped after 40, at about 6,000 | The same |
| A step failed children for as long as there were any. | A stack of 1,000 | Up to 2.1 for one turn | See [the table](../docs/performance.md#at-the-limits) |

Reading found two more. Each withdrawal searched all open appeals, and each step worked out two times for every pending verdict. A step still goes through those, but only to take a minimum.

The first index of parents asked `may_bring` for each commit. That was linear, and so passed the counts, but its calls made an older, timed test of a deep stack fail under load.

## On real processes

Each of these is one run of a tester's script on a busy machine, with `benchmarks/turn_meter`.

- A stack of about 900 with 500 changes on its top failed and was confirmed in one term. The longest turn took 0.66 s, in the assembler's search for shared commits. The leader held 750 MiB.
- A mixed load of 5,000 approvals, with failovers and two restores, passed its audit. No turn took 0.3 s.
- Release 0.7.0 was left in its third term over an urgent stack of 914. `tollgate up` of this release ended after 57 s, the stack read as merged, and the audit passed.

## What is left

- Each change that arrives by a push from outside has its own record, which rewrites the list of every layer above it. That is cubic: 7 s for a stack of 1,000, in turns of 20 ms. The test expects that failure.
- A promotion sorts the queue, which takes about 10 ms for 10,000.
- Each conflict costs up to 128 candidates that were laid behind it in vain.
- A stack of 1,000 with 10,000 changes on its top was not played. It has ten million links.
