# The rebuilt policy on fresh seeds

**Superseded** by [hunts](hunts.md). This is the policy that weighed blame over the whole queue, which is kept in `experiments/whole_queue_blame/`.

This is how the policy of [coverage](coverage.md) and [joint-causes](joint-causes.md) did on seeds 201 and up, which I did not tune on, and why it is the default
though it misses most targets. Figures are simulated p99s as multiples of the floor: the median, and in brackets the worst.
Those of 0.2.0 are from [its own measurements](measurements-0.2.0.md) on the same seeds, or, with a star, from an outside study on other seeds.

| Workload | 0.2.0 | At 889f0f7 | Target |
| --- | --- | --- | --- |
| `hard`, 26 days with an outage or a red main | 2.8\*, and 10 of 24 unfinished | 1.29 (2.79) | 1.25 (2.0) |
| `hard`, the other 14 | Counted above | 1.48 (2.27) | 1.25 (2.0) |
| `field-triple` | 1.7 (4.4)\* | 1.36 (2.62) | 1.2 (1.5) |
| A backlog of 1,000, in verdicts an hour | 610\* | 813 | 900 |
| `field` | 1.05 (1.28) | 1.16 (1.27) | 1.08 (1.35) |
| `real` | 1.06 (1.25) | 1.10 (1.51) | 1.08 (1.35) |
| `real-going` | 1.05 (1.09) | 1.17 (1.54) | 1.08 (1.35) |
| `real-shuffled` | 1.02 (1.04) | 1.03 (1.40) | 1.08 (1.35) |
| `peak` | | 1.12 (1.75) | 1.08 (1.35) |
| `mixed`, 100 days | 1.05\*, and some unfinished | 1.12 (6.45), all finished | 1.08 (3.0) |
| `field-thaw` | 1.27 (1.80) | 1.35 (1.86) | 1.15 (1.5) |
| `field-opaque` | 1.68 (2.16) | 1.97 (2.37) | 1.4 (2.2) |

All rows but `mixed` and `field-opaque` ran at bf22ed6, from which 889f0f7 differs only on days that hung. A hard day took a median of 45 s to simulate, and 16 of 40 took over 60 s, on a busy machine.
A backlog of 4,000 had not been worked off after 13 minutes of simulating.

So every hard day now finishes, and an ordinary day's slowest 1% wait 5 to 8 minutes longer. I kept the new policy, since 0.2.0 could fall behind for the rest of a hard day.
The older one is at ca61d4b. My wrong guess was that ordinary days were unharmed: my few tuning seeds gave 1.02 on `real-going`, and I looked at fresh ones too late.

## Where the time goes

- **Ordinary days.** In 12 traced days, most late dropouts were defects that show in the last quarter of a run, and were placed 1.15 to 1.4 runs after their approval. Many look as if one
  first look had been masked or had left two suspects. The rest were pairs, and late withdrawals.
- **After a freeze.** A pair deep in the backlog is found only by the chain. Blame then goes through several innocent neighbours, and each step costs rebuilds.
- **Dense breaks with a red main or an outage** are the worst hard days. I did not trace them on these seeds.

## The window saves little

On `hard`, seeds 202-205, the adaptive window gave 1.42 and one held open gave 1.34. Cancelled chain builds took 9,253 worker hours against 9,381.
Building only on likely prefixes already does the window's job.

## Sooner looks

These landed later, with the fixes of [late-breaks](late-breaks.md). The patch, `experiments/sooner-looks.patch` at b0d463b, loosens five tunings. On tuning seeds, `peak` (8 days) went from 1.26 to 1.09 and `real-going` (6) from 1.13 to 1.05, for about 0.1 runs a change.
`hard` (6) stayed level, and `field-thaw` (4) went from 1.67 to 1.78. It fails three policy tests. I tried five milder sets, and each failed one to three, so I kept the tunings as they were.
Several of those tests rest on one seed, and any change to the policy can tip them. They need a form that judges many seeds.

## Bugs that only larger runs showed

| Bug | How it showed | Fix |
| --- | --- | --- |
| A hypothesis with a positive weight was chosen again and again. | Five of ten `field-opaque` days hung. I had only tried short days of that kind. | One that is chosen can't be chosen again. |
| A build that had ended since it was read made the flake rate NaN. | In a third of traced days the rate sat at its ceiling. Fixing it hardly moved the p99. | That build is skipped. |
| One case of blame ran in one step. | With 10,000 queued, a step took 15.8 s. | It yields as it goes. The longest step is 2.3 s on a busy machine, where 0.2.0 had 53 ms. |
| A build of main that the first change needed never got workers. | A fault trial with a slow change: 49 s for a verdict. | Overdue builds make way for it too: 8 s. |

In a small pool, the changes just ahead of a slow one land one a run. A second carrier for half of them changed nothing in 16 stories, since the first change's own build takes the only free workers.
