# A linked cache broke git in every job

**Found by** an independent, model-run tester of the workers.

**How it showed.** With `cache` as a link to another disk, `git diff` printed nothing in jobs, and a broken change landed.

**Cause.** The checkout's alternates named the link, and the sandbox showed only its target.

**Fix.** The cache's path is resolved. The check of [069](069-checkout-keeps-owner.md) turns any other such fault into a lost build.

**Test.** `test_a_job_gets_its_diff_when_the_cache_is_a_link_to_another_disk`.

**Cost.** None.
