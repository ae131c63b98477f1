# A dry run's change whose commit was gone stopped the queue

**Found by** an independent, model-run tester of the runbook, and an independent, model-run tester who reproduced the project's own known limits.

**How it showed.** A `revert` from a dry run existed only in one coordinator's mirror. After going live under another leader, nothing landed until someone withdrew it. A
deleted branch and a lost mirror did the same.

**Cause.** A dry run pins nothing, and a queued commit that could not be fetched was left queued.

**Fix.** A new leader withdraws a change whose commit has no pin and is neither in its mirror nor on the origin, and the verdict says so. It pins the rest when it goes
live. The tester's script was adapted to that, and its copy still fails on 0.3.0.

**Test.** `test_a_dry_runs_change_whose_commit_is_gone_ends_and_holds_nobody_up`.

**Cost.** That change must be approved again. Pins of a dry run's own would save it, but a dry run promises to write nothing.

**Still open.** Only the stall is fixed. An acknowledged approval ends as withdrawn, unasked. The adapted script allows that, so it is weaker than the original, which demands a merge and
still fails. `test_a_dry_runs_approval_merges_though_its_branch_was_deleted` is expected to fail. Making a lost `revert` again, or refusing one in a dry run, was not tried.
