# At a restore, the late pin of an unanswered approval outranked a later change

**Found by** an independent, model-run tester.

**How it showed.** The link broke during a pin's push, so the approval got 503, and its author approved again. The host finished the old push later. After a restore the old approval was queued. If the new one had been withdrawn, its commit landed. If it was queued, it was lost.

**Cause.** A catch-up dropped such a pin only if a later one had its key or its id.

**Fix.** No commit becomes a new change while a queued change has it. So a later pin or ending of that commit proves that the earlier approval was not queued (`coordinator/restore/stray_pins.py`). An ending names no epoch, and a new leader may give a lower id than the old one's pin has. There the times of the approvals decide only whether an admin must confirm the change, since clocks can be wrong.

**Test.** `tests/coordinator/test_stray_pins.py`.

**Cost.** If a clock went back between two approvals of one commit, a restore can ask for a needless confirmation.
