# A space in a failed test's path let an outage fail a good change

**Found by** an independent, model-run tester of the fix for [controls that miss an outage](new-controls-miss-the-outage.md). It was a gap in that fix.

**How it showed.** The failed test was `db/Unit Tests/test_db.sh::test_it`. Its controls did not show that file, passed, and the change failed.

**Cause.** The file's path was taken to end at the first space.

**Fix.** The part before `::` is tried too. What is no file is dropped, as before.

**Test.** `test_a_failed_tests_file_may_have_a_space_in_its_path` fails without the fix. The tester's case now holds.

**Cost.** None.
