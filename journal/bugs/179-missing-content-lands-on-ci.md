# On a team's own CI, a change landed without its LFS content

**Found by** an independent, model-run tester.

**How it showed.** An author pushed an LFS pointer without its file. The CI fetched no LFS files, the change landed, and `git clone` of main failed.

**Cause.** Only a worker told the leader what a tree adds.

**Fix.** With `[ci]`, the leader lists a tree's new LFS objects and submodule commits itself, at any depth (`packs/publish/tree_needs.py`). It asks their servers before each chain build and before the landing. The rules that tell a change's fault from an outage are those of the pool.

These are the checks that workers make, and what stands for each on a CI.

| A worker checks | On a CI |
| --- | --- |
| LFS objects, submodule commits, their settings and their depth | The leader does. |
| That git can write each path | The approval already did. |
| That an LFS object has the hash of its pointer | The leader downloads each new object once, and keeps only an empty file as its receipt. At first it only asked whether the server had it, and a damaged object or a wrong size landed. |
| That the checkout is the tree | The CI is trusted, as the manual says. |

**Test.** `tests/ci/test_content.py`.

**Cost.** Three git processes for each chain build and landing. An edit of `.gitattributes`, `.lfsconfig` or `.gitmodules` makes the leader read every small file of both trees. Each coordinator that leads downloads the LFS objects that queued changes add, which is all of them if `.lfsconfig` names a new server. None of this was measured.

**What the check of hashes broke.** An independent, model-run tester showed that one change's slow download held a passed change ahead of it, since each server's downloads shared a lock. Now only those who lack the same object wait for each other.
The test is `test_a_slow_download_holds_no_change_ahead_of_it`.
