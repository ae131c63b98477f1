# After a restore, a late request undid a withdrawal

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A proxy held back a dated approval. After a restore it got 201, and the withdrawn commit landed.

**Cause.** The dates of the last orders began at the backup's index, so every date from the lost records passed for new.

**Fix.** `Restored` counts as an order of every kind. A request could also arrive before that record, and wait for the catch-up. So until the store is known to be current, only a date that was given out in that state passes, which a fraction of a half marks.

**Test.** `test_a_date_from_before_a_restore_is_older_than_every_order`.

**Cost.** One more 428 for a request that meets a leader which has yet to compare its store.
