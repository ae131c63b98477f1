# No job ran under Conda's Python

**Found by** the project itself, in an install on Python 3.15 from conda-forge.

**How it showed.** Every build was lost with an `AttributeError`.

**Cause.** The fix of [060](060-install-under-workers.md) used `os.memfd_create`, which that Python is built without.

The trial's git server used it too, which was missed at first: `scripts/demo`, and `up` without `--repo`, got status 500 for every fetch.

**Fix.** Both call the C library's. The independent check, which used `os.pidfd_open`, reads `/proc` instead. A scan of every name that the project takes from the standard library found no other that conda-forge's Python 3.15.1 lacks.

**Test.** `test_a_job_runs_under_a_python_that_was_built_for_an_old_c_library`. Ruff now refuses those names anywhere.

**Cost.** None.
