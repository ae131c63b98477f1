# A lock in the home kept nobody out

**Found by** the project's own review, as a known issue. An independent, model-run tester then showed it on a running gate.

**How it showed.** Two jobs held `~/.cargo/db.lock` at once, and a broken schema passed on its neighbour's.

**Cause.** The worker guessed what a lock is by its name, size, depth and folder.

**Fix.** It guesses no more. A job that writes or locks anything in its own home runs alone (`sandbox/home_watch.py`). The first write gives each folder above it a new time, so even a lock of an instant shows, at any depth. What the worker writes before the job's command does not count. A job with no such lock can set `locks_in_home = false`.

**Test.** `test_every_lock_in_the_home_is_noticed`.

**Cost.** Jobs that use Go, Gradle or Cargo run one at a time on a machine until that key is set. In the first version they took turns at random, and gave up after two hours, so on a large machine no build would have had all its shards run. They now wait in order, for as long as others end. The leader still gives such a machine a shard for each worker, so waits are long.
