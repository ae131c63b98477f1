# The advice to hide `refs/pull` broke Gitea's pull requests

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** After following `check` or the manual, opening a pull request got status 500, and an open one's ref stayed at its old commit.

**Cause.** The advice assumed that a forge writes those refs without a push. Gitea pushes to its own repository, and git refuses a push to a hidden ref.

**Fix.** Neither advises hiding that folder, and both warn of it. This does not depend on a `[gitea]` table, since the host may be a Gitea that the gate is not connected to.

**Test.** `test_it_never_advises_hiding_the_refs_that_gitea_pushes_to`.

**Cost.** A Gitea with 200,000 pull requests has no remedy for approvals of about 2 s.
