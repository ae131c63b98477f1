# A test that dropped root could not reach its checkout

**Found by** an independent, model-run tester.

**How it showed.** Under a gate that ran as root, a good change added a test that ran a script as `nobody`. It failed with "Permission denied".

**Cause.** The folder around a checkout has mode 0700, to keep the machine's other accounts out.

**Fix.** At its first switch of account, the job [starts again with an open view](../other-accounts.md) that only its sandbox has.

**Test.** `test_other_accounts_reach_a_checkout_only_from_inside_its_job`.

**Cost.** Such a job starts twice, and can't rename files between its checkout and `/tmp`.
