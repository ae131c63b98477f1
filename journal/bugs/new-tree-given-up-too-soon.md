# Builds were lost as "its tree could not be made again"

The leader ended every build that waited for a tree as lost, whenever one try at that tree failed. No verdict was wrong, but a lost build is retried ever more slowly, and one cause could lose dozens at once.

The records of two `target` days on separate machines have seven such losses and none. All seven were scouts that had waited over 20 s for their first merge, which fits [a cause that was fixed](new-full-disk-is-never-swept.md). A count of 77 after one failover is in neither record, so its cause is not proven. Reading the code gave two ways to lose many:

- A new leader's merge differs from the recorded one. The core voids such a candidate only while no push is under way, and a busy gate nearly always has one. Until then, each build above it was lost.
- Git fails for a moment when it is asked for a build's base. That read as a missing commit.

Now only a void candidate is given up. Any other is tried again each second, with a warning in the log, and holds up no other build. A probe for a partner can still be lost, which is how its search ends when its commits are gone, and its note says so.

`tests/coordinator/test_dispatch.py` has a test for each way, with the fault put in by hand. The seeded test in `test_merges.py`, which kills leaders and allows no lost build, had met neither.
