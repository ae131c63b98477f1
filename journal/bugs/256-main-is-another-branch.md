# A gate of another branch spoke of main, and hid a mistyped job

**Found by** an independent, model-run tester.

**How it showed.** A gate of `release/1.x` said that main fails, or was moved. For a mistyped job, its banner named an innocent change, and only the log said "not found".

**Cause.** The word was fixed in the sentences, and the advice for a job that selects tests was given for any job.

**Fix.** Pauses, stalls, notices, what a change waits for and why a build ran all name the branch. Only the gate's own words are rewritten, before anyone else's text joins them. A failure of main that names no test quotes its last line. A pause names a change only if a job selects tests.

**Test.** `test_a_mistyped_job_on_another_branch_names_that_branch_and_the_typo_and_no_change`.

**Cost.** A verdict's stored evidence, some refusals, and the name of a build's kind still say main.
