# With the manual's recipe for `pre-commit`, one outage failed every good change

**Found by** an independent, model-run tester of the core, with the real `pre-commit`. Release 0.5.0 has it too.

**How it showed.** One hook needed a service. While that was down, three good changes of three failed, with no pause.

**Cause.** The recipe chose files by `TOLLGATE_TRUE_BASE`. In the first change's control that diff is empty, so `pre-commit` started, skipped every hook and passed.

**Fix.** The recipe now uses `TOLLGATE_BASE` in builds of the kind `main`, so a control runs the hooks on the suspect's files. The changelog has the step.

**Cost.** With the new recipe, a broken change pauses merging if main's own version of a file in its controls' diff fails the hook. The manual gives a second way for such repositories.

**Still open** for a job that selects by the true base in controls too.

- *Failed attempt:* give controls the made commit as their true base (`experiments/made-true-base.patch`). Four of the eight tests that were run with it fail. In two, a broken change pauses the gate where it had failed: under a lint of changed files, and under a rule that lets no line go. The other two check that the commit is real, which 0.5.0 promises, and which a job needs to fetch that commit's artefacts.
- *Two histories.* In one, the lint's service is down. In the other, the change edits a file that was unclean already. In both, every build whose diff has that file fails, and every other passes. The first must pause, and the second is what the true base exists to fail. So no choice of base serves both, and only the job knows which it risks.
- *Left to try, for a part of it:* give a control the true base of the last landings, whose files have passed the lint. That meets the outage only if they selected the same hook, and a rule about the diff may fail their sum.

**Test.** `test_an_outage_of_a_hook_fails_nobody` in `tests/cluster/test_missed_outages.py` runs the manual's own text. With 0.5.0's recipe it is an expected failure.
