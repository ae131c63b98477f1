# A filter in a team's CI failed good changes as unbuildable

**How it showed.** With a filter or a host's rule that stopped `tollgate-ci/chain/` and spared `tollgate-ci/main/`, each change was lost six times while controls passed, and failed.

**Cause.** A pass of main was taken to show that the CI would run any sound tree. It shows that only for main's branches and main's diff.

**Fix.** [A build that the CI never took up says nothing of its tree](../existing-ci.md#lost-builds-where-the-gate-sees-no-machines). Such losses pause the gate, and name the change.

**Test.** `test_builds_that_never_start_beside_a_healthy_main_pause_and_blame_nobody`.

**Cost.** A change that deletes the CI's definition now holds the queue until it is withdrawn. So does one that hangs on a CI that reports only endings.
