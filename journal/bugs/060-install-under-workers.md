# Upgrading as written failed a good change

**Found by** an independent, model-run tester of the runbook.

**How it showed.** Between `pip install` and the restart, workers that had not yet run a job aborted their builds, while their neighbours passed main. A good change
failed as `unbuildable`.

**Cause.** A worker loaded its runner at the first job, and started its reaper from a file.

**Fix.** Workers load the runners as they start, and keep the reaper's code in memory. Old workers can't change, so the runbook now says to stop them first, or to install
into a new environment. The tester's script was adapted to that, and its copy still fails on 0.3.0.

**Test.** `test_a_worker_that_has_yet_to_run_a_job_outlasts_the_install_of_another_release`.

**Cost.** A reaper is compiled at each start, which was not timed. The pytest plugin is still read from the install by each job.
