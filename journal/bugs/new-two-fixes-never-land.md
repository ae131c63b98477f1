# A red main that needed two fixes stayed red

**Found by** an independent, model-run tester of the core. No release has it.

**How it showed.** With any job, F1 failed behind an ordinary change, as everything does on a red main. F2 was stacked on it, and both were promoted. Their build passed again and again, and never landed.

**Cause.** F1 owed that change's paths, and [a build shows only what its own change owes](new-carrier-shows-too-little.md). So F2's pass could not carry F1, which could never pass alone.

**Fix.** A build of the search for a fix shows what each change in it owes. It holds only a stack or promoted changes, so debts can't spread along the queue as they once did.
The tester's script under `squash` still hung after that: the search proposed only a tree's first pass, which had shown too little. It now takes any that can land.

**Tests.** `test_so_do_two_of_which_the_first_has_failed_behind_another_change` and `test_and_a_stack_of_them_whose_first_pass_showed_too_little` failed before the fixes, and the tester's script now holds.

**Cost.** If such a build fails, its last change owes those paths too. It was not timed.
