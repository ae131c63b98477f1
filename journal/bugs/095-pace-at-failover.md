# A failover exceeded pushes_per_minute

**Found by** the project's own records, and shown by an independent, model-run tester of the cluster under faults.

**How it showed.** With six pushes a minute allowed, two came 2.5 s apart at a failover.

**Cause.** Each process keeps its own pace, and a new leader's began with a free turn.

**Fix.** Every leader but a gate's first takes it that its predecessor has just pushed, and waits one gap. Reading the time of the last push from the fence would save part of the wait, but would rest on two machines' clocks.

**Test.** `test_a_new_leader_keeps_its_distance_from_the_last_ones_push`.

**Cost.** Under a pace, a failover takes one gap longer: 10.3 s at six pushes a minute. Without a pace it costs nothing.

**What is left.** The trial pushes of `tollgate check` and `tollgate up` come from another process, and are not counted.
