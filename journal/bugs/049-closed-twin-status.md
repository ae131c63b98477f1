# A closed pull request wrote over its merged successor's status

Found by an independent, model-run tester of the clients.

**How it showed.** A comment on the old one set the commit's status to withdrawn. The gate then closed a reopened issue again.

**Cause.** Each pull request wrote its own last ending on a commit that they share.

**Fix.** Only the commit's latest change writes an ending there.

**Test.** `test_a_closed_twin_does_not_write_over_its_successors_status` in `tests/forge/test_requests.py`.

**Cost.** One query of the local index for each look.
