# `retry` lands a secret that came and went while no leader ran

**Found by** an independent, model-run tester.

**How it showed.** A change on a commit with a secret was withdrawn. With the coordinator down, that commit was pushed to main and forced off. A retry landed it.

**Cause.** The gate learns of a forced push by comparing two readings of main, and here they are equal.

**Fix.** None. Git serves no log of a ref, so the origin and the store are the same as if nobody had pushed. That is also so between two polls of a running leader. Any rule that refuses this retry therefore refuses the same retry after a plain restart. A forge's log of pushes could tell the two apart on that forge, which was not tried.

**Test.** `test_nor_what_came_and_went_while_no_leader_ran` is expected to fail.

**Cost.** None.
