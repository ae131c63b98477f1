# One outage failed a good change as `unbuildable`

**Found by** an independent, model-run tester of the core, on real processes. Release 0.5.0 has it too.

**How it showed.** The job tested only what changed. While a cache was down, one package was built locally and overflowed the disk, on main too. A good change to that package failed as `unbuildable`.

**Cause.** The verdict needed only that the machines had passed some other build. The builds of main that were to show this ran the last landings' tests, and never that package.

**Fix.** The verdict also needs a control. It must begin after an abort, select all that the deciding build did, and pass before that one begins. The builds of main that try the machines are now such controls. If they are aborted too, main is red and merging pauses.
Replay does not apply this rule, so it needs no threshold.

A usual control's base holds the suspect's version of each file. Here that may be the very thing that no worker can fetch, and the gate does not know whether the checkout or the job was aborted. So these controls get near copies of main's files, and an empty file for a new one that has no like.
At first they also got stand-ins only from the same package. A second tester showed that a new file at the top, or a folder's first of its type, then still failed.

**Cost.** Not timed. A change that was aborted behind others used to be failed as soon as it was first. It now takes a control and one more build there. If its package or a stand-in's is red on main, merging pauses, as for any broken change.

**What is left.** No control can run what only the change adds, as in [bug 149](149-new-test-meets-outage.md). A team's CI keeps its own rule.

**Test.** `test_nor_does_one_in_which_a_package_destroys_its_run` in `tests/cluster/test_missed_outages.py` failed without the fix, and the tester's case now passes. The test after it guards the near copies.
