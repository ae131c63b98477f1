# A restore undid a sign-out

**Found by.** Two independent, model-run testers of 0.7.0.

**How it showed.** A copy of a session got 401 after `tollgate logout`. After a restore into a new store, it was an admin's again. The provider gave no refresh token.

**Cause.** The list of sign-outs is in no backup, and a session with no refresh token needed nothing from the store.

**Fix.** Each session names the store's *era*, a nonce that no backup has. `store restore` replaces it, and so does a leader that takes over or finds its store old. A new store has none.
A copy that is put in place by hand, and lacks nothing that the origin shows, can't be told from a restart. It keeps its era.

**Test.** `tests/coordinator/test_sign_ins_end.py`, and `test_a_restore_ends_every_sign_in`.

**Cost.** Everyone signs in again after the upgrade, and after a restore or a take-over of any gate in the store. That includes the admin who gave the command. The era comes in the read that each request already made.
