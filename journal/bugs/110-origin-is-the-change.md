# A job that asked its remote for the default branch checked nothing

**Found by** an independent, model-run tester.

**How it showed.** A job compared its tree with the branch that `git remote show origin` names. It found no name and no changed file, so a syntax error landed.

**Cause.** The remote was the checkout itself, whose HEAD is the change. A job's own branches and tags showed on that remote too.

**Fix.** The remote is a small bare repository among the packs that the checkout borrows. Its HEAD is the gate's branch, at the build's base. A path inside `.git` would not do: the checkout moves while the job runs, and a relative one fails in a second work tree.

**Test.** The `remote` commands of `tests/worker/test_like_a_clone.py`.

**Cost.** About ten more small files and folders in each checkout.
