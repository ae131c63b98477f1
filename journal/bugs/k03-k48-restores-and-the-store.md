# The known limits of restores and the store

**Found by** the project itself, whose records had them with no script. Each was tried on real processes, on a shared and busy machine, unless its row says otherwise.

| what was known | what trying showed |
| --- | --- |
| With the refs deleted and the store restored, only merges come back (K3). | So it is, since no other copy exists. A withdrawn change [no longer lands by it](057-shown-ending-undone.md). |
| etcd before 3.4.38 can corrupt a member that defragments while it takes in a snapshot (K5). | Not provoked on 3.4.23. A member was put 11,000 entries behind five times, and made to defragment 335 times around its rejoining. It never crashed, and no record was lost. A damaged member is [outvoted on a read](new-one-bad-etcd-disk.md), so the least version stays. |
| Two volumes that are rolled back can lose writes (K6). | The store loses them, as any three members would. The gate lost none: it found the origin ahead, caught up and paused. `test_a_store_whose_volumes_went_back_catches_up_from_the_origin` shows it. Two live machines behind one name [lose a write](new-two-machines-one-member.md). |
| A roll-back to 0.1.0 loses failures and withdrawals (K7). | [Fixed](062-roll-back-to-0-1.md). |
| A SQLite process that is frozen in mid-write blocks all writes (K47). | Fixed: its coordinator replaces one that is stopped and has owed a reply for 5 s. A slow one is left alone, or it might never finish. `test_a_sqlite_process_that_is_frozen_is_replaced` shows it. |
| The store stops for some seconds near its quota (K47). | It does. With data at 80% of 600 MiB, `experiments.store_busy` waited 31 s for one append, and both backups failed and said so. It then went on by itself. A gate with 16 MiB was filled until it stopped: approvals got 503, `status` said what to raise, and after that all 40 acknowledged changes landed. A quota is there to stop writes, so this stays, with the runbook's bound of 60%. |
| A restarted member needs both others (K47). | Not tried again. It costs time and no answer, and is what keeps an old disk from voting. |
| A guard died with nothing in its log (K48). | It did not recur in 30 rounds of `benchmarks.store_torture random` with seed 1, which lost none of 6,609 writes. Logging that raised on a full disk would fit, and has been mended. |
| An empty member had not rejoined 90 s after a restore of three million rows (K48). | It rejoined in 57 s, in one run with 2.5 GiB. But the first try found a bug, below. |
| A failover with no fault at 30,000 workers (K48). | Not tried: that takes many machines. |

## A restore over a large store timed out

`store restore` gave up with "no quorum" while it emptied three million rows, after it had claimed the store. etcd visits every key that a scan spans, and a restore's scans had
only the usual 4 s. They now have a backup's 60 s, and its writes 20 s. The second try took 14 minutes, and ended well.

**Test.** `test_a_restore_gives_its_scans_and_writes_the_time_that_a_large_store_needs`.

**Cost.** A restore takes longer to pass over a frozen member, and to give up on a store that is down.

## Two leads

A stale pin could take the id of an acknowledged approval (`test_a_stale_pin_does_not_take_the_id_of_an_acknowledged_approval`).
And a SQLite file that root restored could not be opened by the gate's account (`test_a_file_that_root_makes_belongs_to_the_owner_of_its_directory`). Both are mended.
