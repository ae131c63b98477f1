# The queue stopped behind a change that was too large for the workers

**Found by** an independent, model-run tester. [The fix for aborted builds](new-aborted-build-owes-nothing.md) caused it, so no release has it.

**How it showed.** A change added a file in a new folder that did not fit on the workers' disks, and failed as `unbuildable`. Every build of the good changes behind it was then lost for want of room, with no pause.

**Cause.** They owed its paths. A borrowed file with no neighbour to stand in for it shows as deleted, so their base held the very blob, and workers fetch the base.

**Fix.** Beyond 1 MiB for one change, such files are empty in the base (`write_showing`). The diff shows the same paths. A limit for each file would have missed a folder of many small ones.

**Cost.** A job that reads the patch sees no lines of those files.

**Test.** `test_a_base_does_not_hold_the_bulk_of_a_withdrawn_neighbour`.
