# A failed change could not be retried while its doomed child was queued

Found by an independent, model-run tester of the core.

**How it showed.** `retry` said that the commit was inside a queued change, which could only fail.

**Cause.** Every holder of a commit counted, even one whose parent had ended.

**Fix.** A holder that can only fail no longer refuses an approval of a commit inside it.

**Test.** `test_a_doomed_child_does_not_block_its_parents_retry` in `tests/coordinator/test_what_is_approved.py`.

**Cost.** None.
