# One lucky pass outweighed two failures with borrowed files

**Found by** an independent, model-run tester, as a lead. A story shows it under all three policies. It was not run on real processes.

**How it showed.** A change owed the files of a withdrawn neighbour. Every chain build that showed them failed, but for the third, and that one landed it.

**Cause.** `tally._counts_against` left out a failure whose diff borrows files, since a job may fail for those files alone.

**Fix.** Such a failure counts like any other, unless good trees have failed the same way (`Thresholds.counts_borrowed`). We had expected to need a planner for the further passes, but the one that makes up an outvoted head's passes already asks for the wider diff.
Counting a failure only against a pass with the same diff would not do: the third try is the first with a wider one.

**What failed.** Counting every such failure passed all stories, and failed four tests of the policy. Under a landed test that fails half the time, the slowest 1% waited 30 runs where 6 are allowed, at 23 runs for each change. Two of those tests never ended within five minutes.
Counting them only once the change has passed by itself failed too, on the one such test that we let finish. Our guess at the cause, which we did not check, is that a pass counts only if it shows all that the change owes, and the builds on top of it do not.

**Cost.** A good change whose job fails for borrowed files alone must now pass as often as it has failed. These are rounds of builds in the stories, and the builds in them:

| The job wants a file of | `classic` and `wide` | `scouted` |
| --- | --- | --- |
| A recent landing | 3 (3), now 4 (4) | 3 (5), now 4 (6) |
| An old one, so every file must show | 5 (4), now 7 (6) | 5 (6), now 9 (10) |

**Test.** `test_one_lucky_pass_does_not_outweigh_two_failures_with_borrowed_files`.

**Still open.** Failures of a test that has flaked are not counted, nor nameless ones after a recent nameless flake. `test_nor_does_it_if_good_trees_have_failed_alike` is the expected failure.
**Left to try** is to count them, and to let each pass cancel a failure whose diff it covers, though it could not land the change.
