# Two admins shared one pause, and the first to resume ended it for both

**Found by** an independent, model-run tester.

**How it showed.** Both used the one admin token, and gave no reason.

**Cause.** Requests with the same token, reason and times counted as copies of one.

**Fix.** A request for a pause may have a `key`, which the command line and the dashboard make anew each time. It is kept with the pause, on the origin too. The command line leaves it out if an older leader refuses it.

**Test.** `test_pauses_that_differ_only_in_their_keys_end_apart`.

**Cost.** A script that runs `tollgate pause` twice makes two pauses. Requests with no key are shared as before, since nothing tells them from a repeat.
