# The old version of a child returned, if its parent edits the same file

**Found by.** An independent, model-run tester, while 0.8.0 was being made.

**How it showed.** A child was amended to take a file out, and approved again by id. The one file that both versions edit was also edited by the parent. The old version returned and landed. 0.7.0 did not land it.

**Cause.** A child's paths include its parent's, so the rule subtracted those. That also hid the child's own edits to the parent's files.

**Fix.** The approval compares the commit with its nearest parent, and records the result as `own_paths`. To count the parent's files would have made any two children of one parent replace each other. To compare titles would have been one more guess.

**Test.** In `tests/coordinator/test_returns.py`, `test_an_amended_child_is_known_by_the_files_that_it_edits_itself`.

**Cost.** One more comparison of trees for each approval that is on top of a queued change, made for a whole batch at once, and up to 100 more paths in its record.
