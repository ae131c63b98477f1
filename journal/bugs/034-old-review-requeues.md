# A review from before a withdrawal queued the commit again

Found by an independent, model-run tester of the clients, and by an independent, model-run tester who tried public reports.

**How it showed.** A second review came while a check ran again. After an acknowledged withdrawal the check passed, and that review queued the commit. Two required reviews could do the same with no check.

**Cause.** Each request was spent only by being sent as an approval. One that met an obstacle, or was first read later, stayed fresh.

**Fix.** One approval is sent, however many requests stand. Before it tells of an ending, the gate reads the pull request again and stores every request up to then as spent. See [the design](../whose-commit.md).

**Test.** `test_a_review_from_before_an_ending_does_not_undo_it` and `test_two_reviews_make_one_attempt` in `tests/forge/test_requests.py`.

**Cost.** One more reading for each failure or withdrawal. A request within a second of an ending, and before its telling, must be repeated.
