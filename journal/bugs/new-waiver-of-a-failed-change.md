# No command took back the waiver of a failed change

**Found by.** The project's own records listed it as a limit.

**How it showed.** A retry landed it without main's jobs, unless an admin paused, retried and withdrew it (N37).

**Cause.** Only the withdrawal of a queued change ended a waiver.

**Fix.** `withdraw` of the failed change writes `waiver_ended`. The audit now knows that this and a withdrawal end a waiver, but not yet of the other ways.

**Test.** `test_the_withdrawal_of_a_failed_change_ends_its_waiver` in `tests/coordinator/test_jobs_file.py`.

**Cost.** One new record.
