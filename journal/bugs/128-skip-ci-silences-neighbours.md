# One change's `[skip ci]` silenced the run for its neighbours

**Found by** an independent, model-run tester of public reports.

**How it showed.** A fix and a typo's correction landed in one push. The correction came last and had the tag, so the host did not deploy the fix.

**Cause.** Hosts read the tag for a whole push. Landings share a push, and carried changes share a commit.

**Fix.** A tag stays in the gate's commits only if every change in the push has one for the same service. Otherwise it becomes `(skip ci)`. Giving such a change a push of its own would keep its text,
but pushes are scarce, one will hold ever more landings, and a carried change has no commit of its own.

**Test.** `tests/git/test_skip_tags.py`.

**Cost.** The brackets in a message change, and a mixed push writes its commits twice. Under `merge` the author's own commits keep their tags, which matters to a service that reads every commit of a push.
