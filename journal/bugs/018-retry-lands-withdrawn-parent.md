# A retry of a child landed its withdrawn parent

Found by an independent, model-run tester of the core.

**How it showed.** Two children stood on a withdrawn parent. While one was still queued, and bound to fail, a retry of the other landed the parent's commit.

**Cause.** Any queued change that covered the parent's commit counted as bringing it.

**Fix.** Only a change that may still land counts, and the retried child then depends on that change. A retry also covers no more than the approval that it renews, less what has landed since.

**Test.** `test_a_doomed_sibling_does_not_stand_for_a_withdrawn_parent` and the tests after it in `tests/coordinator/test_what_is_approved.py`.

**Cost.** A retried child now fails if the change that was to bring its parent does.

**Failed attempts.** At first every commit that had ever merged was barred from a retry, even one that was approved anew after a rewind. An independent, model-run tester of the first fix showed that.
