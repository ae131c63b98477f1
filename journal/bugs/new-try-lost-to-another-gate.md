# A try was lost because other gates won its workers

**How it showed.** An independent, model-run tester had two gates share eight workers, with no fault. A try ended as `lost`, with "another gate took worker", though it had never started.

**Cause.** Two leaders may offer the same free worker a shard. The loser's build counts as lost, and a side build ends at its third loss.

**Fix.** A side build that loses such a race has given way, as it does to any build of a queue, and waits again.

**Test.** `test_a_side_build_whose_worker_another_gate_has_won_gives_way_and_is_not_lost`.
