# An old store passed for current after a restart in an outage

**Found by** reading the code, and shown on real processes by an independent, model-run tester. Release 0.5.0 has it too.

**How it showed.** An older SQLite file was put back by hand while the origin was down, and its coordinator restarted once. There was no catch-up. An acknowledged approval was lost, a withdrawn change landed, and main moved in a pause.

**Cause.** Each term takes an epoch and writes some records before it compares the store with the origin. The next term took those for the store's own progress.

**Fix.** A row keeps where the record stood before the first term that made no comparison, and whose pins nobody has adopted (`coordinator/restore/unfinished.py`). The fence, the pins and the coordinators' folders are compared with that. Meanwhile a standby keeps its old sighting.

**Tests.** `test_restarts_in_an_outage_lose_no_approval_that_only_a_pin_tells_of`, and the two after it.

**Cost.** Each term begins with one more read and three more small writes. This was not timed.
