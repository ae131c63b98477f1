# Signing out did not end the sign-in

**Found by** an independent, model-run tester.

**How it showed.** Other tabs, and the title, kept their data. The session also went on working at another address.

**Cause.** A tab in the background does not poll. A session was stored nowhere, so nothing could end it.

**Fix.** Every tab of that address clears its page and title. The page and `tollgate logout` send `DELETE /v1/sessions`, which adds the session to a list in the store that all gates share. A restore leaves that list alone.
A request that changes anything reads the list first. A read goes by a look that is at most a second old, or by the last one while the store does not answer, so that `status` still works then.

**Test.** `test_signing_out_clears_every_tab_and_its_title`, `test_signing_out_ends_the_sign_in_at_every_coordinator` and `tests/signin/test_on_a_cluster.py`.

**Cost.** Such a request makes one more read of the store. If the gate can't be reached, the sign-in is only deleted locally, and the page or the command says so. A store that is lost altogether loses the list.
