# A worker with many secrets did not learn those that a job traced

**Found by** a rerun of an independent, model-run tester's script.

**How it showed.** The log hid the value in `+ API_TOKEN=***`, but showed it in the next command.

**Cause.** The limit of 500 was meant for what a job's output adds. It also counted every form of every line in the worker's own secret variables and files.

**Fix.** The limit counts only what is learnt from the output.

**Test.** `test_the_workers_own_secrets_leave_room_for_traced_ones`.

**Cost.** Such a worker searches for the traced secrets too.
