# `logout` left a session under another address

**Found by** an independent, model-run tester.

**How it showed.** After sign-ins at two addresses of one gate, one went on working.

**Cause.** Only files with the same token were deleted.

**Fix.** A session's file lists the gate's addresses, and `logout` deletes each file that shares one.

**Test.** `tests/cli/test_sessions.py`.

**Cost.** An earlier release's command can't use a sign-in that this one saved.
