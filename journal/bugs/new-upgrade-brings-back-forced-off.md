# A top that was queued across the upgrade brought back its forced-off bottom

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** Under 0.3.0 a stack's bottom landed, and a snapshot was taken with its top still queued. After the upgrade the bottom was forced off main, and the top landed it again. That is bug 21, on the release that fixes it.

**Cause.** In format 4 a queued change stops holding a commit once that has merged. An older snapshot still lists it as a holder. A replay without a snapshot is right, so small tests missed it.

**Fix.** Loading an older snapshot reads the merged changes, and releases their commits from every change that was approved before that merge.

**Test.** `test_a_top_that_is_queued_across_the_upgrade_does_not_bring_its_bottom_back`, beside one that lands such a commit again on purpose.

**Cost.** Until the first new snapshot, a leader with a queue reads the changes from 20,000 ids before its oldest on. I did not time that.

**Failed attempts.** None. A snapshot that an unreleased build has already turned into format 4 is not repaired.
