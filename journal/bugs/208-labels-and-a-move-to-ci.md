# Gates held workers that another gate needed

**Found by** an independent, model-run tester.

**How it showed.** Plain builds ran on the only GPU worker, beside idle ones. And a gate that moved to `[ci]` left its workers busy for ten minutes.

**Cause.** Gates heard of a label only while its gate wanted workers. A gate on a CI dials no cell, so cells took it for one that is between leaders.

**Fix.** Every claim has its gate's labels. A cell that asks about a gate on a CI is told that it is gone.

**Test.** `test_plain_builds_keep_off_the_labelled_workers_of_an_idle_gate` and `test_to_a_cell_a_gate_on_a_ci_is_gone`.

**Cost.** None is known.
