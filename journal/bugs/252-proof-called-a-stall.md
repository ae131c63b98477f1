# An ordinary proof was called a stall

**Found by** an independent, model-run tester.

**How it showed.** With four workers, one broken change set `tollgate_stalled` for about three runs, and those behind it lost their expected times.

**Cause.** Only the first change's ending counted as progress.

**Fix.** Once the first change has failed, each result of its builds and of main's counts too. That does not hold in a pause, or once the change has been first for 50 runs.

**Test.** `test_a_proof_whose_results_keep_coming_is_no_stall` and the two after it.

**Cost.** A proof that never ends is reported after 50 runs, and not 3.
