# A failed change read as queued after a lost reply, and `retry` left out a large parent

**Found by** an independent, model-run tester.

**How it showed.** After a shared push whose reply was lost, a failure stayed hidden behind later merges until the next push. Separately, a retry queued a small child before its parent of 6,000 files, which was then refused as inside it.

**Cause.** Only the path with a reply noted that the push had taken its endings along. A large change is checked outside its batch, and its child did not wait for that.

**Fix.** If the fence names the landing, its endings count as saved in the same step. An approval that holds a commit which is being checked waits for that check, and then follows it.

**Test.** `test_its_failures_need_no_other_push_after_a_lost_reply` and `test_a_small_child_does_not_overtake_its_large_parent`.

**Cost.** None.
