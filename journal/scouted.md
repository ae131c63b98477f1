# The scouted chain: blame, pools and futures

**Superseded** by [scouts-in-context](scouts-in-context.md). This is the policy of 693b42d, which is kept in `experiments/released_scouted/`.

The problem: at 350 approvals an hour with 35-minute runs, a plain chain settles about 36 an hour. The first design
gave the outline: scouts, blame, a chain of the changes expected to land. This is how the details were chosen. All
figures are from the simulator, as the median p99 wait in minutes over seeds 1-8 of an outside traffic generator that is not in this repository, unless
said otherwise. Seeds differ by 30 minutes, so a step of less than 5 is noise.

## What bounds the wait

A change's final build can't start until the last defect ahead of it has shown. With scouts sent on arrival, that
is under one run, so the floor for p99 is just under two runs, 70 minutes. Everything above it comes from a defect
that the first round did not pin. Each such miss delays up to 200 changes, and p99 is only 21 of them. So one miss
in six hours sets the figure, and the work was to find each kind of miss in a trace and remove it.

## The steps

| step | `peak` | runs per change | what the traces showed |
| --- | --- | --- | --- |
| One kind of pool, three for each change, each with its members' project mates. Greedy blame. | 89 | 1.82 | `peak-blind` did not finish in the time allowed. On real machines it collapsed. |
| Blame summed over a lattice. The best guess leaves the chain. | 91-99 | 1.85-1.97 | No gain yet: changes to one hot project went everywhere together, so no result could part them. |
| Bare pools, and pools with company. Changes of one block never bring each other along. | 88 | 2.04 | `peak-blind` finished, at 127. Wrong guesses now set the tail. |
| Build both futures, in place of guessing. | 89 (10 seeds) | 2.03 | Three bugs remained, below. |
| Those fixed. A scout that has just begun is replaced if it holds a new suspect. | 80 (10 seeds) | 2.02 | `quiet` fell from 73 to 62. |
| Build the likeliest future before the doubt has ripened. | 74 | 2.06 | With uneven runs a pin took a third of a run, and the chain stood still. Four seeds of `peak-messy` went from 109, 93, 106, 80 to 96, 78, 85, 80. |

## Wrong guesses

- **Greedy blame is enough.** It took the oldest failure and the cause that explained the most others. When that
  failure was a flake, any innocent member shared with a real cluster got the credit, at a chance of 1.00. The
  alternative "a flake, and then a cause for the rest" was never weighed. The lattice weighs it.
- **Pin the likeliest of several suspects.** The cut cancelled the very builds that were about to name the culprit.
  One hidden pair was restarted three times and found after 84 minutes.
- **One failure with a new test name may cut the chain.** On `quiet` it was a flake often enough to set p99: 94, against 76 without that rule.
- **Wait while in doubt.** With a doubt spread over 12 changes, the chain stopped before the culprit, and lost a run.
  Only a doubt that rests on one change now stops it. One seed of `peak-blind` went from 201 to 106.
- **Cap blame's work by putting failures off.** Sure suspects then flapped in and out. The worst seed of
  `messy-blind` went to 291. An inquiry now resumes in the next pass, and that seed is at 132.

The three bugs: merged changes stayed possible causes, which diluted every charge in a quiet queue. An innocent
change in the scouts' base spoilt every scout, which sent them again without end. And one flake of a needless build
of bare main cost the whole queue two runs, so main is no longer tested while a running build will clear it.

## What real machines changed

The first version collapsed on a real cluster although the simulator liked it.

| on the cluster | the change |
| --- | --- |
| A scout cost 23 merges, and the leader fell behind. | Bare pools, at most 24 mates, and no company while merges lag. About 14 merges a change in the simulator. |
| A new leader did not know of ended changes, so it blamed others for their failures. | The ids of dropped changes are in the stored memory. |
| A late result looks like a build that got past a failure. | Only a pass clears a sure culprit. A late failure reopens what its build had cleared. A new leader distrusts silence for a tenth of a run. |

The simulator gained `Delays` so that these can be tested: `python -m benchmarks.policies table --rough`.

## `classic` against a paper model

An outside paper model gives `classic` 24-27 verdicts an hour on `peak` (not my figure). The simulator gives 36 on
seeds 1-4, and 23 on `peak-blind`, where failures show only at the end. Here the first failed shard cuts the chain at
once, which on `peak` is half a run sooner on average. That accounts for a gap of this size, but the model's code was
not at hand to confirm it. `wide` agrees with the model: 87 against 81-102.

## Left open

- Pairs in different projects are caught by scouts only if the earlier one is already in the solid prefix. The rest
  are found by the chain, one after another. They set the worst seeds, and they slow the draining of a backlog.
- While main is red nothing is scouted, so the backlog needs two runs after the fix.

What ten times the load changed is in [scouted-at-scale.md](scouted-at-scale.md).
