# A damaged blob of the base could mislead a job's diff

**Found by** the project's own notes.

**How it showed.** It was only argued. A test now shows it: an index that leads to another blob hid a change from `git diff`.

**Cause.** The base's trees were hashed before a job, and its blobs only after a failure.

**Fix.** Both sides of each changed file are hashed first, up to 16 MiB each.

**Test.** `test_nor_can_a_damaged_blob_of_the_base`.

**Cost.** Each checkout reads the files that its build changes. This was not timed.

**Left.** Without isolation, a process that clears its environment and outlives both its worker and its reaper can still write into a later checkout. Only a process namespace finds it.
