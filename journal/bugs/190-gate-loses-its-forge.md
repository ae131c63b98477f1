# A second gate silently had no forge

**Found by** an independent, model-run tester.

**How it showed.** Its `url` reached the same Gitea by another name or port. Every check passed, and the `approver` token then landed a refused pull request on a protected branch.

**Cause.** A gate inherited the forge only if the two addresses began with the same text, and otherwise got none.

**Fix.** Such a file is refused, until the gate has its own forge's table or `no_forge = true`. Comparing host names alone was weighed and dropped: it misses an alias, and takes two servers on one host for one.

**Test.** `test_a_gate_does_not_lose_its_forge_in_silence`.

**Cost.** A file with a forge, and a gate on another host that has none, needs one more line.
