# A damaged blob of the base could mislead a job's diff

**Found by** the project's own notes.

**How it showed.** It was only argued. A test now shows it: an index that leads to another blob hid a change from `git diff`.

**Cause.** The base's trees were hashed before a job, and its blobs only after a failure.

**Fix.** Both sides of each changed file are hashed first, up to 16 MiB each.

**Test.** `test_nor_can_a_damaged_blob_of_the_base`.

**Cost.** Each checkout reads the files that its build changes. This was not timed.

Without isolation, a process that cleared its environment and outlived its reaper could write into a later checkout. Since 0.6.0 each job also inherits a number as its `RLIMIT_LOCKS`, which Linux ignores, and strays are found by that too. `test_so_is_a_process_of_it_that_has_cleared_its_variables` shows it.
