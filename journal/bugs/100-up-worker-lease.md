# `up` did not apply every edit

**Found by** independent, model-run testers of the runbook and of the operator's tools.

**How it showed.** An edit of `worker_lease_seconds` restarted only the coordinators. An edited `sqlite_file` was put back in silence, and the gate began on an empty store. With `logs` deleted, `up` stopped a node and could not start it.

**Cause.** A cell's digest listed single keys of `[cluster]`. The store's path was written anew by every `up`, and `logs` was made only once.

**Fix.** The digest has all of `[cluster]`, and the contents of the certificates. The folder's own `sqlite_file` is kept, and refused if the store is still in the usual place. An edit of `tokens_dir` is refused.

**Test.** `test_up_gives_the_cells_a_new_lease_though_the_logs_were_deleted` and `test_up_follows_a_store_that_was_moved`.

**Cost.** Cells restart for any edit of `[cluster]`.
