# One lucky pass outweighs two failures with borrowed files

**Found by** an independent, model-run tester, as a lead. A story shows it under all three policies. It was not run on real processes. **It is open, and no fix has been tried in code.**

**How it showed.** A change owes the files of a withdrawn neighbour. Every chain build that shows them fails, but for the third, and that one lands it.

**Cause.** `tally._counts_against` leaves out a failure whose diff borrows files, since a job may fail for those files alone.

**Left to try.** Count such a failure against a pass whose diff shows the same files. A good change that needs a wider diff would then need two passes, so the planners must ask for the second with that same diff.

**Test.** `test_one_lucky_pass_does_not_outweigh_two_failures_with_borrowed_files`, a strict xfail.
