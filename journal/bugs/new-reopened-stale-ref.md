# On Gitea a reopened bottom did not hold what was pushed while it was closed

Found by an independent, model-run tester of the forges.

**How it showed.** A bottom was closed, pushed to, and reopened through the API. A top then landed one of its new middle commits, though the bottom had a request for changes. When such a pull request landed itself, it was told that a later push had not.

**Cause.** Gitea 1.25 leaves `refs/pull/N/head` at the old head until the next push. Its list of commits comes from that ref, and so does the gate's head for one that is merged.

**Fix.** If the list of a reopened pull request lacks its head, the gate lists the commits between the target and the head. A head that was recorded before a close, which came before the approval, is not said to be left out.

**Test.** The last tests of `tests/forge/test_gitea_ways.py`.

**Cost.** Two more calls for each reading, in that case only.

**In a fork**, the new commits are not in the repository, and the gate may be unable to read them. Since 0.5.0 the time since the close is then a [blind spell](../blind-spells.md), once for each head.
