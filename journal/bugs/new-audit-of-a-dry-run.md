# `audit` blamed a dry run for the live gate's landings

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** It reported an unexplained landing for a backup that was only looked at, and for a dry run whose record had been trimmed.

**Cause.** It learnt of a dry run only from the record of that pause. A backup's pause outranks it, and retention deletes it.

**Fix.** The status now has `dry_run`, and `audit` reads that too.

**Test.** `test_a_dry_run_whose_record_does_not_say_so`. The tester's two scripts hold.

**Cost.** One more request. The audit takes the gate's word for this, and lists what it left unchecked.
