# Another branch's backup was restored without a word

**Found by** an independent, model-run tester of the runbook. A second one showed the same with an edit of `repo.branch`.

**How it showed.** The release gate's backup was restored into main's gate. After the take-over that `up` advised, the release's change landed on main.

**Cause.** A store did not know its branch.

**Fix.** Its identity now holds the branch. `store restore` refuses a backup of another branch, or of another gate than the one whose changes the store holds, before it
writes. A leader refuses such a store too. For a store from before format 4 it looks for its own name in the other branches' fences. The tester's script was adapted to
that, and its copy still fails on 0.3.0.

**Test.** `test_a_restore_refuses_the_backup_of_another_branch` and `test_a_store_does_not_serve_another_branch`.

**Cost.** A renamed branch needs a new gate. All gates that were upgraded from 0.1.0 share one name, so for those `restore` can't tell two repositories' backups of the
same branch apart. The leader may then still refuse, by the last change that both know.
