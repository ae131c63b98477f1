# Running a lost shard again alone

Since 0.6.0 a shard that runs again alone has [ids of its own](one-start.md).

## The problem

One lost worker cost its whole build. With a fifth of the workers preempted each hour, that is 37% of 35-minute builds on four separate machines, and 85% on sixteen.

## The design

| Option | Verdict |
| --- | --- |
| Record the loss, and dispatch the shard like a new build | It would wait for a free worker, and outlive a failover. But a new leader makes the job's base anew, and shards with different bases could split their tests differently. It also adds a state with an empty seat to every checker. |
| **The pool offers a free worker, and the core records the new seat in one step** | Chosen. The second try gets the very order of the first. With no free worker, or under a later leader, the build is lost as before. |

A result already counted only from the shard's seat, so changing the seat voids the first try. The rest is in `core/verdicts/lost_shards.py`. The referee and the audit check the first four points again.

- **It is off unless the job has `rerun_lost_shards`.** Shards that take tests from a shared queue would skip those that the lost one had taken, and pass. That holds for a job of one shard too, if its queue goes by the build's id, so there is no case in which it is on by default.
- **Only the queue's chain builds are moved, and each shard once.** Controls, sentries and a ladder's builds show when the test system was well, and a build in two pieces has no such moment. For the same reason a moved build is no witness.
- **A build with a symptom or a failure is not moved.** Those are on record and may have opened a ladder, so they can't count for nothing.
- **A move puts off `started_at`, and leaves `started_index`.** So "began after that record" and "a witness began well after it" are both read in the stricter way. The policy's straggler test and the forecast needed no change.
- **A tree outlives one machine in this way.** Any later death loses its build. A death under the second try counts as a round of its own, and a build's time unharmed is its longer try.
  In the stories a deadly tree pauses the gate after the same 5 to 12 deaths, with moves or without.
- **A build with nothing left to save is lost.** A later pass usually carries its change, which is cheaper than any rerun.

## Figures

`python -m experiments.lost_shards 9401 9410` plays `spot`, where 6% of the machines go each hour, and the same day with as many workers lost one by one. Waits are in minutes: the median of ten seeds, with the worst.

| What is lost | Lost shard | p50 | p99 | Mean p99 | Runs per change | Shards moved |
| --- | --- | --- | --- | --- | --- | --- |
| Machines of ten | Whole rebuild | 65 (102) | 121 (215) | 133 | 2.67 | 0 |
| | Runs again alone | 65 (122) | 120 (204) | 128 | 2.65 | 45 |
| Single workers | Whole rebuild | 72 (96) | 125 (181) | 134 | 2.62 | 0 |
| | Runs again alone | 71 (93) | 127 (172) | 127 | 2.66 | 489 |

`python -m benchmarks.policies table spot --seeds 1-6 --each-seed`, without and with `--rerun-lost-shards`, gave a p50 of 67 and 64, a p99 of 119.0 and 118.5, and 2.65 runs in both.

I expected a clear gain, and there is none that these days can show: one seed's p99 moves by -63 to +30 minutes. The scheduler packs a build onto one machine, so a preemption seldom leaves a shard to save.
And in a busy queue the next pass carries a lost build's change anyway. What is left is the plain arithmetic for a quiet queue with wide builds: one shard's work in place of all.

## Wide builds in a quiet queue

The option was to be deleted unless it showed a gain, so we measured that case: `python -m experiments.lost_shards 601 630 --wide` plays `quiet` with 32 shards and the preemptions of `spot`. Each figure is the median of 30 days, and then the mean.

| What is lost | Lost shard | p50 | p99 | Runs per change |
| --- | --- | --- | --- | --- |
| Machines of ten | Whole rebuild | 35, 36 | 70, 73 | 1.86, 2.02 |
| | Runs again alone | 35, 36 | 68, 71 | 1.87, 1.99 |
| Single workers | Whole rebuild | 46, 52 | 109, 118 | 2.50, 2.64 |
| | Runs again alone | 46, 49 | 98, 113 | 2.17, 2.40 |

So it stays. Where each worker is a machine of its own, it saves about a tenth of the worker time, and 5 to 10% of the slowest wait, which is within these days' noise. Where machines hold ten workers, it gains nothing.
