# A sandbox failed to start while another gate's folder was being deleted

**Found by** a model-run developer, who ran the tests on too few cores [to find races](../races-in-ci.md).

**How it showed.** Once in 3,043 tests, a worker exited with "can't set the sandbox up: No such file or directory", naming the folder of a store member that another test was deleting.

**Cause.** A sandbox hides the folders of every gate on the machine, and excuses a failed mount if the kernel marks the path as deleted. The kernel refuses mounts a moment before it sets that mark.
A loop of mounts against a loop of deletions met that moment 109 times in one run, always with a count of links of 0, and never in a second run.

**Fix.** A failed mount is also excused if the folder has no links.

**Test.** `test_a_worker_starts_though_a_deleted_folder_is_not_yet_marked_as_such`, which hides the mark.

**Cost.** One `stat` after a failed mount.

**Failed attempts.** A loop of the whole step never met the moment, with or without the fix, so nothing shows the fix at work in the real race.
