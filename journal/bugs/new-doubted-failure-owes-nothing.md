# A change landed without the test that had failed beside a full disk

**Found by** an independent, model-run tester of [the fix for aborted builds](new-aborted-build-owes-nothing.md). 0.5.0 has it too.

**How it showed.** With a job that tests only what changed, B broke A's new test, and A landed while the build of A+B ran. That job failed while the disk was full. The next build was on the new main, skipped the test, and landed B.

**Cause.** A worker doubts such a failure, and reports an error in its place. The build is then lost, and not aborted, so it bound nothing.

**Fix.** A chain build that is lost to a worker's error binds as a failed one does (`BuildEnded.by_error`). An error of a content server does not, since no job has begun then.
A first try marked only the errors of a machine. Its story passed, but the tester's case still failed: a disturbed shard takes another path through the reconciler.

**What was not chosen.** Binding every lost build would make each preempted machine hold a change to its old base. So a test that takes its machine down, with no report, still binds nothing: that is no failed build.

**Cost.** After an error that was the machine's or a neighbour's fault, the change keeps its older base, and so runs more tests, as after a flake. This was not measured.

**Tests.** `test_so_does_one_whose_worker_puts_the_failure_down_to_its_machine` and `test_a_loss_says_that_it_may_stand_for_a_failure`.

**Still open.** `test_a_change_does_not_skip_a_test_in_which_it_took_its_machine_down` shows such a change landing, as an expected failure.
