# A retry skipped its failed test once a file had become a folder

**Found by** an independent, model-run tester of the core, with random queues on a running gate.

**How it showed.** B failed behind an edit of `app/conf`. Another change made that a folder. B's retry showed nothing of `app`, landed, and broke main.

**Cause.** A file that the tree lacks shows as deleted, unless a folder has its name or a file has that of a folder above it. Then nothing showed.

**Fix.** What is in its way shows instead: the folder's first file, or that other file.

**Test.** `test_what_has_taken_a_files_place_shows_for_it` failed before the fix, in both directions. The tester's script holds.

**Cost.** One more file in such a diff.
