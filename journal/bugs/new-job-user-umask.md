# With a job user and a strict umask, no build ran

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** Under umask 027 every build was lost, or a green main was called red.

**Cause.** That account's git could not read the cache, and its complaint was taken for a fault of the tree.

**Fix.** Such a worker loosens its umask and opens the folders that it has. The complaint is the machine's fault.

**Test.** `test_the_job_user_gets_its_checkout_whatever_the_umask_was`.

**Cost.** Other accounts that can enter the worker's folder can read its cache.
