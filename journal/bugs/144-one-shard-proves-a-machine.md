# Full disks failed every good change as unbuildable

**Found by** an independent, model-run tester.

**How it showed.** With two jobs, disks filled so that the larger fitted for no tree. Each change failed as `unbuildable`, and main was never built.

**Cause.** Any passed shard showed that its machine was sound, even the small job of the very build that was aborted there.

**Fix.** Only a whole passed build does, in the core and in the audit. The record does not say which shard was aborted, so that build may have run another shard on the machine. It then passed the large one elsewhere, where the change's retries go too.

**Test.** `test_a_quick_shard_that_passes_does_not_show_that_a_machine_is_sound`.

**Cost.** Such a verdict may wait for one more run.
