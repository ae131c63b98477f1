# Hangs and short runs in a small pool

**Superseded** by [one-rule](one-rule.md) and [three-hangs](three-hangs.md). No proof uses ladders or short runs any more, and a silence is no step of one.

## A job that fails a test and then hangs

Its ladder waited for a build to end on that test, and turned to the hang only after one or two rounds of timeouts. These are minutes to the verdict, with 35-minute runs.

| Pool | 0.4.0 | Before | Now |
| --- | --- | --- | --- |
| 45 builds | 108 | 189 | 96 |
| 8 builds, with short runs | 108 | 168 | 67 |

A whole ladder now turns once two shards go silent after the test. Its timeouts can't simply decide, since the job may tolerate that test, and one outage could stick both. Short runs show that it does not, so with them they do.

Still slower, at 111 against 105: one shard hangs early, and another fails a test at its very end. The hang's ladder is then mistaken, and the next takes two runs.

## A hang's proof begins at its silence

    python -m benchmarks.wrong_verdicts --group hangs --rule in-turn --worlds stuck --seconds 30

Runs in turn took two limits and a run. From 8 builds on, the control now starts at the first silence, if that lasts until the timeout. A lone hang's verdict takes 125 minutes in place of 161, or with 10-minute runs 83 in place of 136.
These are wrong verdicts in a million, from 1,200 to 8,400 suspects. The second column is of [an earlier trial](stuck-tests.md#what-lost).

| Stuck by | From the timeout | From the silence | With two timeouts and two passes after the control | And a silence after one of those passes (chosen) |
| --- | --- | --- | --- | --- |
| two outages | 135 | 770 | 600 | 0 |
| two outages, 10 min slower | 147 | 2,800 | 3,000 | 0 |
| flapping | 52,000 | 70,000 | 35,000 | 23,000 |
| a quiet rebuild and flapping | 69,000 | | 33,000 | 32,000 |
| a flake of 50% | 97,000 | 163,000 | 72,000 | 35,000 |
| a sick machine | 29,000 | 70,000 | 64,000 | 22,000 |

The zeros have bounds of 420 and 620, so they do not prove the bar. The wrong guess was that more builds would do: those that start together share an outage. It took one more turn, and a silence fits within the limit that is being waited out anyway.
It costs one more hung build, and a control for each quiet rebuild. Five hung builds would fill a smaller pool, so that keeps the old order. That limit is judgement.
A shard that prints after its symptom, as under a parallel runner, gains nothing.

Two ideas were again left unbuilt, for [the same reasons](cost-of-a-proof.md#hangs): keeping the hour across a withdrawal, and a shard that outlasts its siblings.

## Short runs that cost more than they save

These are p99s of `small` with an undeclared job, in minutes, over seeds 1 to 15. A whole run takes 10 minutes. Differences under 4 are noise.

| Variant | Median | Mean | Worst |
| --- | --- | --- | --- |
| No short runs | 34 | 35.5 | 50 |
| Short runs of 1 minute | 31 | 33.6 | 56 |
| Of 2 | 35 | 38.3 | 72 |
| Of 3, as in all rows below | 37 | 41.3 | 73 |
| Sentries and runs in place avoid no machine | 40 | 42.4 | 67 |
| Failures in place count as short ones | 40 | 40.9 | 59 |
| All runs in place start at once | 37 | 38.6 | 52 |
| They start in two halves | 40 | 44.5 | 97 |
| Short runs only for unsteady tests | 34 | 35.8 | 50 |
| Unsafe: two failures in place | 30 | 31.5 | 54 |
| Unsafe: that, and two short runs a side | 28 | 29.5 | 49 |

Only the unsafe rows reach the aim of 30. With three failures in place, a test that [needs others](short-runs.md#failures-in-place) already fails 1,500 to 20,000 good suspects in a million. In traces, those runs and the queue's rebuilds hold all eight workers, and a 3-minute turn waits up to 10 minutes for one.

So a pool of under 16 workers goes back to runs in turn once a short run has cost over 0.15 of a whole build, except for unsteady tests. It tries again after 64 runs. That is the last safe row plus a first try, and was not measured again.

Without short runs, the median of seeds 1 to 20 was 33.6 minutes (worst 50) before this work, against 31.1 (45) in 0.4.0. That gap is near the noise, and was not traced.

A second sentry in place gave 1,250 wrong verdicts in a million under "needs others: flapping", against 1,970. That rests on five verdicts and slows the proof, so it was not taken.

## Two waits that safety demands

- **A change that breaks a flaky test, without short runs.** A test that flakes in a fifth of runs must fail 8 times before chance is under 20 in a million (0.2 to the 7th, after the first). Such failures need as many passing controls, or a flake that has got worse would look the same. On four workers those 16 runs, three of them in turn, take about six runs before any control flakes, and each flake calls for more. This is arithmetic. No cheaper rule was tried.
- **A slow change's tests under a selective job.** A failed build that held both changes may have failed those tests because of the good-looking one. A pass whose diff leaves them out could land that break, which the fourth promise forbids.
