# `scouted` with thousands queued

**Superseded** by [scouts-in-context](scouts-in-context.md). This is the policy of 693b42d, which is kept in `experiments/released_scouted/`.

The problem: `tenfold` passed in the simulator and fell behind on a real cluster, with 3,167 of 10,520 changes ended by
minute 190. After a failover there, the new leader cancelled 23,000 chain builds. Planning also held the loop for up to 812 ms.
The simulator was given the delays that it lacked: pushes, reads of main, rests between steps, and two merge lanes.
Figures are from it, in the workload's time. At `--speed 10`, 10 s here is one real second.

## Why it fell behind

No landing passes a change that has not ended, and a change fails only on a fresh read of main. So each failing change costs
a push, then a read, one after the other. `tenfold` has about 125 an hour, which leaves 29 s for each round.

| a push, a read | ended by minute 190, seed 1 |
| --- | --- |
| 15 s, 5 s | 7,041 |
| 30 s, 10 s | 5,242 |
| 45 s, 15 s | 3,560 |

The real run's acknowledgements, which are one or two pushes, took 31 s at p50. And when it ran, the lander followed each such read
with a push of its own to delete the failed change's pin, before the next landing. That is between the last two rows. It also explains
why the gate was behind while builds started promptly. The run's records were not kept, so this is a fit and not a proof.

A later run of the old code also met three pairs in unrelated projects, each of which cost a run ([real-machines.md](real-machines.md)).

My first guess was merges. Slow merges do hurt: scouts then go without company, and pairs are left for the chain to find, one
after another. But that shows as builds that wait, which the real run did not have at first.

The step that fails the head now also begins the next landing. Counting a successful push as the read would save more, but the
promise says that main is read for the verdict, so it was not done.

## A new leader cut the chain

It was reproduced on seed 1 of an outside traffic generator that is not in this repository, with the leader killed at minute 120 and 5,000 queued. The new policy took about
30 s of processor time to weigh the evidence, put a suspect back in the chain, and cancelled 7,000 chain builds in four minutes.

| cause | the change |
| --- | --- |
| It knew no suspects, and it takes 95% to leave the chain but only 60% to stay out. | Suspects and other futures are in the stored memory. |
| It knew no conflicts. It planned thousands of builds through each, and cancelled them when the merge failed. | Conflicts are too. Working them out from the candidates would fail once the rival is archived. |
| Each build that cleared a deep failure was noted for each of its thousands of members. | Only the 200 that are weighed, and not if another build has said as much. The weighing takes about 4 s. |
| Scouts run on after a change deep in their base has failed. It was not among those 200, so innocent changes were blamed in turn. | Dropped changes are always weighed. |

The last needs no failover. On seed 3 it cancelled 166,000 builds and gave a p99 of 203 minutes. With the fix, and a failover added,
that seed cancels 26,000 and gives 100. Most of those are other futures that lost, and cuts for pairs that no scout held.

Blame also started over whenever the sets were shortened, every 1,024 changes. Its findings are now shifted with them.
A pass that ran out of records was suspected too, and was innocent: it still follows the candidates that exist.

## Fewer merges

A scout took the latest 24 changes in any of its subject's projects. One crowded project thus used up all 24, at the lowest
chance for each, and pushed out the one mate in a quiet project. Mates are now taken by project. Means over six seeds of both generators:

| from each project | merges per change | p50 | p99 | measured |
| --- | --- | --- | --- | --- |
| 24 in all, as before | 26.5 | 80 | 110 | before the last fix above |
| 24 | 28.7 | 80 | 113 | the same |
| All if 24 or fewer, else 4 | 15.9 | 78 | 113 | the same |
| All if 24 or fewer, else none | 14.1 | 78 | 114 | the same |
| All if 24 or fewer, else 24² / their number (adopted) | 18.3 | 77 | 106 | after it, on other seeds |
| The same with 48 (`more-mates` in `experiments/variants.py`) | 28.2 | 74 | 103 | as the row above |

Seeds differ by 45 minutes, so none of these waits can be told apart. Merges are what a real leader runs short of.

## Short steps

| what held the loop, with about 130,000 candidates | the change |
| --- | --- |
| Encoding a snapshot, 100 ms | It is made from the last snapshot and the stored records, a slice at a time. That costs a second copy of the state for a moment. It can't be ahead of the record either. |
| Evicting what was archived, 50 ms | Candidates count their branches, so only those that go are visited. |
| Making the policy, 150 ms | It recalls over several steps, and holds new records back until it has. |
| A pass with three other futures, 80 to 130 ms | It goes on over several steps, and leaves out what has ended meanwhile. A short queue still takes one. |

Dropping a scout's candidates once it has started would make the state ten times smaller. It was not tried: the merger
relies on each candidate being its parent plus one change. Nor was a forked snapshot, as the leader has threads.

## Before and after

Seeds 101-105, which were not tuned on, one run each: the median, and in brackets the worst. Processor times come from a busy machine.
Both sides ran on the same simulator, with the delays of `python -m benchmarks.policies tenfold`.

| | p50 | p99 | merges per change | records per change | planning, s | longest step, ms |
| --- | --- | --- | --- | --- | --- | --- |
| before | 69.8 (110.8) | 108.4 (133.5) | 25.3 (28.1) | 70 (81) | 57 (95) | 328 (1,184) |
| after | 71.5 (103.7) | 96.3 (134.3) | 17.6 (18.9) | 54 (60) | 43 (76) | 51 (62) |

With 10,000 queued and a failover, the longest step went from 3,351 ms to 51. On seeds 101-105 of the smaller workloads some p99s
rose: `peak-messy` from 94.7 to 96.3, `flood` from 86.5 to 89.5, `messy-blind` from 110.6 to 114.5. On 32 fresh seeds, 201-232, the
means are the same:

| mean p99 | `peak` | `peak-messy` | `flood` | `messy-blind` |
| --- | --- | --- | --- | --- |
| before | 78.0 | 95.8 | 87.0 | 123.3, and 192 at worst |
| after | 78.2 | 94.9 | 86.6 | 124.0, and 234 at worst |

## `peak-messy` again

Thirteen settings were tried on seeds 1-16: of mates, pools, gathering, pinning, other futures and spares. The mean p99 was 89.8, and
they gave 88.8 to 94.2, so none was adopted. Most waits over 85 minutes there follow a pair in different projects, which no scout
holds, or a defect that shows in the last minutes of a run.
