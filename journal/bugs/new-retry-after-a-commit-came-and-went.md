# `retry` brought back a commit that had landed and been forced off after the change ended

**Found by** an independent, model-run tester of the clients and connectors.

**How it showed.** A change on a commit with a secret was withdrawn. That commit then reached main, inside an earlier sibling or by a direct push, and was forced off. `retry` landed it again.

**Cause.** The [first fix](021-dropped-commits-come-back.md) inferred "has landed since" from the ids of merged changes. An earlier id can land later, and a direct push has no id.

**Fix.** The leader no longer only infers it. When main moves from outside, it writes what main lost to one row of the store, with the next change's id, and a retry of an earlier change may bring none of that.

**Test.** `test_a_retry_does_not_bring_back_what_came_and_went_after_the_change_ended`, under both methods.

**Cost.** A push from outside costs one more walk of the history, and a retry one more look at the origin and at the store, so a retry that is sent again during an outage of the origin now gets 503. None of this was timed.

**What it can't know.** A commit that comes and goes while no leader reads main, or after the backup that is then restored, is not in that row.

**Dropped unbuilt.** Comparing the times of endings would have mended the sibling, but not the direct push.
