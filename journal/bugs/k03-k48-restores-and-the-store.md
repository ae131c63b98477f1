# The known limits of restores and the store

These were in the project's own records, with no script. Each was looked at again.

| what was known | now |
| --- | --- |
| With the refs deleted and the store restored, only merges come back (K3). | No other copy exists, so the loss stays. A withdrawn change can no longer land by it: see [the fix](057-shown-ending-undone.md). |
| etcd before 3.4.38 can corrupt a member that defragments while it takes in a snapshot (K5). | Not provoked. Such a member is now [outvoted on a read](new-one-bad-etcd-disk.md), and copies the others' data. Debian's etcd is 3.4.23, so the least version stays. |
| Two volumes that are rolled back can lose writes (K6). | No three members can outlast that, and the promises assume one bad disk. If the origin is ahead of such a store, the leader takes it for a restore and catches up. The tests show that for an old SQLite file, and it was not run on etcd. |
| A roll-back to 0.1.0 loses failures and withdrawals (K7). | [Fixed](062-roll-back-to-0-1.md). |
| A SQLite process that is frozen in mid-write blocks all writes (K47). | Fixed: its coordinator replaces one that is stopped and has owed a reply for 5 s. A slow one is left alone, or it might never finish. `test_a_sqlite_process_that_is_frozen_is_replaced` shows it. |
| The store stops for some seconds near its quota, and a restarted member needs both others (K47). | These cost time and no answer. The second is what keeps an old disk from voting. Both stay. |
| A guard died with nothing in its log, and an empty member was slow to rejoin with three million rows (K48). | Still unexplained, and no attempt was made to repeat them. Logging that raised on a full disk would fit the first, and has been mended. |

Two leads were mended as well. A stale pin could take the id of an acknowledged approval (`test_a_stale_pin_does_not_take_the_id_of_an_acknowledged_approval`).
And a SQLite file that root restored could not be opened by the gate's account (`test_a_file_that_root_makes_belongs_to_the_owner_of_its_directory`).
