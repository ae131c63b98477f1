# The gate broke three of GitHub's limits, or let others spend them

**Found by** an independent, model-run tester who read the code against GitHub's documentation. The figures in the first column are from that outside study.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 67 pushes to an unapproved pull request spent a quota of 80, and landings waited for the next hour. | Every query was vital, and each push cost one. | Once the quota runs ahead of its hour, pushes are left to the next listing, which reads twenty in a query. Looks at single pull requests stop at 85%. |
| 27 calls came over a second after `retry-after`. | It was checked before the wait for a slot, and never for the App's own calls. | It is checked just before each request. |
| A new leader sent 108 s of queries in a minute, where 60 s is allowed. | Only their number was paced. | Every query's time is counted, and looks wait until the total is under 70% of the time that has passed. |

Only looks wait or give way. Pacing all queries alike would put a landing behind a new leader's 64 readers, for about 35 s. Stopping the listings would make a blind spell, after which people have to ask again.

**Test.** The last three tests of `tests/forge/github/test_adapter.py`.

**Cost.** At 0.4 s a query, a new leader needs about three minutes for 300 approved pull requests. Past 85% of the points, new approvals and reports wait. A reader who comments `/merge` thousands of times can still bring that about, but can't stop what is queued.
The renewal of git's token, two calls in half an hour, has a client of its own and does not know of a `retry-after`.

**The outside case** for query time waits for more queries than pull requests, which batched reads no longer make, so it can't tell. A copy that then measures all 400 s shows 108 s a minute at f361fab, and 29 s now.
Only about 200 of its 300 pull requests had a status after five minutes: they come 65 at a time, about 100 s apart.

A model-run reviewer, who did not write the fix, repeated that with a copy that waits 400 s, and demands over 30 queries. In one run each on a loaded machine, it gave 111 s a minute on 0.4.0 and 40 s on 0.6.0. By then 0.6.0 had posted 260 check runs for the 300 pull requests.
