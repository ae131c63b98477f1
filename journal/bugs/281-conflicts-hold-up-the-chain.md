# Conflicts in one lock file held up the whole chain

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** Behind 400 such conflicts, a good change waited 222 s by the tester's measure, against 63 s if each was in a file of its own.

**Cause.** The chain's one lane waited up to 2 s for each search for a rival, which only explains the verdict.

**Fix.** Merges wait for searches for 10 s in a row, and then for a fiftieth of the time. Any other conflict is recorded at once, and `merging/rivals.py` explains it after its verdict.

The first try ran the same search in the background. The good change still waited over 150 s, since that search used a third of the leader's processor time, and the chain's processes of git. The late search now halves the landings that touched the file, and rests for as long as it works. The change then waited 47 s, and 66 s in the control under heavier load.

**Test.** `test_once_the_allowance_is_spent_no_merge_waits_for_the_search`, in `tests/coordinator/test_conflicts.py`.

**Cost.** In such a storm, a verdict names its rival a little later, and names only the first. It names none if the leader changes meanwhile, or if the rival renamed the file.
