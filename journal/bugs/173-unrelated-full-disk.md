# An unrelated disk excused every failure

**Found by** an independent, model-run tester.

**How it showed.** A suite printed "No space left on device", a volume that no job used was 95% full, and a broken change got no verdict.

**Cause.** Any nearly full disk explained those words, without end.

**Fix.** Such a disk excuses two builds of a tree. It excuses 19 if it is quite full, holds the temporary folder or the cache, is named beside the complaint, or had its top folder changed during the job. After that the failure counts, and controls tell whose it is. Blaming only a disk whose free room fell would miss a write that fails at once.

**Test.** `test_a_disk_that_the_job_does_not_use_excuses_only_so_many_failures`.

**Cost.** A disk that really is the cause shows in the end as a sick machine or a red main.
