# `down` failed on a busy machine

**Found by** running a test that had failed once 500 times, 24 at once on three cores. Release 0.3.0 has it too.

**How it showed.** `tollgate down` ended with `No such file or directory: '/proc/20002/stat'`, and left nodes running. In a namespace whose process ids were reused at once, one `down` in six did so.

**Cause.** When psutil can't open a process's file, it looks whether the process exists. If its id has gone to another meanwhile, psutil raises `FileNotFoundError` and not its own error. `down` reads every process of the machine, so any of them could do this.

**Fix.** Both errors mean that the process has ended (`GONE` in `local/processes.py`). The benchmark's faults and meter, the killing of a job's strays and the SQLite store's watchdog had the same mistake, and so had the tests' helpers.

**Test.** `test_terminate_passes_over_an_id_that_changes_hands`. In that namespace, 18 of 18 `down`s then worked.

**Cost.** None.
