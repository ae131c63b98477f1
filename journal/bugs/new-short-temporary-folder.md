# A `/tmp` that was short before a job failed a good change

**Found by** an independent, model-run tester of this release.

**How it showed.** `/tmp` had 10 MB left. A new test filled it, SQLite said "database or disk is full", and the change failed.

**Cause.** A repair of [076](076-tight-disk.md) had stopped watching a disk that was nearly full at the start, since the job may not use it. Only the kernel's own words counted then.

**Fix.** Such a disk is watched again. A failure is the machine's if half of what was left went, or if `/tmp` has nothing left. SQLite's words count too. Looser ones, such as `enospc`, did at first: another tester then had a test's name and an unrelated full disk hold the queue.

The tester then left 100 MB of 400 free, and a test that needed 150 failed as unbuildable within ten builds. A job that began with under half of a disk, and under 4 GiB, is now blamed only from its tree's twentieth build on. It can't be never, since a job that writes without end looks the same.

**Test.** `test_a_temporary_folder_that_was_short_before_a_job_fails_no_change` and `test_a_disk_that_others_have_mostly_taken_counts_against_a_job_only_in_the_end`.

**Cost.** A machine whose `/tmp` is full reports no failure until someone frees it. Its stall names the disk.

**A job that fills and frees a disk within 20 ms, and says nothing known,** is not noticed. On a tight disk it runs again alone, and then its failure counts. Excusing every such failure held the queue in [173](173-unrelated-full-disk.md).

**An attempt that was undone.** In commit 14548287, a root worker had the kernel report each `ENOSPC` and `EDQUOT` of a job that ran alone on a tight disk. A change that needed 50 MB of 25 then waited, and merged once there was room. But an independent, model-run tester had a passing test write to `/dev/full` and handle the error. A broken change then lost 25 builds in 7 minutes, and held the queue. The program also missed a job's inner process namespaces, and ran at every system call of the machine, which took `getppid` from 250 to 360 ns.

**Left.** `test_a_silent_want_of_room_fails_no_change` is the expected failure. Left to try: believe the kernel's report only in the first attempts, or have the tracer read each call's result, at [150 µs a call](168-status-0-after-a-signal.md).
