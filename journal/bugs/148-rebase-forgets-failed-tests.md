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

## Two more ways round it

| How it showed | Cause | Fix |
| --- | --- | --- |
| A cut-down version touched the same file and landed. The full one then skipped its failed test. | A landing repaid for the whole of each file. | Each edit is a name too: a file's new content, and each line that it gains or loses. Only a landing that makes that edit repays for it. |
| A version under a child skipped the test if the old one first failed after the child's approval. | The titles below a commit were read only at its approval. | They stay with the change. |

**Tests.** `test_a_cut_down_version_does_not_repay_for_what_it_left_out`, `test_an_edit_that_has_not_landed_stays_owed` and `test_a_later_version_shows_what_failed_though_the_old_one_was_queued`.

**What was not chosen.** Never repaying is simpler, and was only argued. A bot that keeps one title, or a person who keeps one branch, would then gather debts for ever. Once a debt's commit is pruned, the diff shows every file, so any red package would pause the gate.

**Cost.** An approval reads up to 50 changed files and 512 KiB (`git/mirror/edit_marks.py`), unless every job runs all tests. For 200 commits of this project, on a busy machine, that took 5 ms on average and 23 ms at most. It stores up to 100 checksums, and a failed change takes up to two more rows for each.

**Still open.** After a version has landed, work on its files counts as new unless it repeats a known edit. So the rest is missed if it is written anew, or if it lies outside the 50 sampled lines and its file differs from the failed one.

`test_the_rest_of_a_cut_down_version_stays_owed_if_it_is_written_anew` shows it, as a strict xfail. The gate sees the same in it as in the case "other work" of `test_an_edit_that_has_not_landed_stays_owed`, so a fix must make that owe too.

## The last attempts

**The same patch is a name.** An author's change is now known under any title and ref if it gains and loses the same lines in the same files (`Traits.patch`). That takes one more row and one more key.
`test_a_failed_change_still_owes_under_a_new_commit_title_and_ref` shows it. An approval that a restore brings back [is now looked up](new-lower-commit-owes-nothing.md#three-ways-round-it).

**Never repaying was built, and lost** (`experiments/never-repaid.patch`). It makes the expected failure pass. But we ran a bot that keeps one title and one file through five rounds, each with a flake and a version that lands.
Its unrelated changes then showed 1, 2, 3, 4 and 5 other packages, against none today, and nothing can ever take one away. Four cases of existing tests fail for the same reason.
By the code, the first of those packages to break on main, or the first pruned commit along with any broken package, would pause the gate at each of that bot's changes. A limit in time or in number would only move the hole.

**Why no rule can close the rest.** Take two histories in which B fails a neighbour's test and is withdrawn, and C is approved. In one, C is B written anew, or the rest of it. In the other, C is unrelated work.
The commits, authors, titles and refs can be the same bytes in both: only the author's intent differs. So C owes B's tests in both or in neither. Without a shared label, "both" means that every change owes every test that ever failed, which is what a job gets by running every test.
With a shared label it means never repaying.

`test_a_failed_change_still_owes_with_a_new_patch_title_and_ref` is the expected failure of the first kind.
