# False alibis on real machines

**Partly superseded** by [hunts](hunts.md). A worker still reports a long wait for its checkout. The blame that was misled has been replaced.

The problem: on [separate machines](real-machines.md) with real checkouts, the queue crawled. Twelve changes ended in six runs, 19,682 chain builds were cancelled, and 212 passed.

## Slow starts

A build counts as started once its workers accept it, but a failure's time is measured from the start of the job. On those busy machines, 30-second jobs began 5 s late at the median and 69 s at worst.
Scouts that held the broken change and were still checking out looked as if they had run past its defect. Blame moved among its neighbours, and each move cancelled 200 builds.
The simulator had no such loop, since its checkouts cost the machines nothing.

| Option | Result | Kept |
| --- | --- | --- |
| Learn the mean delay, up to 0.08 of a run | This was the policy that crawled. | Only for delays under a second |
| Learn a high percentile of the delay, and take it off every build | Every alibi then comes as late as the slowest checkout. I never had a clean figure for it, since another fault was in the same runs. | No |
| Have the worker say when its job began | With checkouts that take a third of a run, one simulated day's p99 fell from 36 minutes to 29, and its runs per change from 4.2 to 3.0. | Yes |

A worker reports only a wait of over a second, and then its end, so a warm checkout costs no message or record. A worker of 0.2.0 reports neither, and is treated as before.

My first version also kept such a build from ever being overdue. A checkout that hung then held its change for 11 runs, which a second reader found.

## A job that names one failure

I took slow starts for the whole cause, and that was wrong. With them mended, the same run crawled again, on the same broken changes.

I then listed every build in the record that held such a change and did not fail its test. Nearly all had failed another test in the same shard. The job names only one failure, and then runs to its end.
The policy took a shard that had run to its end for one that had run every test, and so for a full alibi. The simulator's jobs either stop at a failure or name them all, so no simulated day could show this.

| Option | Result | Kept |
| --- | --- | --- |
| Treat such a shard as stopped, for scouting too | Those shards were all sent again. A thin chain's day went from under 1 run a change to 1.32. | No |
| Treat it as no alibi, until the job has named two tests in one shard | Replayed on the record, blame holds both culprits at 1.0 throughout. It had cleared one of them four times. | Yes |

With that, the same run on eight machines drained, and 439 changes ended in its slowest six runs, where 61 had. Still, 82% of its chain builds were cancelled.

A job that usually names one failure and now and then two would still mislead blame. The first change then falls back on its own builds, as in a plain queue.
