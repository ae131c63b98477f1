# A root worker left folders in the job account's home that jobs could not write in

**Found by** an independent, model-run tester of the fixes.

**How it showed.** `up` ran as root with `job_user`, and with `HOME` left at the job account's home, as `sudo -E` does. Jobs could not write in `~/.cache`.

**Cause.** The worker makes the folders in which git and ssh look for credentials, so that it can hide them, and each role keeps a list under `~/.local/state`. Their missing parents are made as root too.

**Fix, for the cache of a worker that is started by itself.** The worker first makes `~/.cache` as the job's account. The folder of git's credential cache in it is now hidden from jobs, which also keeps them from renaming its parents. A `~/.cache` that already belongs to root stays so.

**A failed attempt.** With the first half alone, a job renamed `~/.cache/git` for good and made its own `git/credential`, where the gate's git looks for the socket that takes its passwords. That was already possible wherever the account had a `~/.cache` before the worker started.

**Tests.** `test_a_job_can_write_its_folders_though_the_worker_has_the_same_home[.cache]` and `test_it_cannot_replace_the_folder_of_the_workers_cached_passwords_there`. Both failed before the fix.

**Cost.** With such a `HOME`, jobs can't use git's credential cache at its default place.

**Open in 0.4.0.** The first test was expected to fail for `~/.config`, `~/.local` and `~/.ssh`. Two fixes were considered and not built, since neither is plainly safe. Root's git reads settings from `~/.config`, so giving that to the account would let jobs plant some wherever `show_to_jobs` lists it.
Switching to root's own home would change the credentials that a running gate uses, and lose its list of the stopped gates to hide.

An independent, model-run tester of this fix showed that it misses the reported case. `up` checks the isolation before any worker starts, without the job's account, and so still makes `~/.cache` as root.
`test_and_its_cache_after_the_check_that_up_makes` was expected to fail. I had no time to try that check as the job's account.

The same tester cleared `~/.cache` under a running worker, and the next job made the folder of root's credential cache its own. The names are now reserved before each job, for a few calls of `mkdir`
(`test_the_folder_of_the_workers_cached_passwords_is_reserved_again_once_it_is_cleared`). A job that is running at the moment of the clearing can still make that folder.

**Closed in 0.5.0.** A worker, and `up`, now refuse to start if `HOME` or an XDG folder lies in the home of the jobs' account, and say what to do. Refusing only while a folder is missing would have kept both special cases above, and root's git would still
read that account's settings. `test_a_gate_refuses_to_start_in_the_home_of_the_jobs_account` replaces the tests that were expected to fail.

That fix also deleted the guard on the folder of git's credential cache, with its test. But a shared home that belongs to root is not refused. An independent, model-run tester put the test back for that case,
and the job replaced the folder. The guard is back (`test_a_job_cannot_replace_that_folder_in_a_shared_home_that_is_not_refused`).
