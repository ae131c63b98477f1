# With two cells, a second process took a worker's name

**Found by** an independent, model-run tester of the workers.

**How it showed.** A worker was finishing its shard after SIGTERM, and its successor had started. When the first one's cell restarted, its build was lost.

**Cause.** The successor was refused by one cell and attached to the other. The leader took it for the worker as soon as the first one's link ended.

**Fix.** A process that has never been attached stays with the cell that refused its name, and for a lease after that cell stops answering. The leader also keeps the name of a busy worker whose cell went away until that worker's time to find another is up.

**Tests.** `test_a_second_process_under_a_workers_name_does_not_go_to_another_cell` and `test_a_namesake_waits_while_a_busy_worker_looks_for_another_cell`.

**Cost.** If a busy worker and its cell die together, its restarted process is put to work up to one lease later, 10 s by default.
