# A secret from a file reached the log, and so the pull request

**Found by** an independent, model-run tester.

**How it showed.** A job under `sh -x` passed on a token that it had read from a file, and exported a key of two lines. The token and the second line were in the log, whose end was posted on the pull request.

**Cause.** The worker had never seen those values, and nothing in the output marked them.

**Fix.** No mask can know every secret, so a pull request now gets only the failed tests' names and a link. Webhooks and the endings on the origin carried no output already. Before each job, the worker also reads the files that its variables or its command name, if the variable or the file has a secret's name (`worker/sandbox/secret_files.py`). It masks their lines, and the values of their secret settings. A file that `set -x` shows being read with `cat` is learnt as that line goes by. A relative path is tried in the checkout, and in the last four folders that the trace entered.

**Test.** `test_a_verdict_links_to_the_log_and_quotes_none_of_it` and `test_a_secret_in_a_file_that_the_job_names_is_masked_anywhere`.

**Cost.** An author needs one more click, and the right to view the dashboard.

**Failed attempt.** The first fix read only the worker's variables and the command. The tester's case still showed, since its script works the path out itself.

**What stays.** The gate's own viewers can still see a secret that the job fetches, or reads from a file that nothing names. Release 0.8.0 [narrowed that](n45-n46-secrets-that-nothing-names.md). No mask can mend it wholly: dash prints a value of two lines exactly as it prints an assignment before a command, and that command's output.
The same holds for any fetched secret. A job that prints a token from a server and one that prints a request's id from it give the worker the same variables, files and bytes. Only a log that shows nothing would hide the first.
