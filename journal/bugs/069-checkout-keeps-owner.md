# A reused checkout kept an earlier job's owner

**Found by** an independent, model-run tester of the workers.

**How it showed.** A root job unpacked an archive over its checkout. Git refused the checkout in every later job, so a selective job selected nothing, and a broken change landed. Another tester found that a default ACL stayed too, and failed a good change.

**Cause.** The sweep restored only a directory's mode. The worker's own git names its repository, which skips git's check of the owner.

**Fix.** The sweep restores the owner and the extended attributes too. And every job first runs its own `git` in its sandbox, as its user. If that can't find the tree and its diff, the build is lost.

**Test.** `test_a_reused_checkout_keeps_no_owner_that_a_job_gave_it`, `test_a_reused_checkout_keeps_no_attribute_of_a_folder` and `test_no_job_starts_where_its_own_git_does_not_work`.

**Cost.** Two runs of git at each job's start. See [what a job costs](../job-costs.md).
