# The expected range is a plain estimate plus margins that move with each miss

This replaces the learnt factors of [expected-time](expected-time.md).

## The problem

While a backlog drained, 142 of 312 changes ended before their range began, and with a job whose run time follows the change, the range
held 64 to 81% of the time (both from an outside review). Traces of the simulator showed three causes:

- The guess was multiplied by a factor. Near the end of a build the guess is tiny, so one rebuild gave a factor of ten, which was then applied to fresh builds.
- Factors came only from verdicts, and those of a backlog's tail come when it is over.
- One mean run time stood for runs that differ thirtyfold.

## The design

The plain estimate has a short and a long run, from the last 100 passes, and in a backlog the pace of recent verdicts. Each end adds a margin
in units of what a rebuild would cost. A range that misses widens its margin, and one that holds narrows it a little. A late miss counts as
soon as its time has passed. Of the policy it reads only the window.

The constants were chosen by replaying 17 kinds of day, on seeds 1-4. These changed the score most, where lower is better and the whole was 1.27:

| Variant | Change |
| --- | --- |
| Fixed late margins, with no learning | +0.09 |
| Learning four times as fast | +0.10 |
| The last 20 passes, or the last 100, in place of 50 | +0.09, -0.04 |
| The line counts half, or twice, in the cost of a rebuild | +0.24, -0.03 |
| The first pace is 1 or 2.2 changes a build, in place of 1.5 | +0.07, +0.38 |

## Results

`benchmarks/forecast.py`, from seed 301, with the policy of 0.2.0. Each cell has the share within the range, and its median width in minutes.
The old design is `coordinator/status/forecast.py` at ab57fc5.

| Workload | Days | On approval: old | new | While waiting: old | new |
| --- | --- | --- | --- | --- | --- |
| `field` | 4 | 93%, 81 | 98%, 64 | 93%, 58 | 94%, 35 |
| `field-thaw` | 4 | 99%, 119 | 99%, 105 | 95%, 80 | 96%, 52 |
| A backlog on 16 workers | 6 | 94%, 1,001 | 100%, 618 | 75%, 748 | 97%, 437 |
| `quiet`, run time by diff | 6 | 72%, 82 | 88%, 64 | 90%, 112 | 93%, 38 |
| `small`, run time by diff | 6 | 85%, 18 | 96%, 20 | 90%, 17 | 97%, 14 |
| `midday`, run time by diff | 6 | 99%, 78 | 92%, 47 | 96%, 93 | 91%, 31 |

On a new running gate with runs of 1, 5 and 20 s, it held 89% on approval and 91% while waiting, just before the last widening.

## Wrong guesses

- A new gate's first passes were all short, so every range missed and the margins grew to their limit. When the first long run passed, ranges
  were 110 s wide for a wait of 11 s. The margins now start again when the long run grows by half, which gave 31 s.
- I took the early end from the measured pace too. With 312 changes on four workers and no failures, 57% ended before their first range began:
  no pace is known at first, and passes carried eight changes each. The early end is now what carrying allows at best, and none ends before it.
  That first range is still very wide, 401 s for a wait of 33 s.
- On seeds 201-204, `field-thaw` held only 89% on approval, so I widened the first late margins by about a tenth of a rebuild, and moved to new seeds.
  Days differ by more than that did.

## When a backlog clears

`status` divides the queue by the likely wait of its last change to get a rate of service, and subtracts the rate of approvals. It is
rough: in one 114-second drain with failures it was up to threefold too long, and once said 1 s with 13 s to go.
