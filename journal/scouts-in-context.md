# Replacing the default policy: scouts in context

**Superseded** by [coverage](coverage.md) and [hunts](hunts.md). This is the policy of 0.2.0. Today's still sends scouts in context.

The problem: at 693b42d `scouted` was within 7% of an ideal gate on tidy traffic, and two to three times the ideal on anything else. With shuffled or
moving tests it did not finish a day ([baselines](policy-baselines.md)). An outside study named the causes (not my findings): scouts on bare main can't see
a change that needs another, or most pairs, and blame trusted a test's time and shard.

All figures are simulated, on seeds 1-40, as multiples of each seed's floor: the median, and in brackets the worst. They come from the code of that moment,
so rows of different tables don't compare. With six to ten seeds, a step under 0.05 in p99 is noise. Seeds 201 and up were played only once, at the end.
How causes are weighed is in [weighing-failures.md](weighing-failures.md), and the limits on harm are in [no-cliffs.md](no-cliffs.md).

## What sets the p99

The slowest 1% are 24 changes, which is four minutes of arrivals. So the p99 is the worst event of the day, less four minutes. There are about 75 breaks, pairs and
needs in a day, and each must be placed within about 1.25 runs of its approval. A defect that shows in the first 60% of a run can be missed once at no cost. A late one can't.

## Designs that I weighed on paper, and did not build

| design | why not |
| --- | --- |
| Each scout holds a random half of the unproven queue. | It needs no projects and no resending, and hides least. But it costs about 80 merges a change, ten times that on `tenfold`, and I estimated 4 to 10 minutes to place a culprit. |
| A few long-lived random chains. | A landing voids them, and each dropout rebuilds them all: about 48 merges a change. |
| Belief propagation over single changes. | Hundreds of nested builds share the same candidates, which is the case in which it misbehaves. |
| A reported test failure fails the build at once. | Runners retry tests, so only the exit status can decide. It costs no wait, since the chain behind needs a whole run anyway. |

I built layers of pools on the chain. A job that keeps going gets one layer, which leaves out the last 0.15 run of arrivals, where compile errors hide. A job that
stops gets one on old changes and one on everything. Both add the changes to their members' projects.

## The steps

| step | `field` p50, p99 | `real-going` p50, p99, runs | `peak` p99 | what the traces showed |
| --- | --- | --- | --- | --- |
| First version, 4 seeds | 1.14, 1.16 (2.28) | 1.22, 1.03 (1.15), 1.80 | 1.53 (7.05) | Blame fed the flake rate, which reached 1.0. A cap on columns dropped culprits. |
| Flakes learnt only from trees that landed. No cap. 8 seeds | 1.15, 1.11 (1.52) | 1.25, 1.05 (1.36), 1.76 | 1.19 (1.40) | Doubts flapped from pass to pass, and each flap cancelled builds. |
| Layers by age, not by learnt risk. Cuts by each change's own chance. | 1.15, 1.07 (1.22) | 1.20, 1.04 (1.59), 1.71 | 1.03 (1.28) | A need whose other change had dropped out was never tried. |
| Both kinds of shortlist, a prior for the same project, and a bar of 0.3. 4 seeds | 1.10, 1.05 (1.15) | 1.17, 1.05 (1.14), 1.74 | | |

Wrong guesses:

- **The depth of a scout can follow a learnt risk of hidden breaks.** The prior alone, summed over 200 changes, kept scouts shallow for hours. An age is simpler and was better.
- **Cancel whatever is in no laid-out future.** The futures change with every small shift in belief. One opaque day started 48,000 builds in four hours, though much of that was a loop that resent scouts for a culprit that had landed.
- **A partner counts as gone when the likeliest future leaves it out.** That future depends on the same cause, so the two oscillated. Only changes that are 90% sure to fail count now.
- **A pass should wait up to 1.5 runs for the builds ahead.** With 1% stragglers that would stall the queue for 17 minutes at every 25th change. The limit is now learnt.

## Settings tried

| workload, seeds | setting | p50 | p99 | runs |
| --- | --- | --- | --- | --- |
| `real-going`, 10 | Build at 30% | 1.18 | 1.03 (1.23) | 1.67 |
| | At 15% | 1.15 | 1.06 (1.27) | 1.81 |
| | At 15%, gather for 0.05, fewer copies | 1.14 | 1.09 (1.29) | 1.85 |
| `peak`, 6 | At 20%, gather for 0.07 (kept) | 1.07 | 1.07 (1.23) | 2.23 |
| | At 30%, 0.09 | 1.09 | 1.10 (1.33) | 2.08 |
| | At 25%, 0.09, the deep layer 0.15 back | 1.07 | 1.18 (1.28) | 2.11 |
| `real`, 6 | The same three | 1.14, 1.17, 1.16 | 1.04 each | 2.13, 1.98, 1.99 |
| `field-thaw`, 6 | Copies until 0.15 changes are held up; until 0.6 | 1.18; 1.16 | 1.44 (1.74); 1.26 (1.66) | 2.02; 1.90 |
| `quiet`, 20 | No scout above 70%; 50%; 30% | 1.00 | 1.07 (2.42) each | 1.19; 1.16; 1.16 |

No setting met both `peak`'s cost and `real`'s median, so I kept the waits. Any variant runs again with `python -m benchmarks.policies table WORKLOAD --set NAME=VALUE`.
`quiet`'s worst seed is the core's rule at work: a flake of bare main voids the failures before it, and that costs two runs.

## The window

A hard cap always costs waiting, because the chance that a prefix is right already holds back the builds that are likely to be wasted.

| design | outcome |
| --- | --- |
| Shrink to the depth in use when half the chain's time is wasted. | It closed to 437 places with 1,100 queued in a thaw. That seed's p99 was 2.4. |
| Let a thin chain run past the window. | Not built: then the window would not cap the depth. |
| Halve, but always reach those who have waited 0.5 run. | On `field-storm` seed 1 it gave the very same run as an open window. |
| The same at 0, 0.5 and 1.0 run, on four seeds of `field-storm`. | 2.73, 2.83 and 2.77 runs, with p99s of 1.66, 1.75 and 1.67. That is mostly noise. I kept 0.7. |

## Left open

- Nameless failures, above all when tests also move between shards. See [weighing-failures.md](weighing-failures.md).
- Ten times the untidy traffic. Three pairs of strangers a run reach the chain, each hides a shard of every scout behind it, and the chain finds them one after another. On the first version that
  landed, the first hour of `field-tenfold` gave a p99 of 245 against a floor of 82, and did not keep up. I did not solve it.
- Planning is sliced only while it reads builds and searches. With 10,000 queued, laying out the chain took up to 153 ms on a busy machine.
- Three changes that fail only together fit no hypothesis. Their neighbours are suspected in turn, until the chain settles it.

## The held-out seeds

[The measurements of 0.2.0](measurements-0.2.0.md#the-default-policy-in-the-simulator) have the table, measured at 1f57735. These missed their targets:

| workload | measured | target | why |
| --- | --- | --- | --- |
| `field-storm` | p99 1.73 (2.48) | 1.5 (2.0) | The outside push and the red main cost a run or two that the floor ignores, and pairs are frequent. |
| `field-opaque` | p99 1.68 | 1.5 | Pairs are found only by the chain. |
| `field-outage` | p99 1.18 | 1.15 | Not traced. |
| `peak` | p99 1.12 (1.39), 2.25 runs | 1.08 (1.35), 2.1 | Scouts in context buy nothing on tidy traffic. The old policy had 1.07 (1.43) at 2.00. |
| `mixed` | Two days at 2.4 and 2.5, and one unfinished, of 100 | worst 2.0 | Not traced. On the tuning seeds the worst days were those without test names. |

The other tidy workloads were to get no worse, and several did. All cost 0.15 to 0.3 more runs, and `red-main` 0.9 more. The p99 is 4 to 7 minutes higher on `peak-messy`, `peak-blind`, `messy-blind` and `storm`, and 5 to 18 lower on `burst`, `flood` and `overload`.
On `red-main` the median rose from 75 to 123 minutes and the p99 from 153 to 173. I never played that workload while tuning, and have not traced it. A guess: the builds that look for the fix count as scouts, so the backlog is not scouted after it.

With `same_project` at 0 the median p99 was no worse, and only the worst seed was. It may not earn its merges.
