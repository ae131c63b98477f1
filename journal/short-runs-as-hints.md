# Short runs as hints

## The problem

On `real-many`, 2.4% of changes fail only with a stranger ahead, and each defect fails several tests of a shuffled job. Whole shards took a median of 85 minutes to find such a pair. A job that can run one named test answers in 4 minutes, but no policy asked for that.

## The design

A hunt sends one *wave*: its test at 24 places of the line, and on up to 12 changes alone if it failed on main. The answers are rows of the same evidence as any other build's, so the usual weighing reads them.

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
