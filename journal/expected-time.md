# The expected time is a range, learnt from how wrong recent guesses were

**Superseded** by [expected-time-margins](expected-time-margins.md). The range no longer comes from learnt factors.

## The problem

The gate gave one time: when the change's own build would end if nothing failed. For an overdue build that was "any moment", for as
long as it lasted. The range has to hold nine verdicts in ten on `field`, and the policy was being rewritten at the same time.

## The design

The old time stays as a plain guess. Ten times a run, the guesses for up to 32 changes are noted. Each verdict gives a factor, which is
the real wait over the guess, and quantiles of recent factors make the range. Nothing in it knows the policy.

## Options

Each was replayed on traces of the queue from the simulator. The figures are the share of verdicts within the range, first for a
change's first range and then for all. The first table is from three seeds of `field` under the policy of 0.1.0.

| Factors | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| One pool of 400, 5% off each end | 78%, 92% | 58%, 75% | 61%, 77% |
| A pool for each stage of the build | 92%, 90% | 75%, 77% | 63%, 75% |
| The same, and the guess is the latest of all those ahead | 92%, 87% | 75%, 76% | 63%, 78% |
| By stage and position, 800 kept, 3% off each end, and open waits count at their length so far | 91%, 93% | 81%, 88% | 87%, 92% |
| The same, with the error as a difference in place of a factor | 91%, 91% | 81%, 82% | 87%, 86% |

The second is the mean of six other seeds, under an early version of the next policy.

| Factors | Within | Worst seed | Median width, min |
| --- | --- | --- | --- |
| By stage, 3,000 kept, with the pace of verdicts as the guess in a backlog | 87%, 88% | 71%, 69% | 97, 80 |
| Much the same, and the late end is at least 1.6 times the first change's extra wait | 91%, 91% | 78%, 80% | 99, 82 |
| By stage and position, 1,500 kept, 1.75 times, no pace | 92%, 93% | 80%, 86% | 102, 93 |

The design is the last row, with the pace. The pace matters only when the queue outgrows the builds: under `wide`, first ranges
held 5% of verdicts without it, and from 43% to 75% with it, depending on when it began. That is still a miss.

## Wrong guesses

- I expected 5% off each end to give 90%. Waits on `field` come in slow spells of an hour or two, so misses come in bunches, and the
  verdicts that would reveal a spell arrive only at its end. The first change's wait shows it sooner than any verdict does.
- A short memory did not help by adapting faster. It narrowed the range just before each spell, and widened it just after.
- A first version, tuned on three seeds, held 86% and 87% on six new ones, and 67% on the worst. The figures in
  [the measurements of 0.2.0](measurements-0.2.0.md#the-expected-time) are from six more. After seeing them I made two changes, both of which narrow the range.

The price is width: the range is wider than the median wait. The factors are not stored, so a new leader starts with the default ones.
