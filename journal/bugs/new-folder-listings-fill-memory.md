# The cache of folder listings took the leader to a gigabyte

**Found by** an independent, model-run tester of the core, who measured 948 MiB after 180 changes to a folder of 30,000 files.

**Cause.** Parsed listings were cached by count, 1,000 of them, whatever their size.

**Fix.** The caches of parsed listings are gone. Only the trees' bytes are kept, up to 64 MiB.

**Test.** `test_comparing_many_versions_of_a_wide_folder_keeps_no_listing`.

**Cost.** A folder is parsed each time that it is compared. [The entry on long turns](087-work-outlasts-lease.md) has the figures.
