# A job was not told that it is CI

**Found by** an independent, model-run tester who ran jobs as teams write them.

**How it showed.** A change broke one test and left `test.only` on another. It landed, and the rest of the suite was then skipped on main.

**Cause.** Jest and Vitest refuse such leftovers only if `CI` is set, as every hosted CI does. The gate did not set it.

**Fix.** Jobs get `CI=true`, unless the worker has a value of its own. Real Vitest then refused the stray `.only`.

**Test.** `test_a_job_is_told_that_it_is_ci`.

**Cost.** Some tools are stricter under `CI`, so a job that passed may now fail. It can begin with `unset CI`.
