# A version that leaves a file out skips that file's failed test

**Found by** an independent, model-run tester. 0.5.0 has it too. **It is open, and no fix has been tried in code.**

**How it showed.** One commit edited `lib` and `app`, and failed app's test. Amended to edit only `lib`, with the same author and title, it landed without that test.

**Cause.** `apply_debts.failed_with` leaves out the change's own files, since a retry holds them. A later version may not.

**Left to try.** Owe `Span(main, commit)` too. That span is borrowed, so as it stands every amended change would take the slower verdict for borrowed files, and its failures would not be counted against its passes. Once the old commit is pruned, its diff would show every file. So owe it only if the later version lacks one of the old one's paths, which the archive's rows must then keep.

**Test.** `test_a_version_that_leaves_a_file_out_still_shows_it`, a strict xfail.
