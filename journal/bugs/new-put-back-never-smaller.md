# The push that puts lost merges back timed out for ever

**Found by** an independent, model-run tester.

**How it showed.** A host with a slow hook for each commit failed over to a replica that lacked 20 landings. The same push timed out again and again, and nothing landed.

**Cause.** The fix for bug 212 made only landings smaller.

**Fix.** Main, or the ref that keeps its lost commits, goes forward in steps along main's own line. They are halved after each push that fails (`LostMerges._in_steps`).

**Test.** `test_a_push_of_lost_merges_that_gets_no_answer_is_made_smaller`. All four of its cases fail with the halving taken out.

**Cost.** None, unless a push fails.

**The same mistake with pins.** All lost pins went in one push, with any commits that the host had lost too, and a new leader could not take the branch until that got through. It is now halved likewise (`test_a_push_of_lost_pins_that_gets_no_answer_is_made_smaller`).
