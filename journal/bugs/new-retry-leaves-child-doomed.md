# `retry` reported success, and left a queued child to fail

**Found by** an independent, model-run tester of the core. It is a gap in the fix of [bug 233](233-retried-parent-fails-child.md).

**How it showed.** `retry CHILD PARENT` answered with the child's queued change, which was ahead of the new parent and then failed. Naming any other change that was queued already also hid the children.

**Cause.** A retry replaces only children that are older than what it queued. It took the least id in its answer for that, but the answer also holds changes that were queued before.

**Fix.** Only the changes that the request made count. A named change that is queued and bound to fail is not given as retried. It is replaced like any other child, or else named in `skipped`.

**Rejected.** Correcting the id alone would have been worse. The doomed change would have taken the request's key, so the retry would have withdrawn it and then found it again by that key.

**Test.** The last three tests of `tests/coordinator/test_retried_parents.py` fail without the fix. Both of the tester's cases now hold.

**Cost.** None is known.
