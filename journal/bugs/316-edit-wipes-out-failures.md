# An unrelated edit of the server's file wiped out a tree's failures, or voided every build

**Found by** an independent, model-run tester.

**How it showed.** A tree that had failed three times landed on one pass, after a job that does not vote had been added. Adding a second gate voided the first one's builds, and ended its appeals.

**Cause.** A failure counted only under the digest of all jobs. And that digest left out a default of `[job_limits]` only if it was the very default object, which it no longer is once the configuration has been pickled for one of several gates.

**Fix.** A tree's failures count under any jobs, unless an admin has waived those that failed. `[job_limits]` is pickled as JSON, as `Job` already was. The defaults of `[checkout]` are booleans and an empty tuple, which a pickle does not copy.

**Test.** `test_no_edit_of_the_servers_jobs_wipes_out_a_trees_failures`, `test_the_digest_of_the_jobs_is_the_same_in_another_process`.

**Cost.** After an operator has mended a job, the trees that it had failed still need their passes, unless main failed too. A gate that is one of several and has a jobs file gets another digest at the upgrade, which voids its builds once.
