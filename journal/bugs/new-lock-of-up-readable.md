# Another account could hold the lock of `up`

**Found by** an independent, model-run tester, as a lead.

**How it showed.** `.lock` had the mode 644. `flock` needs only a file that is open for reading, so any account could make `up` and `down` refuse.

**Cause.** It was made under the usual umask, in a folder that is not closed.

**Fix.** It has the mode 600, and an older one is changed to that (`cli/local.py`).

**Test.** `test_no_other_account_can_open_it`.

**Cost.** None.
