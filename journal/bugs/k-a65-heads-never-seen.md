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

**Gates that an earlier release connected** had no sign that their first list was cut. The row `progress/past` now says that it has been looked into, and a store without that row lists the latest 300 again.
Dates only grow, so that list is cut no earlier than the first one was. The upgrade thus has the cost above, once. Going by the date of the connection would ask less, but a store can be newer than that.
The test is `test_so_does_a_gate_whose_first_list_an_earlier_release_made`.

**What has no fix** is a hidden head whose date lies after the outage. Take two histories:

1. In an outage, a private fork's pull request has a commit as its head, and is forced away from it. The author's clock is fast. Nobody reviews that commit, since a review would name it.
2. That pull request is forced away from some other commit. After the outage, the same commit is made at the time that it gives.

In both, a later pull request brings the commit beneath its head. Git has the same objects, and the forge shows the gate the same events, so no rule can stop the first and pass the second.
Asking in both means asking about every commit beneath a head for ever, and then no review or token could queue a pull request of two commits.
`test_a_lost_head_is_doubted_though_it_is_dated_after_the_outage` is an expected failure.
