# The masks erased a log that the job had written

**Found by** an independent, model-run tester of the fix for secret files that a job fills later. It was a regression of that fix, and was never released.

**How it showed.** After a traced `AUTH_LOG_FILE=service.log`, a `cat` of that file showed `***` in place of an error.

**Cause.** The variable's name speaks of a secret, so its file was watched.

**Fix.** A variable that ends in `_LOG`, `_LOG_FILE` or `_LOG_PATH` names no such file.

**Failed attempt.** We first spared every variable with the word `LOG`. Another tester showed that the secret of `LOG_TOKEN_FILE` then leaked. `test_but_the_key_of_a_service_for_logs_is` shows that.

**Test.** `test_a_log_that_the_job_writes_is_not_taken_for_such_a_file` fails without the fix. The tester's case now holds.

**Cost.** None is known.
