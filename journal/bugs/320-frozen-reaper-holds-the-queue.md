# A frozen reaper held the queue, while its worker counted as live

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A job that takes no time had not started after two minutes.

**Cause.** The worker sent signs of life and expected none back, so it took the silence for a wait for its turn.

**Fix.** The reaper answers each sign of life. After 30 s of silence, or a lease if that is longer, the worker kills it and reports the build as lost. Its next job gets a new reaper, so the worker is rightly still live.

**Test.** `test_a_frozen_reaper_is_replaced_and_its_job_has_no_verdict`, in `tests/worker/test_shell.py`.

**Cost.** Each running job has one more message a second.
