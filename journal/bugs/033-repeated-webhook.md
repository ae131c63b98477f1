# A repeated GitHub webhook let an unreviewed bottom land

Found by an independent, model-run tester of the clients.

**How it showed.** An old webhook came again, and the top was then not seen to be built on the bottom.

**Cause.** The gate took the bottom's head from the webhook's body.

**Fix.** A webhook only names a pull request to read. The types no longer have its head at all.

**Test.** `test_a_repeated_webhook_does_not_move_a_head_back` in `tests/forge/test_stacks.py`.

**Cost.** One query for each push, or for each 20 that come together.
