# Two ways for a job to escape the made base

## The problem

The gate can't see which tests a job chooses, so 0.4.0 treated every job as one that selects by its diff. It kept old bases, tracked what each
change owed, and made commits whose diff showed more than the build's changes. A job that runs everything gained nothing from that, and paid for it.

## The declaration

`runs_all_tests = true` says that a job's result depends on the tree alone. If every job says so, the `configured` record says so, and replay keeps
no bases or debts from then on. Every chain build is on main, and its job gets a real commit.
