# A rebased change landed without the test that it had failed

**Found by** an independent, model-run tester.

**How it showed.** With a job that tests only what changed, a change failed a neighbour's test. After a rebase, or a retry that followed 200 other failures, it passed without that test and broke main.

**Cause.** What a failure's diff had shown was kept by commit id, for the last 200 commits.

**Fix.** The archive keeps it for good, under the change's commit, pull request, ref, and author and title (`core/diffs/versions.py`). An approval inherits what any of those names owes, and a landing repays it. A larger table in the state would only have moved the limit. A patch id would miss an amended change.

**Test.** `test_a_later_version_shows_what_failed_until_one_lands`.

**Cost.** One more read of the store for each batch of approvals, and up to four small rows for a failed change. A copy with a new commit, title and ref is not recognised. Nor is a rebased one whose approval a restore brings back.

## What that fix got wrong

Another independent, model-run tester found three ways round it, and one new bug. Their tests follow the one above, in `tests/coordinator/test_diffs.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| New: an unrelated "Fix typo", or anyone's approval of the ref `HEAD`, had to run a package that main failed, and paused the gate. | We took a wrong match for harmless. | A ref or a title counts only with the same author and a shared file. |
| A version that was approved while the old one was still queued landed without the test. | Only ended changes left a debt. | A queued one does too: at the approval, at each of its failures, and when it leaves. |
| So did one that was rebased under a child. | Only the tip's title was looked up. | The titles of the newest 50 commits are. |
| So did one that followed a cut-down version. | That landing repaid everything. | A landing repays only for its own files. |

A failed change now takes up to two rows for each of its files, of which at most 100 are known. An approval takes one more read, and a failed chain build one walk of the queue.

**Still open.** A cut-down version that touches every file of the failed one repays it all (`test_a_cut_down_version_does_not_repay_for_what_it_left_out`). Never repaying would close that, but a branch that is used again would then owe for ever, and could pause the gate as above.
