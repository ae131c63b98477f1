# One outage failed a good change under a job that selects by status or by lines

**Found by** an independent, model-run tester of the core.

**How it showed.** The job ran a check if a file was added or deleted, or tested the packages whose lines in a lock file had changed, or skipped a diff of only white space. A service was down.
The narrow control rightly failed. The middle one ran none of the suspect's tests, passed, and the good change failed.

**Cause.** The middle control showed the suspect's files as modified in their last line break only, for the sake of jobs that compare a file with the base's. So it could select less than the narrow one.

**Fix.** It now shows them as the narrow one does, and only adds the last landings. The widest shows a deleted file as added too. Its base has empty versions of the modified files, which serves a job that lets no line go.

**Dropped unbuilt.** The tester proposed that the middle pass should not count once both others have failed. It would then count only beside a pass of the widest, which needs no help.

**Tests.** `test_nor_under_one_that_selects_by_what_was_done_to_a_file` failed before the fix, and the tester's three scripts now hold. Two tests of such twins now reach them as borrowed files, with the same assertions.

**Cost.** A job that compares a file with the base's now needs the widest control for a verdict. If that fails too, for a red package or since the job can't read an empty file, the gate pauses over a change that it used to fail.
The narrow control fails and the twin passes, exactly as in the outage above. Since 0.5.0 such a job can compare with [the true base](../jobs-that-run-everything.md), as that case of `test_a_broken_change_fails_under_a_job_that_lets_no_line_go` does.
