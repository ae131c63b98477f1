# The masks erased a log that the job had written

**Found by** an independent, model-run tester of the fix for secret files that a job fills later. It was a regression of that fix, and was never released.

**How it showed.** After a traced `AUTH_LOG_FILE=service.log`, a `cat` of that file showed `***` in place of an error.

**Cause.** The variable's name speaks of a secret, so its file was watched.

**Fix.** A variable with the word `LOG` names no such file.

**Test.** `test_a_log_that_the_job_writes_is_not_taken_for_such_a_file` fails without the fix. The tester's case now holds.

**Cost.** None is known.
