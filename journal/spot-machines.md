# Telling a deadly tree from preempted machines

## The problem

Release 0.4.0 paused the gate when five builds of one tree had lost their workers in a row. With a fifth of the workers preempted an hour, a 35-minute build on four workers is lost 37% of the time, so one tree in 150
has such a streak. On the simulated `peak` workload the gate ended 51 of 2,133 changes, and then waited for an admin. A worker that gives notice is [simply not counted](bugs/122-shutdown-fails-good-change.md). This entry is about losses with no notice.

## The rule

Take the longest time that any build of the tree, or on top of it, has lasted during the streak. If a harmless build is lost within that time with chance q, then k losses in a row have chance q to the power k.
The gate pauses when that is under 1 in 100,000, after at least five losses, unless the tree has passed. So a tree that kills at once still costs five builds, and one that kills at the end of its run costs 13.

The chance comes from the builds of trees that have landed (`core/loss_rate.py`). It is never taken to be under 40% for a whole run.

## Options

I worked the first four out on paper, and did not build them.

| option | why not |
| --- | --- |
| A higher count, such as 13 | A tree that kills at once would take 13 machines for each of its copies, and a pool that loses 60% of its builds would still pause. |
| The chance of so many losses in the tree's total running time | It ignores that no build reached its end. A late killer would need about 50 builds. |
| The rate of all builds, or of all that lack the suspect | Most builds hold the first change, so nothing is left to compare it with. A deadly tree also takes down its neighbours on a machine, and two such trees hide each other. |
| A floor in losses an hour | It means nothing for a job of seconds, and with 32 shards it excuses almost any tree. A share of runs has no unit. |
| No floor | A pool that has lost nothing yet would pause in its first hour on spot machines. |

## What went wrong

- My first version judged the whole streak. The seeded storm (seed 94, hostile policy) had one build that lasted eight runs in a pool with a high rate, and then lost 337 builds at once with no pause. The last 5, 10, 20 and so on are now judged too.
- The search for the first deadly change of a chain stopped at one that had no build, and so named the tip. It now passes over those. If it finds none that has died, the pause lists them as possible causes.

## Figures

`python -m tests.simulation.spot 90` plays 12 changes, one of them broken, on pools of 4 to 24 workers and under the three policies in turn. A fifth of the workers or machines are preempted an hour.

| days | 0.4.0 | now |
| --- | --- | --- |
| No notice: paused over a harmless tree | 118 of 450 | 0 of 450 |
| With notice: the same | | 0 of 450 |
| With an unbuildable change: every verdict right | | 900 of 900 |
| With a deadly change and no notice: paused, and named it | 368 of 450 | 448 of 450 |
| The same with notice | | 449 of 450 |
| Machines that the deadly change took down, as the median of each pool | 4 to 19 | 7 to 35 |

The three misses are one seed, which paused and named the tip of the chain, since the deadly change had had no build of its own.

On `peak`, with seeds 2 to 4 and no notice, every change ended and none was wrongly failed. The p99 wait was 198 to 245 minutes when single workers were preempted, and 146 to 164 when whole machines were. The floor is 68.
That wait is the remaining cost: one lost shard still lost its whole build. A job can now let it [run again alone](lost-shards.md).

Real processes ran 200 times as fast, with 12 machines, 4 shards and 12 or 16 changes. Machines got notice, or SIGTERM with the job first, or SIGKILL. In seven runs with 137 preemptions, two of them at 30% an hour, every change ended rightly.
One run had a cell and three workers of 0.4.0. In another a change killed a machine 2 s into each build, and was named after 36 kills, since several builds held it at once.

## What it does not handle

A sudden wave far above both the floor and the learnt rate can still pause a small pool. A pool that loses nearly every build anyway can't tell a tree that kills late.
