# Short runs as hints

## The problem

On `real-many`, 2.4% of changes fail only with a stranger ahead, and each defect fails several tests of a shuffled job. Whole shards took a median of 85 minutes to find such a pair. A job that can run one named test answers in 4 minutes, but no policy asked for that.

## The design

A hunt sends one *wave*: its test at 12 places of the line, and on up to 6 changes alone if it failed on main. The answers are rows of the same evidence as any other build's, so the usual weighing reads them.

| Risk | What answers it |
| --- | --- |
| A test fails only after others, so its short passes would clear the culprit. | A pass counts only once that test has failed in some short run. The wave includes the tree that failed. If nothing fails, the hunt gets probes. |
| The job ignores the names. | A short run is cancelled after 0.35 of a run. Once fewer than 30% answer, none is asked for, until merges have made up for that. |
| A short run decides something. | The core lets only scouts name tests, and counts their results for no landing and no verdict. |
| A whole run replays a short run's pass. | See below. |

## What a short run can leave behind

A plain call of pytest, Go, Gradle or Bazel keeps no result under a whole run's key. A script may, and the gate can't tell by reading it.
A sealed job's files end with it, but for listed paths. So a worker runs a script whole, whatever it is asked, unless the job is sealed and nothing is listed. Only a remote cache is left, and `runs_named_tests` vouches for that.

Making listed paths read-only for short runs was considered. Those paths hold locks, and a script that can't take its lock may go on without it and disturb other jobs.

## What each step gained

The day is `real-many` with `--short 4`, on seeds 1 to 4 or fewer. Other work landed between rows.

| Step | Pairs: median and worst, minutes | p99 ÷ floor | Runs per change |
| --- | --- | --- | --- |
| Waves of 24 places | 20, 34 | 2.01 | 3.79 |
| A short run's pass no longer vetoes the short rule | 21, 34 | 1.75 | 3.96 |
| 12 places, no first looks, and a [wary, thin chain](joint-hunts.md) | 22, 40 | 1.33 | 3.12 |

I had expected the waits to follow the pairs. They did not at first: a hint that passed another test on the suspect's tree counted as a pass of that tree, so most suspects took the full proof.

On seeds 101 to 105, which nothing was tuned on, the p99 is 1.43 times the floor (1.90 at worst), the median 1.32, and a change takes 2.72 runs. The aims of 1.35 and 1.25 are missed.
The worst day had found every break within 30 minutes. One suspect failed 44 tests, so no name recurred, and its controls' flakes [vetoed](nameless-failures.md) the short rule. Its proof took 112 minutes.
