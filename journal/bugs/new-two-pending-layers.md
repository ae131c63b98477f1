# A layer that left for its own check forgot its parent

**Found by.** An independent, model-run tester, while 0.8.0 was being made.

**How it showed.** Two layers of a stack each left for a pending check of their own. When the checks passed, the top was declined for good, where 0.7.0 landed it. And if the bottom was cancelled and asked for again, the top landed unasked, as in 0.7.0.

**Cause.** A return followed only the parents that its appeal listed, and only a change that had failed for its parents had any.

**Fix.** Every return follows all the changes that it needs, whatever it left for. It waits while one may yet return, and is declined once one can't. To list them in the appeal would have missed a parent that leaves later than its child.

**Test.** The last two tests in `tests/coordinator/test_returns_after_checks.py`.

**Cost.** Such a layer looks for its parent at growing intervals, so it may return up to a minute after it.
