# A withdrawal by an old id succeeded while the commit landed under a new one

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** One tab of the dashboard had Withdraw open while another withdrew and retried the change. The first tab then reported success, and the commit merged.

**Cause.** A change that was withdrawn already gave 200, whatever had become of its commit.

**Fix.** It gets 409 with the id to withdraw, if another change may still land that commit. It does not withdraw that one, since a late copy of a withdrawal must not undo a person's later request. It does reach every change that the gate itself has queued in its place.

**Test.** `test_the_withdrawal_of_an_old_id_says_that_its_commit_is_queued_again` in `tests/coordinator/test_returns.py`.

**Cost.** A program may now get 409 when it repeats a withdrawal.
