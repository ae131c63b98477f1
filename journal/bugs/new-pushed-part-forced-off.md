# A failure's paths were lost when a pushed part was forced off main

**Found by** the simulation, at seed 20196 of the hostile policy in a large pool, at 9d9d2cb8. Release 0.4.0 has it too: the story fails there in the same way.

**How it showed.** A change failed behind a neighbour of two commits. Someone pushed the neighbour's first commit to main, the neighbour was withdrawn, and main was then forced back.
The next build's diff lacked the first commit's paths, so a job that tests only what changed skipped the test that had failed, and the broken change landed. The referee was right, and real git showed the same diff.

**Cause.** A debt holds such a commit as a `reached` span, which means "those of the neighbour's commits that the build's base has". The [fix that added it](new-part-reaches-main.md) took that set to grow only.
The withdrawn neighbour's own span is told from the main that had the commit, so neither showed it after the rewind.

**Fix.** `main_moved` records whether the push was forced. If so, whoever owes a `reached` span also owes what the old main had gained since that span began, as it already owed the landings since its base. So do the changes ahead of it, and a later retry.

| Option | Why not |
| --- | --- |
| Show the neighbour's whole span from the new base | It misses a neighbour that has since landed, which leaves no span of its own. |
| Do the same at every direct push | It needs no new field, but old records would replay to other debts, and every remembered failure would gather a span at each push. |

**Tests.** `test_a_commit_of_a_failed_build_stays_in_the_diff_when_it_is_pushed_and_then_forced_off` is the story, and `test_and_once_that_push_is_forced_off` uses real git.

**Cost.** After a forced push, those changes also run the tests of whatever else main had gained in that time. It was not measured. A forced push that 0.4.0 recorded is not mended.
