# `approve --after` on a queued commit dropped the condition

Found by an independent, model-run tester who worked as a new user.

**How it showed.** The command said "Approved". The named change failed, and this one landed.

**Cause.** A repeat only added its key to the queued change.

**Fix.** A repeat gets 409 unless the change already waits for the one named, or that has merged. Adding the condition would have changed an acknowledged approval, and could name a change behind it.

**Test.** `test_a_condition_that_a_queued_commit_lacks_is_refused` in `tests/coordinator/test_what_is_approved.py`.

**Cost.** To add a condition, the author withdraws and approves again.
