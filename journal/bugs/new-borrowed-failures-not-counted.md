# One lucky pass outweighed two failures with borrowed files

**Found by** an independent, model-run tester, as a lead. A story shows it under all three policies. It was not run on real processes.

**How it showed.** A change owed the files of a withdrawn neighbour. Every chain build that showed them failed, but for the third, and that one landed it.

**Cause.** `tally._counts_against` left out a failure whose diff borrows files, since a job may fail for those files alone.

**Fix.** Such a failure counts like any other (`Thresholds.counts_borrowed`). We had expected to need a planner for the further passes, but the one that makes up an outvoted head's passes already asks for the wider diff.
Counting a failure only against a pass with the same diff would not do: the third try is the first with a wider one.

**Cost.** A good change whose job fails for borrowed files alone must now pass as often as it has failed. These are rounds of builds in the stories, and the builds in them:

| The job wants a file of | `classic` and `wide` | `scouted` |
| --- | --- | --- |
| A recent landing | 3 (3), now 4 (4) | 3 (5), now 4 (6) |
| An old one, so every file must show | 5 (4), now 7 (6) | 5 (6), now 9 (10) |

**Test.** `test_one_lucky_pass_does_not_outweigh_two_failures_with_borrowed_files`.
