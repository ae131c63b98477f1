# A passed build waited for its timeout

**Found by** an independent, model-run tester.

**How it showed.** That happened after a `pending` that overtook its own pass, after the gate had been down for 75 s, and on GitHub after a restart in a busy hour.

**Cause.** The last status counted, whatever it was. The manual's script gave up after a minute. And a new leader read a commit only once it had itself heard every check pass, or had quota to spare.

**Fix.** Each has its own.

- A start that comes after its own run's pass is ignored. If it may be a second run's, the build is lost at once.
- The script retries for two hours, and stops at a refusal.
- Any pass of an adopted build causes a reading. With no quota to spare, each poll still reads the two oldest builds, the one unread for longest, and those said to have passed.
- A build whose statuses can't be read is lost at its timeout, with no blame. It used to wait for ever.

A report that a script has given up on still costs the timeout. Losing an adopted build sooner was rejected, since a restart would then lose slow builds that are sound.

**Test.** `test_a_status_passes_by_one_run_that_has_begun`, `test_a_start_undoes_a_checks_pass_only_if_it_is_another_runs`, `test_a_pass_reaches_a_new_leader_that_has_no_quota_to_spare`, `test_the_manuals_script_outlasts_an_outage_and_stops_at_a_refusal` and `test_a_build_whose_results_can_never_be_read_is_lost_with_no_blame`.

**Cost.** A job holds its runner while the gate is down.
