# With a job user, only their modes kept the worker's credentials from jobs

**Found by** an independent, model-run tester of the operator's tools. The variable was found while fixing it.

**How it showed.** With `job_user`, a job read the worker's `~/.ssh/id` and `~/.netrc`, which anyone could read. It also inherited a variable from which the worker's credential helper takes a password.

**Cause.** With a job user, the worker did not look for its own credentials at all.

**Fix.** It always looks, hides the files and withholds the variables. The job keeps what is in its own home, the sockets that its account may use, and settings outside the worker's home, such as `/etc/gitconfig`, which its own git reads.

**Test.** `test_a_job_of_another_account_gets_its_own_credentials_and_not_the_workers`.

**Cost.** A few more mounts for each such job. One that used the worker's credentials now fails.
