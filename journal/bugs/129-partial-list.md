# A partial list of pull requests was taken as whole

**Found by** an independent, model-run tester who read the code against GitHub's documentation.

**How it showed.** Two lists came back with null entries and `RESOURCE_LIMITS_EXCEEDED`. The gate never learnt of an unapproved bottom, which landed inside its top.

**Cause.** The listing ignored the reply's errors, dropped the nulls, and moved its time on.

**Fix.** A page with a null entry, or with an error that may pass, is asked for again at half the size. If a page of one fails, the listing fails, which is a blind spell.
The other readers were checked for the same fault, and three had it: the repository's labels, a pull request's commits, and its latest events.

**Test.** The first two tests of `tests/forge/github/test_adapter.py`.

**Cost.** Up to five more queries for a page. A pull request that GitHub can never list pauses merging, with GitHub's message.

**Failed attempts.** None. Only raising would have been safe, but a page that is too costly would fail at every try.
