# The quarantine's recipes for Bazel and Gradle failed ordinary jobs

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A job whose filters left out a quarantined target failed every build, and main was called red. Under Gradle, a quarantined test of a `@Nested` class still failed the job.

**Cause.** Bazel exits with 4 when no test is left, and the recipe's last line accepted only 3. Gradle's exclusion named only the outer class.

**Fix.** The recipes accept that status, and exclude the name in nested classes too. A test that a JUnit 4 `Suite` runs is still not excluded.

**Test.** `test_bazels_passes_if_the_job_filters_out_the_quarantined_target` and `test_it_excuses_a_test_of_a_nested_class`, in `large_tools.py`.

**Cost.** None.
