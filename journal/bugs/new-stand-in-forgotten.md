# A failure of a stand-in's test could be forgotten

**Found by** the seeded test of diffs. An independent, model-run tester of the fix found three more ways.

**How it showed.** A build left out a suspect that adds a file, so a neighbour showed in that file's place. The build's own change broke the neighbour's test. The suspect then landed, and later diffs showed the new file and not the neighbour.

**Cause.** The neighbour was chosen anew for each tree, and only while the file was missing.

**Fix.** What a failed build borrowed [stays owed](../what-a-diff-shows.md), even once that change is back. A borrowed new file always brings its neighbour, which is chosen in the change's own fork.

**Failed attempt.** That first took one file. It found none in a folder of folders, took one from a nested package, or chose one that had since been deleted, and the broken change landed.
Now the nearest file at or above the folder counts too, and today's tree gives a neighbour if the fork's is gone.

**Tests.** `test_a_neighbour_that_stood_in_for_a_new_file_stays_in_the_diff_once_that_is_back`, and the two tests of a borrowed new file in `tests/git/test_selection.py`. The seeded test no longer allows any loss.

**Cost.** A pass on top of the suspect is barred if a build without it fails. It was not measured by itself.

**What is left.** A neighbour from today's tree may differ in the next tree. That takes the deletion of the first neighbour, and then another change to that folder.
