# A good change that moved a quiet test to another shard failed as hung

**Found by** an independent, model-run tester of the core. Release 0.5.0 has it too.

**How it showed.** A change added one quick test, so the split moved a slow, quiet test to the other shard. Six builds were stopped as hung, and the change failed, though each control had been silent for longer.

**Cause.** The gate learnt lengths and silences by shard number, and compared a stopped shard only with the control's shard of that number.

**Fix.** A shard gets the widest limits that any shard of its job has learnt. A timeout is excused if a pass was as silent in any shard of that job.
The state does not know which shards make up a job, so a timeout's record lists them. Older records list none, and replay as before.

**Rejected.** Comparing with all jobs needs no new field. But one quiet job would then make every hang in a quick job take four times as long.

**Test.** `test_a_quiet_test_may_move_to_any_shard_of_its_job_but_excuses_no_other_job` and `test_timeouts_blame_nobody_if_main_is_as_silent_in_another_shard_of_the_job`. Both fail without the fix, and the tester's case now holds.

**Cost.** A hang in a job's quickest shard is noticed only as soon as one in its slowest. We did not measure that.
