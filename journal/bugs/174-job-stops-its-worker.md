# A job that sent its worker SIGTERM was retried without end

**Found by** the project's own review, as a known issue. An independent, model-run tester then showed it on a running gate.

**How it showed.** Without isolation, such a change stayed first, and nothing paused.

**Cause.** A worker's notice excused every loss.

**Fix.** A leaving worker says whether its job could have signalled it, which takes no isolation and no `--job-user`. Such notices excuse two losses of a tree. Later ones count as deaths, which pause the gate and name the change if the pool's rate of loss can't explain them. Counting them as aborts would have failed the change, but also a good one on spot machines.

**Test.** `test_notice_that_the_job_could_have_given_does_not_excuse_it_for_ever`.

**Cost.** On such workers, a long streak of real preemptions of one tree can pause the gate.
