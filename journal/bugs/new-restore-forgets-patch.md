# A restore forgot a failed change's patch

**Found by** an independent, model-run tester of the fix that knows a version by its patch. It was a gap in that fix.

**How it showed.** A change failed a neighbour's test after the backup. After the restore, the same patch under a new title landed without that test.

**Cause.** The ending on the origin lacked the patch's checksum.

**Fix.** A failed change's ending keeps it, and a catch-up takes it from there.

**Test.** `test_a_restore_keeps_the_patch_of_a_change_that_failed_since_the_backup` fails without the fix. Both of the tester's cases now hold.

**Cost.** One number in each such ending.
