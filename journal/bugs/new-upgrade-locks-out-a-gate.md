# The upgrade locked a second gate out of the origin that `up` serves

**Found by** an independent, model-run tester. No release had it.

**How it showed.** After the upgrade, a gate of `[[gates]]` whose `url` named that origin could no longer reach it.

**Cause.** The fix of [197](197-other-accounts.md) gives that origin a password, and `up` wrote it only into `repo.url`. It made the same mistake when the origin moved to another port.

**Fix.** Every gate that names the served origin gets its port and password (`_with_served_origin`).

**Test.** `test_a_gate_that_names_the_served_origin_gets_its_new_password_too`.

**Cost.** None is known.
