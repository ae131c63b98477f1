# The squash of a failed fix skipped the tests of a file that the fix had put back

**Found by** an independent, model-run tester of the fix for [dropped files](new-dropped-file-owes-nothing.md). It was a gap in that fix.

**How it showed.** A change broke a package's test. A commit on top took back its edit of that package, failed the same test, and was withdrawn. Its squash had the same tree, and landed without that test.

**Cause.** A failed change leaves no debt for its own commits, since a retry holds them. One of those was the only record of the file.

**Fix.** If an earlier version had failed, only the change's top commit is left out.

**Test.** `test_so_does_the_squash_of_such_a_commit_that_has_failed_too` fails without the fix. The tester's case now holds.

**Cost.** Later versions of such a change also run the tests of its lower commits. That was not timed.
