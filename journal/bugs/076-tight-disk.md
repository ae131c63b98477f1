# A tight disk failed good changes

**Found by** an independent, model-run tester of the workers.

**How it showed.** Two machines had room for one job's scratch file at a time. Good changes failed, as broken if the job cleaned up, and as unbuildable if it did not.

**Cause.** The worker looked at the disk once, after the job, and blamed the tree if deleting its checkout freed any room.

**Fix.** The disks are watched while the job runs. A job that fails with under 256 MiB free, or under 4 GiB after printing that a disk is full, runs again alone on the machine, and only that run counts. Large leftovers are deleted as soon as their job ends. Looking only for a full disk was ruled out on paper: a job fills and frees one between two looks.

**Test.** `test_a_job_that_a_neighbour_left_no_room_runs_again_alone` and `test_a_job_that_runs_out_of_room_alone_has_not_failed_its_tests`.

**Cost.** On a tight disk every real failure runs twice, and its machine starts no other job meanwhile. This was not timed.

**What the first fix missed.** An independent, model-run tester of the fix found that a cache on a full disk of its own still failed a good change. A job that complains now has all disks looked at, and a full one loses the build.
At first the words alone caused a run alone. A suite that printed them in a passing test then waited behind a neighbour's hang. On a disk that really is tight, that wait remains.
