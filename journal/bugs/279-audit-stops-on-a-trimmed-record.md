# The audit called a sound, trimmed record malformed

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** It exited with 2 and a `KeyError`, if the record began between an approval and the builds that failed that change by the short rule.

**Cause.** The check of the short rule assumed that the approval was on record. The test trimmed seven records at a time, and so stepped over that place.

**Fix.** The check allows for that. To look for more of the kind, 75 simulated records were each audited from 25 random starts, with no error and no breach.

**Test.** `test_an_honest_one_passes_wherever_its_record_is_trimmed`, in `tests/audit/test_pending.py`, now also trims at every record.

**Cost.** On such a record, the audit can't check that the change had not returned before.
