# An approval's key was posted unescaped by the gate's account

**Found by** an independent, model-run tester.

**How it showed.** A key with `-->` and `closes #1` became part of the gate's comment, and closed that issue.

**Cause.** The comment's hidden marker held the key as it was.

**Fix.** It is percent-encoded. The gate's own keys stay as they were.

**Test.** `test_a_key_stays_inside_its_marker`.

**Cost.** After the upgrade, a recent change whose key has other marks than `/`, `-`, `_`, `.` and `~` may get its last comment once more.
