# A burst of approvals stopped an idle gate under `wide`

**Found by** an independent, model-run tester of the core.

**How it showed.** More approvals than the window holds came in one step, as from one `retry`. Nothing was ever built.

**Cause.** Each approval was judged by the queue's length after the whole batch, so all counted as outside the window.

**Fix.** Each is judged by its own position.

**Test.** `test_a_burst_of_approvals_that_overfills_the_window_is_built`.

**Cost.** None.
