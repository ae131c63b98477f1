# On tmpfs, an edit through mmap stayed in later checkouts

**Found by** an independent, model-run tester of the workers.

**How it showed.** A failed change's test edited a tracked file through a mapping. Later builds ran on the edited file, and a change that needed the edit landed.

**Cause.** Reuse trusts ctime. On tmpfs, a write to a mapped page that was read first changes no time.

**Fix.** A worker tries that very edit on a scratch file, once for each file system. If the times miss it, each checkout there [hashes all the files that it keeps](../file-times.md#on-tmpfs). A list of file systems would have missed an overlay on tmpfs. The first fix wrote every file again, in the wrong belief that hashing would need its own handling of LFS files and line endings.

**Test.** `test_an_edit_through_a_mapping_does_not_reach_the_next_job`.

**Cost.** On tmpfs, a later checkout of 500,000 files takes about twice the processor time of one on ext4. With the first fix it took 14.6 to 16.3 s, against 0.7 to 1.1 s before. On ext4 it is unchanged. See [what a job costs](../job-costs.md).
