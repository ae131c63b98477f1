# A good child is refused after a wide move or edit of its parent's files

**Found by** an independent, model-run reading of the limit of 200 steps in [the check for undone work](../undone-work.md). It was shown on that check with real git, and not on a running gate.

**How it shows.** Under squash, all of a parent's work is on main or has been written over in place, yet its child must merge main.

| Since the squash, main has | Lands | Refused |
| --- | --- | --- |
| Moved the parent's files | 200 files | 201 |
| Moved them twice | 100 | 101 |
| Written over its line in each file | 66 | 67 |

**Cause.** One change has 200 steps for all its files, and whatever is past that counts as undone. A move takes one step for each file, and a rewriting takes three.

**Left open in 0.4.0.** No fix was built. The limit bounds the time that one change can take from the leader: the test with 67 files runs for about 5 s. A higher limit would only move the edge, and passing what was not traced could land a child without its parent's work. The refusal says what to do.

**Tests.** `test_the_folder_of_a_parents_files_may_be_moved` and `test_a_parents_line_may_be_written_over_in_each_of_its_files` were expected to fail past the limit.

**Since 0.5.0.** [Git now decides](../squash-by-git.md), so there are no steps and no limit. One written-over line of the parent, or one move of a file that it added, now refuses the child, by the rule.
