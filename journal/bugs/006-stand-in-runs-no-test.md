# A stand-in ran no test

**Found by** an independent, model-run tester who worked as a new user. The project's journal had argued it.

**How it showed.** In one outage, every change that added a test file failed. Its control showed `tests/__init__.py`, ran nothing and passed. The verdict said that the same tests had run.

**Cause.** One neighbour of the same type stood in for an added file.

**Fix.** Every test of that type under the nearest folder that has one stands in, or else every file (`git/merge/stand_ins.py`). The verdict says what the control's diff showed, and never "the same tests".

**Failed attempts.** The first version took `checks.py` for a test, and a stub with only imports and comments too. A tester of the fix failed a good change with each.

**Test.** `test_every_test_of_the_nearest_folder_that_has_any_stands_in_for_a_new_one`.

**Cost.** The control of a new package runs all its neighbours' tests, and [meets any that are broken](008-green-main-called-red.md).

**What is left.** Tests are known by the words `test` and `spec` in their paths. A service that only the new test needs can't be seen by any control.
