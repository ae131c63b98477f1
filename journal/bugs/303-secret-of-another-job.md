# A secret that one job named was unguarded in the others

**Found by** an independent, model-run tester.

**How it showed.** One job listed `LICENCE`, and its command named `/srv/ci/token`. Another job's log showed the variable, and in a try that job read the file.

**Cause.** All jobs get the same variables and files, but a worker was told only of the job that it ran.

**Fix.** Each order to start a shard carries the listed names and the commands of all the gate's jobs, voting or not. Under a jobs file, those are main's jobs and the build's own. The mask and a try's sandbox go by all of them.

**Test.** `test_what_one_job_names_as_secret_is_guarded_in_the_others`, in `tests/cluster/test_tries.py`.

**Cost.** Each order grows by the length of those commands.

**What stays.** The names that another gate lists in the server's file count too, but not the files that only its commands name.
