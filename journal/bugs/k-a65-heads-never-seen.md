# A stack landed a refused commit that the gate had never seen as a head

**Found by** a reading of [the design's own record](../blind-spells.md).

**How it showed.** A pull request was refused and closed long before the gate was connected. Another that was built on it was queued with no question.

**Cause.** A new gate reads only the open pull requests and the 300 that changed last, and took the rest for none.

**Fix.** If that list was cut, all the time before it is a blind spell. So the gate names each older commit beneath a head, and a person must ask again.

| Dropped, on paper | Why |
| --- | --- |
| Reading all the rest in the background | A busy repository has hundreds of thousands, and old stacks would land while they are read. |
| Listing `refs/pull/*/head` | It has only each one's last head, and a refusal is often followed by another. |

**Test.** `test_a_new_gate_stops_the_refused_head_of_a_pull_request_that_was_closed_long_ago`.

**Cost.** In a busy repository, most pull requests of several commits that are open at the connection need one `/merge`, and no token can queue them until then.

**What is left.** An earlier release stored no sign that its first list was cut. And a hidden head whose date lies after the outage has no fix: the gate first sees it later, with a later date, as it does every new commit.
Going by first sight alone would ask about all commits for ever. `test_a_lost_head_is_doubted_though_it_is_dated_after_the_outage` is an expected failure.
