# `status` showed the backup's main after a restore

**Found by** an independent, model-run tester.

**How it showed.** For a few seconds, or for as long as the origin was down, `main` was older than a change that had read as merged.

**Cause.** `status` is the one read that does not wait for the catch-up, and it gave the store's main as it was.

**Fix.** While the store is known to be behind, `status` gives no main, and no health, failure or likely fix of it. A restore's mark, the leader's folder or the origin tells that. `status` waits until the leader has looked for the mark.

**A first attempt was undone.** It gave no main until the store was known to be current. An independent, model-run tester's `history_check.py` then reported 12 breaches in a run with no restore: the coordinators had restarted during an outage of the origin, and `status` no longer showed landings that it had told of.

**Still open.** A store that is put back by hand, under a leader whose folder is no newer, is the same to that leader as such a restart, until it has read the origin. One must show its main and the other must not.
So this has no fix, unless a restarted gate may say that it does not know its main.

The queue's length and the pauses in `status` are also the backup's until it has caught up, even where it is known to be behind. `test_nor_a_queue_or_a_pause_that_has_ended_since` shows both, as expected failures.
No fix was tried. Left to try: leave them out as main is, without letting a client read that as an empty queue or as no pause.

**Test.** `test_it_never_shows_the_backups_main`, whose case `none` is an expected failure.

**Cost.** `main` is null meanwhile, as it is without a leader.
