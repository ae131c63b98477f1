# A test that bound its own port again was restarted for ever

**Found by** an independent, model-run tester of the workers.

**How it showed.** The log blamed another job, on a machine with one worker. The change never ended, whatever its timeout.

**Cause.** Any port with lingering connections was taken for a neighbour's, and restarts had no bound.

**Fix.** A lingering port counts only if a job bound it by number in the last two minutes. After its third stop a job gets every address to itself, so nothing stops it. Any runner gets five runs at most, and an hour for each wait.

**Test.** `test_a_job_that_binds_its_own_closed_port_again_gets_the_kernels_answer`, `test_a_job_that_meets_its_neighbours_again_and_again_gets_every_address` and `test_restarts_and_waits_for_a_turn_end`.

**Cost.** None.
