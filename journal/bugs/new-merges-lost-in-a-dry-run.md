# Merges that the host lost during a dry run passed for a forced push

**Found by** an independent, model-run tester of the operator's tools. Release 0.5.0 has it too.

**How it showed.** A gate that had been live was in a dry run when its host went back by two landings. Once it was live again, new changes landed on top, with no pause, and the audit passed.

**Cause.** A live gate tells a host's loss from a forced push when it takes the fence. A dry run takes none, and recorded the new main at once.

**Fix.** A dry run that finds merges gone, along with their endings on the origin, records a loss by the host and pauses. The pause names the commit to merge.

**Rejected.** Putting the commits back, since a dry run must not write to the origin.

**Test.** `test_merges_that_the_host_loses_during_a_dry_run_pause_the_gate` fails without the fix. The tester's case now holds.

**Cost.** An admin must merge the lost commits, which a live gate would have pushed again.
