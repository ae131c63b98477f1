# A withdrawn change landed after the store and the gate's refs went back together

**Found by** an independent, model-run tester.

**How it showed.** With refs from the very time of the backup, a plain `resume` landed it, and an id was given twice. With an old store file, no refs and an empty folder, there was no pause at all.

**Cause.** The gate compared only the store with the origin, and took the lack of any difference for proof that both were current.

**Fix.** Each coordinator notes how far it saw the record get. A store or refs that are behind that note are old. And a leader that has not seen a fence since it started treats a queue with missing pins as restored. Either way ids skip ahead, and nothing lands until the queue is confirmed.

**Test.** `tests/coordinator/test_both_go_back.py`.

**Cost.** If the refs are deleted while the coordinator that next leads is down, an admin must confirm the queue, though nothing was lost.

**A store that is put back by hand** has no mark, so at first only the leader's own folder counted. A leader whose process has seen no other leader now asks its peers too. If one is down, that start takes a second longer. An ordinary failover asks nobody. To distrust the store whenever a peer is silent would stop every gate that restarts with a coordinator down.

**No fix exists** if the store, the refs and the folders of all running coordinators go back to one moment. All that the leader can read is then as it was at that moment.
