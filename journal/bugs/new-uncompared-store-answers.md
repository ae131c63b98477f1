# A leader answered from a store that it had never compared with the origin

**Found by** an independent, model-run tester.

**How it showed.** A machine came back with an old or empty SQLite disk while the origin was out of reach. It called a merged change queued, and gave 404 for another. It also stored a withdrawal of the merged change, and was then refused for good, since each record had its own ending.

**Cause.** A leader that could not reach the origin trusted its store unless something spoke against that.

**Fix.** It now needs a reason to trust it: the store must agree with a fence that this very process has fetched (`Takeover.may_answer`). A standby has one, so a failover during an outage goes on answering. A dry run has no fence, and answers as before.

| Also considered | Against it |
| --- | --- |
| Never answer before the comparison | Every failover during an outage would end all answers. |
| Trust the mirror or `last-seen.json` on the disk | They go back with the store when a machine's disk does. |
| Distrust only SQLite | A gate on etcd may have been replaced while it was down. |
| Still take pauses, which get 503 anyway | Stored in an old copy, one could pass for newer than the origin's orders, which the catch-up would then skip. |

**Tests.** `test_a_store_that_went_back_neither_answers_nor_acts_without_the_origin` and `test_a_standby_that_has_seen_the_fence_answers_without_the_origin`.

**Cost.** If a coordinator that started during an outage of the origin becomes the leader, all requests but `status` get 503 until the origin is back. A withdrawal or a pause is [kept for then](new-orders-refused-in-outage.md).

**Still open.** A gate that keeps running, is cut off from the origin and is replaced meanwhile still answers reads from its store. It confirms no approval, withdrawal or pause. It can't tell that from an outage, so the only fix is to answer no read in any outage.
