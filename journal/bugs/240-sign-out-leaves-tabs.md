# Signing out left the gate's data in other tabs

**Found by** an independent, model-run tester.

**How it showed.** Other tabs, and the title, kept their data. The session also went on working at another address.

**Cause.** A tab in the background does not poll. A session is stored nowhere, so nothing can end it.

**Fix.** Every tab of that address clears its page and title. The session itself is still not ended: that needs a stored list which every coordinator and gate reads.

**Test.** `test_signing_out_clears_every_tab_and_its_title`, with an expected failure for the session.

**Cost.** None.
