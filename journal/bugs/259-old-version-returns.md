# A replaced commit returned, since two approvals spelt its branch differently

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A reviewer approved `origin/feature`, and the author approved an amended `feature`. The old commit returned after an overturn, with a file that the amendment had taken out.

**Cause.** Only `refs/` and `heads/` were stripped from a ref. An approval by commit id had no name at all.

**Fix.** All spellings of a branch give one name. Where there is none, the same author and a shared file count as a new version. See [the one way in](../returns-by-construction.md).

**Test.** `test_a_later_approval_replaces_only_the_same_work` in `tests/coordinator/test_returns.py`.

**Cost.** A change that is wrongly taken for replaced needs a retry after a wrong verdict. My first version also gave it the full proof first, which raised a simulated day's p99 from 81 to 109 minutes.
