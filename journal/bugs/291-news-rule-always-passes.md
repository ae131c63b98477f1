# A rule such as "add a news file" always passed

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** The real `towncrier check` failed a change by hand. In a job that declared no kind, it took an old entry for a new one, and the change merged. The README's first steps always gave that state.

**Cause.** Such a job's `origin/main` is made so that every file shows as changed.

**Fix.** If the job has read that diff, it must also pass on the true base. See [second-run](../second-run.md).

**Test.** `test_changes_without_the_news_file_that_the_job_demands_fail`, which was an expected failure, and `test_a_job_runs_again_only_if_it_has_read_the_made_base`.

**Cost.** A job that reads its diff and declares no kind runs twice, with a second checkout. Any other such job pays for one inotify watch.
