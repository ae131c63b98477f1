# A lock in the home kept no other job out

**Found by** an independent, model-run tester of the workers' fixes, for `flock`. The other kinds followed from it.

**How it showed.** Jobs took turns at a machine's database by a lock in the home. Both got it, and a broken change passed on its neighbour's schema.

**Cause.** Each job has [its own copy of the home](../job-home.md), so that the gate never reads what it writes.

**Fix.** A job that takes a lock there gets the whole machine, and starts again if it has had a neighbour. The kernel shows each `flock`. For the rest, the reaper looks at what the job has changed in its home: record locks, and small entries that are named like locks.
A turn at that one lock would not do, since a look comes after the job has gone on. Hidden folders count now too, but for a list of tools, where a missing name costs only time.

A first version compared files' times with the precise clock, and missed a lock that was taken within 4 ms of the start. Having the kernel show each `mkdir`, `open` and `fcntl` was ruled out on paper. A watched call takes 0.3 ms, and a signal can cut it short.

A second tester got three locks past it: `~/android.lock`, which was taken for a tool's folder, one under a `~/.config` that was a link, and any in a home that is rebuilt entry by entry, where old times hid them. Each is noticed now.

A lock of any other name, such as `mkdir ~/busy`, looks like any new folder while it is held. But it is given back, and an installer's record is not. So at a job's end, anything small that it made, kept for two looks and deleted counts too.
The bound on size spares a download and a work folder. The watch also holds the job's mount namespace now: the last look had missed every folder of a home that is built entry by entry.

A third tester left a stale lock in the real home, which each job broke and took again. Only names that the real home lacked had counted. Now all that a job writes does, and so does a token that it deletes and puts back. A fourth found that such a token could have only 128 bytes, and that a `flock` in `~/.ssh` had stopped counting. Both are mended.

**Test.** `test_a_job_that_locks_its_own_copy_of_the_home_needs_the_machine` and `test_a_lock_of_any_name_is_known_by_being_given_back`, with each kind of lock in each kind of home.

**Cost.** Such a job runs alone, and often starts twice. One whose lock has no telling name first runs to its end. Every other job's home is listed 20 times a second, within 5% of one core. An empty job took 39 to 46 ms, against 41 to 45 before, in three alternating runs on an idle machine.

**Left, as a [stated limit](../job-home.md#limits-and-not-bugs).** A lock is not noticed in a listed tool's folder. Nor, but for a `flock`, is one that is deeper than four levels or gone within about 100 ms. One with no telling name is missed if the job fails while it holds it, so that failure counts. Running again every failed job that has left something in its home would empty the machine for each failure. `test_every_lock_in_the_home_is_noticed` is expected to fail.
