# An approval from before a withdrawal queued the commit again

Found by an independent, model-run tester of the core.

**How it showed.** Under a pace, a second approval waited for its turn. A withdrawal that was sent later got 200, and the commit then landed as a new change.

**Cause.** Admission looked at the queue only when the request's turn came.

**Fix.** A request remembers the queue as it found it. If its commit has been withdrawn since, it gets 409. If a commit beneath has, it depends on that change, and fails.

**Test.** `test_requests_from_before_a_withdrawal_do_not_queue_its_commit_again` in `tests/coordinator/test_what_is_approved.py`.

**Cost.** A copy of the queue's ids whenever it has changed. Not measured.
