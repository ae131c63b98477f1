# Editing or deleting a `/cancel` took it back

Found by an independent, model-run tester of the clients. Another found that a change of rights did the same, and revived a refused `/merge`.

**How it showed.** The reviewer added a reason to the `/cancel`. When the check passed, the pull request landed.

**Cause.** Each look judged all past events by their present text and by present rights.

**Fix.** A request that is found void for such a reason is stored as void. `/cancel` may go on with a reason, and a dismissed request for changes still voids what came before it.

**Test.** `test_a_cancel_is_not_taken_back` and `test_a_command_that_was_refused_does_not_come_alive` in `tests/forge/test_requests.py`.

**Cost.** One read of the store for each look. After a dismissed request for changes, someone must ask again.

A `/cancel` that is deleted before the gate has read it is [known only by its webhook](new-cancel-erased-unseen.md).
