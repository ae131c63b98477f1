# With a slow origin, every new leader resigned

**Found by** an independent, model-run tester of the cluster under faults. The figures of the bug are that tester's, and were not measured here.

**How it showed.** The origin took 1.6 s a fetch for all three coordinators alike. After one restart of the leader, 14 leaders resigned in 129 s, and every approval got 503.

**Cause.** A leader that had yet to read main counted as cut off. It then raced a peer, with 2 s for each to fetch. Its own fetch queued behind its takeover's, so it needed two fetch times where the idle peer needed one.

**Fix.** There is no deadline any more. The leader tries until it passes one test of fitness, and makes way only if a peer passes eight in a row meanwhile, over at least 2 s (`coordinator/leadership/connectivity.py`).
[Making way](../making-way.md) has the options.

**Tests.** `test_a_new_leader_takes_over_from_an_origin_that_is_slow_for_all` and `test_a_leader_whose_fetches_take_three_times_as_long_as_a_peers_stays`.

**Cost.** A leader that really is cut off stays for eight of the peer's fetches and seven rests of 0.2 s. By arithmetic, that is about 2 s with a quick origin, as before, and 14 s with the origin above. If its own fetch neither fails nor ends, it stays for 20 s at least.
