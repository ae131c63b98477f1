# A push to a stack's bottom released its top

Found by an independent, model-run tester of the clients, and by an independent, model-run tester who tried public reports. A third found that a close or a retarget did the same, and that a top on a middle commit was never held.

**How it showed.** The top waited for a bottom with a request for changes. The author pushed a correction to the bottom, and the top landed at once, with the refused commit.

**Cause.** A bottom was known only by its present head, and only while it was open for main.

**Fix.** The gate stores which pull requests have held which commit, and checks every commit that a pull request would bring in, when it is queued and again before the push. See [the design](../whose-commit.md).

**Test.** `test_the_top_waits_whatever_becomes_of_the_bottom` and its neighbours in `tests/forge/test_stacks.py`, and `tests/forge/test_random_stacks.py`.

**Cost.** One listing for each approval and each landing, one reading for each push, and a small row for each commit. Work that takes over an abandoned pull request needs a rebase.
