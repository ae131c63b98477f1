# A reader that had died made commits count as missing

**Found by** an independent, model-run tester.

**How it showed.** For two seconds the leader could not start `git cat-file`. A good change then failed, since its `after` had supposedly been taken off main.

**Cause.** `Objects.kind` gave the same answer for an object that is missing and for a git that did not answer.

**Fix.** It asks a new process once more, and then raises, so that the caller tries again later.

**Test.** `test_a_reader_that_dies_does_not_make_a_commit_count_as_missing`.

**Cost.** None.
