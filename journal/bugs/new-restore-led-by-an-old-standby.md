# A withdrawn change landed after a restore that an old standby led

**Found by** an independent, model-run tester.

**How it showed.** The store and the refs went back together, and every folder was kept. A standby that had been down since the backup started first. A plain `resume` landed a change that had been withdrawn.

**Cause.** The fix of [217](217-store-and-refs-go-back.md) read only the leader's own note of how far the record had got.

**Fix.** The leader of a restored store asks every other coordinator for its note (`coordinator/restore/peer_sightings.py`). If one gives no answer in 10 seconds, the refs count as old. A standby keeps its note until then.

**Test.** `test_a_leader_that_was_down_since_the_backup_asks_its_peers` and `test_a_silent_peer_costs_a_restore_only_a_confirmation`.

**Cost.** A restore with a coordinator down takes 10 seconds longer, ids of changes skip ahead, and an admin must confirm the queue.

**Still open.** Peers are asked only once the store is known to be restored. An old store that is put in place by hand, with refs and a leader's folder of the same age, is not. Asking at each election would not close that, since the peer that knows may be down, as in any failover.
