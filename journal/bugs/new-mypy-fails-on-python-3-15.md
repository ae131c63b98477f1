# `scripts/test` ran no test on Python 3.15

**Found by** the project itself, running the README's two commands in a clean clone as an ordinary user.

**How it showed.** mypy reported five errors in `policy/scouted/inference/`, and the script stopped there.

**Cause.** Python 3.15 gets NumPy 2.6, whose stubs know the types of more results. `scripts/test-versions` ran only pytest.

**Fix.** Those values are annotated or converted so that both releases' stubs agree.

**Test.** `scripts/test-versions` now runs mypy on each Python.

**Cost.** None. Two scalars are now Python's floats, and not NumPy's.
