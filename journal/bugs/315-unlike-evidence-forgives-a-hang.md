# A change that hangs landed, since unlike evidence forgave its hangs

**Found by** an independent, model-run tester, and by a study of simulated days.

**How it showed.** A commit had failed by hanging in its unit tests. Its retry landed on one pass, because the integration tests took longer than the unit tests' limit. On a simulated day, a control's flake in an unrelated test let a change land that hung in 70% of its builds, and the study's p99 rose from 241 to 1,550 minutes.

**Cause.** The tally compared whole builds. A build's length and silence were those of any of its shards, and a failed control forgave four failures unless both sides had named different tests.

**Fix.** Failures are [weighed by job and by kind](../each-jobs-own-record.md). Only a hang of the same job forgives a hang, and only a failure of the same job forgives a failure. Only the shard that was stopped can show that it was merely slow or quiet.

**Test.** `test_another_jobs_silence_forgives_no_hang`, `test_only_the_job_that_hung_can_show_by_its_length_that_it_was_merely_slow`, `test_only_a_like_failure_of_the_same_job_in_a_control_forgives`.

**Cost.** A good change needs more passes after an outage that made its builds hang and its controls fail. A change that hangs only sometimes can still land on a lucky first pass.
