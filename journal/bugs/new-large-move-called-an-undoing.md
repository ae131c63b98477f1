# A move of over 1,000 edited files was called an undoing

**Found by** an independent, model-run tester of the clients and connectors.

**How it showed.** Under `squash`, 1,200 files of one name were moved, each with its import changed. The child of a change to one of them got 409.

**Cause.** The search for renames was written twice. The copy in [the check for undone work](../undone-work.md) had git's limit for a diff, 1,000, and not that of a merge, 7,000.

**Fix.** There is one search, with the limit of a merge.

**Test.** `test_a_file_is_followed_through_a_move_of_as_many_as_a_merge_follows`.

**Cost.** Git compares up to 7,000 files with each other where it used to give up. That was not timed.

**Since 0.5.0.** [Git now decides](../squash-by-git.md), with its own search for renames, and the code described here is gone.
