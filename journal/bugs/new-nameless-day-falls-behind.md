# With a job that names no tests, a busy queue fell behind

**Found by** an independent, model-run checker of the tests, who played the suite's nameless day with other seeds.

**How it showed.** The job named no failed test, failed only at its end, and moved tests between shards. On 7 of 12 simulated days the longest wait was over 5.5 runs, and up to 17.8.

**Cause.** A new gate assumed that tests keep to their shards. One break that showed in several shards then looked like several causes, each with an alibi in the shards that had passed.
Blame settled on nobody, not even on a first change that had failed twice. Only a settled culprit teaches that tests move, so that took up to five runs.

**Fix.** A new gate assumes that tests move (`MOVING` in `policy/scouted/tuning.py`). If they don't, blame is only less sharp, and the first culprits correct it.

**Test.** `test_the_queue_keeps_up_with_nameless_failures_that_move_on_any_day` plays five of the days that failed. Just after the fix, ten seeds had longest waits of 4.7 to 5.1 runs.

**Cost.** A new gate sends whole scouts, and not single shards, until it has seen a culprit. [The figures](../cost-of-0.4.0.md) include that, and it was not measured by itself.
