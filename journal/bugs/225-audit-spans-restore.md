# An audit that spanned a restore reported breaches that had not happened

**Found by** an independent, model-run tester.

**How it showed.** It said such things as "epoch 3 began after epoch 8".

**Cause.** The audit reads the record in pages. It joined pages of the lost record to pages of the restored one.

**Fix.** Once it has copied the origin, it reads the last event before each gap again, and the last of all. If one is gone, it exits with 2 and asks to be run again (`audit/evidence.py`).

**Test.** `test_an_audit_that_spans_a_restore_could_not_run`.

**Cost.** One request for each restore on record, and one more.

[A forced push during an audit](new-audit-of-a-fresh-forced-push.md) was a bug of the same kind.
