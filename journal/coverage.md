# Scouting by what builds really reached

**Superseded** by [hunts](hunts.md). This is the policy that weighed blame over the whole queue, which is kept in `experiments/whole_queue_blame/`.

The problem: 0.2.0 was near the floor on ordinary days, and far behind on hard ones. An outside study (not my figures) gave 2.8 times the floor on `hard`, with 10 of 24
days unfinished. My own run of seeds 1-4 agreed: two days did not finish in 180 s of processor time, and the others had 1.21 and 2.18.

The old policy sent each change in two scouts, and then counted it as tested. When breaks are dense, most of those scouts stop at somebody else's defect. The change
was still counted as tested, so the chain found its defect a run later, and everything behind it was built again. Layers, resends and a limit on waiting each patched a part of that.

All figures here are simulated, on seeds that I tuned on, and come from the code of that moment. Most rest on 2 to 14 seeds, so small steps are noise.
[hard-days](hard-days.md) has the figures on fresh seeds.

## The design

No scout is tracked. Each round asks, for each change and shard, what share of defects the builds so far and under way will leave unseen. Above 15%, that shard is scouted again.
A failure, a cancellation, a lost worker and a new leader all need no code of their own: each just leaves something unseen.

- A **mask** is a hidden defect in a scout's tree that will stop the shard first. A first look goes on the deepest part of the chain with few expected masks.
- A **second look** tests a change where it stands, for the partners that its first look lacked.
- A **probe** tests a suspect alone or in place, while blame is in doubt.

The table behind this has a row for each build and a column for each change. A dense one was too slow with thousands queued. Nearly every build is a prefix of
the chain with a few exceptions, so a row is stored as its prefix and a sparse list, and a sum over builds is one cumulative sum and one sparse product. That is why scipy is now needed.

## Options tried

| Option | Result | Kept |
| --- | --- | --- |
| Groups for a codemod's changes, which all break one test | Short days had 1.4 to 2.2 times the floor, or did not finish. Every group failed, which says nothing. | No |
| Test changes alone near a crowd of culprits of one test | 1.0 to 1.36 on the same days | Yes |
| Two groups for each change when failures come late and have no name | Worse than testing alone. Short days of that kind now have about 1.3. | No |
| Count each mask alike | Scouts stayed shallow, though a late mask hides little. Masks now count by their time. | No |
| `gather` 0.1 for 0.07, `base_masks` 0.1 for 0.035, and `second_look_masks` 0.5 or 1.6 for 0.8 | Each was worse on dense days. | No |
| Copy a build that nothing can carry until it holds up under 0.25 changes, not 0.5 | On 14 seeds with stragglers, 2 days had a p99 over 2.5 runs, and now none. It costs 0.04 runs a change. | Yes |
| Let a control double as the chain's build of that prefix | Not built. A control's diff is made up, and could satisfy a job that looks for a file in the diff. | No |

## Wrong guesses

- **The window can halve down to its floor.** It then held back builds for which the pool had idle workers. It now stays at least as large as the pool's builds, unless the operator has sized it.
- **Whatever is unseen should be sent again.** On a red main every scout fails, so everything was sent again in every round. Main is now a cause, and a shard that it stops is not sent again.
- **The design would be smaller.** The special cases went, but the policy grew from 2,310 lines to 3,405. The numbers that were scattered through it are now in `tuning.py`, and there are 114.
  I did not take each one out on 20 seeds, so some surely earn nothing.
