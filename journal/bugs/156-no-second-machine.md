# A timeout waited for a machine that the pool could not give

**Found by** an independent, model-run tester.

**How it showed.** Beside one labelled machine, or in a pool of one large machine and one small one, a change that hangs never got a verdict.

**Cause.** A timeout had to repeat on another machine, and no build ever put that shard there.

**Fix.** Retries avoid the machine of the last timeout, so six timeouts on one machine show that the pool has no other to offer. The controls are sent to that machine, and if none passes there, the proof takes 12 of each.

**Test.** `test_timeouts_on_one_machine_count_once_retries_have_found_no_other`.

**Cost.** None.
