# After a restore, `audit` called an earlier forced push a breach

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** Someone forced a landing off main, and `audit` passed. After a take-over, or a restore from before that landing, it exited 1 until the record was trimmed.

**Cause.** It knew of rewinds only from the record. The landing's ending came back from the origin, and the rewind did not.

**Fix.** A recovered landing that main lacks is listed as unchecked. If the gate has seen it on main since, its loss is still a breach, by the check of each main on record.

**Test.** `test_a_landing_that_was_forced_off_main_in_lost_records`. The tester's script holds, with a restore and with a take-over.

**Cost.** The audit can't say who took such a landing off main.
