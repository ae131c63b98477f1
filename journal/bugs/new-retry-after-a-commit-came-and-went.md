# `retry` brought back a commit that had landed and been forced off after the change ended

**Found by** an independent, model-run tester of the clients and connectors.

**How it showed.** A change on a commit with a secret was withdrawn. That commit then reached main, inside an earlier sibling or by a direct push, and was forced off. `retry` landed it again.

**Cause.** The [first fix](021-dropped-commits-come-back.md) inferred "has landed since" from the ids of merged changes. An earlier id can land later, and a direct push has no id.

**Fix.** The leader no longer only infers it. When main moves from outside, it records the oldest commits that main lost, with the next change's id, and a retry of an earlier change may bring none of them.
Whatever holds a later one holds those too. The fence carries the list with the admin's standing orders.

**A failed attempt.** The list was first a row of the store. An independent, model-run tester of that fix brought the secret back after a take-over, which has no store, and on a leader whose mirror lacked the old tip, which it did not fetch.

**Test.** `test_a_retry_does_not_bring_back_what_came_and_went_after_the_change_ended`, under both methods, and the restore that follows it.

**Cost.** A push from outside costs one more walk of the history, a forced one a push of the fence and up to 14 kB in each later fence, and a retry one more look at the origin, so a retry that is sent again during an outage of the origin now gets 503. None of this was timed.

**What it can't know.** A commit that comes and goes while no leader reads main is not on that list.

**After a restore.** The second of those testers then found [a way round this list](new-forced-off-while-down.md).

**Dropped unbuilt.** Comparing the times of endings would have mended the sibling, but not the direct push.

**Two more, from a second such tester.** The list had a margin of 20 commits, in case someone put the oldest back. Putting back more than that let the secret through. The list now has the old tip instead, from which a retry finds all that main still lacks
(`test_nor_does_it_once_the_older_of_those_commits_are_back`). That costs a retry two walks for each forced push on the list. And the leader fetched every commit that a lost squash named, so a rewrite over 5,000 purged ones stopped the gate for 71 s. It now fetches only the old tip.
