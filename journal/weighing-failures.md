# Weighing failures

**Superseded** by [joint-causes](joint-causes.md) and [hunts](hunts.md). This is how the policy of 0.2.0 weighed failures.

The problem: say which queued change will fail where it stands, from a few hundred overlapping builds, most of them still running. Tests move in time and
between shards, flakes share names with breaks, and some jobs name nothing. Figures are simulated, as in [scouts-in-context.md](scouts-in-context.md).

## The design

Each name has a few causes. One search fits one cause, given the others: every change alone, and about 24 shortlisted ones with or without every other change, each in twelve manners.
Log likelihood ratios add up over builds, so all of that is two matrix products, and takes 1 to 4 ms. Nothing is configured about a runner. Three learnt numbers say how often
time and shard repeat. The idea of trying every manner for each name comes from an outside study's model, which had no needs or partners as hypotheses.

## Every bad tail was a biased sample or a feedback loop

| what went wrong | how it showed | the fix |
| --- | --- | --- |
| Failures that blame could not explain raised the flake rate, and so explained themselves. | The rate reached 1.0, and `peak` 7 times its floor. | The rate that fails a change comes only from trees that landed. |
| To save time, a search kept only the 512 likeliest columns, or the rows nearest by position. | An old flake crowded the culprit out, and 3,000 failures had no cause. | No cap on columns. Scouts and chain builds are sampled apart. |
| Short silences were left out of a search, but early failures were kept. | In a flake storm "at any time, in any shard" framed one good change after another. One thaw had a p99 of 2.4. | Both are cut at the same time. Thaws went from 1.74 to 1.44. |
| A cause explained every build that held its culprit. | A need that had landed explained a whole shard for hours. | It explains only the builds that its partner or need allows. |
| "It flakes for everyone" was scored on all unexplained nameless failures. | While one large cluster was open, it beat every small true cause, and a dozen known culprits went back into the chain at once. | It is scored on the cause's own failures. One opaque day went from unfinished to 1.24. |
| A weak guess covered the failures of a strong cause. | The strong one was dropped at its next review. | Only strong causes count when a strong one is fitted again. |
| A shard that stopped late was taken to have passed the earlier tests. | It was only slow. A true break turned into a need. | It counts for 85% of its time. |

## One break fails many tests

A real suite showed that a break fails 13 tests at the median, and up to 214 ([real-suite.md](real-suite.md)). Our model had one to three. These are p99s in runs, with
breaks of 40 tests in shuffled order, on three to five seeds.

| design | the job keeps going | it stops at the first |
| --- | --- | --- |
| Each name on its own. Names seen once are pooled. | 2.5-4.7 | 4.5-11.3 |
| Read only five names a shard. | Not measured here. `real-suite` did not finish. | |
| Treat a build with four new names as nameless. | Not measured here. `real-suite` was full of false causes. | |
| Review causes more often. | 2.5-3.7 | 3.0-6.4 |
| A known culprit is ten times as likely to break a further name (kept, at 7.5 times). | 2.6-3.9 | 4.0-8.8 |
| Ignore names altogether. | | 1.8-2.6 |
| Learn when to ignore them: jobs stop, and builds often fail three new names (kept). | | 1.8-2.2 |

I had expected names always to help. If each build stops at another name, they only scatter the evidence.

## Left open

- **Nameless failures** are weighed greedily, one cause at a time, and a busy day has twenty at once. Two pairs in one shard can hide each other for several runs, and the
  wait then reaches two to three times the floor. A joint posterior, by sampling, is the next thing to try.
- **Nameless failures that move between shards** are worse. The days of `mixed` that have them did not finish in the time allowed. Taking a build with any explained failure as
  neutral for a moving cause did not help them, and made fixed suites worse.
- **The tests of one broad break show together**, and are weighed as if independent. On the simulated `real-suite` the p99 was about 1.5 times the floor, and a day takes well over a minute to play.
