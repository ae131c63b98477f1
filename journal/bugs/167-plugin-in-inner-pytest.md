# The pytest plugin printed into a test's own pytest

**Found by** two independent, model-run testers.

**How it showed.** A good change that used `pytester` twice failed.

**Cause.** The plugin knew an inner run by `PYTEST_CURRENT_TEST`, which the first inner run deletes.

**Fix.** The plugin acts only if it finds `TOLLGATE_PYTEST`, and takes that away before any `conftest.py` is read. Xdist's workers are told by their controller. A variable that marks inner runs would have failed for a test that clears its environment.

**Test.** `test_the_plugin_stays_out_of_every_run_inside_a_test`.

**Cost.** A wrapper that passes on `PYTHONPATH` but not that variable gets no plugin.
