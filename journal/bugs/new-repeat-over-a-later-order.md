# A command carried its order out twice, over another admin's later order

**Found by.** An independent, model-run tester of the work on 0.8.0.

**How it showed.** A proxy answered 504 to a `quarantine add` that had been carried out, and a second admin removed the entry. The command's repeat quarantined the test again, and a change that broke it landed. `undrain` ended a later drain in the same way.

**Cause.** The client took the new date of every 428. So did the dashboard, which repeats nothing itself, but gets the 428 of a copy that a proxy has sent twice.

**Fix.** A repeat also gives its first date, in `Tollgate-First-Seen`. Just before it acts, the leader reads the record since then, and answers 409 if the last order on that test or machine is contrary. A promotion is refused if it was carried out and another has followed. A take-over that was carried out only reports. Other requests have a key or an id.

| Option | Why not |
| --- | --- |
| Give up at a 428 that follows a lost answer | A failover outdates every date, and so does the order's own first copy while the origin is down. No command would outlast either. |
| The leader remembers an id for each request | The next leader does not know them. |
| A key in each record and in the fence | It changes two formats, for what the record already tells. |
| Judge by the date that was refused, with no new header | Each new date forgets what came before it, such as the request's own promotion. |

**Test.** `tests/cluster/test_repeats.py`, `test_a_promotion_that_a_proxy_sends_twice_passes_no_later_one` and `test_the_repeat_of_a_take_over_does_not_take_the_branch_a_second_time`.

**Cost.** A first copy reads nothing. A repeat reads the records since its first date, and only if some admin has given an order since. To keep those few, a 428 now gives the latest date, and not that of the last order. That read was not timed.
A drain or a quarantine that never arrived is refused too, if a contrary order came while the command waited. A restore between two copies may lose both orders, and the repeat is then carried out.

**A regression.** The whole suite found that a client which is used again got 409 for undoing its own last order: it had sent that order's date as its first. A date that an earlier request left, and that the gate refuses, no longer counts as a first copy's. `test_one_client_may_undo_its_own_orders_in_turn` shows it.
