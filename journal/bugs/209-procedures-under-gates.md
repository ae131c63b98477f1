# Two procedures failed under `[[gates]]`

**Found by** an independent, model-run tester.

**How it showed.** `up --take-over` exited 0 and took nothing over. The guide's command to restore one gate was refused.

**Cause.** `up` skipped a refused gate if there were several. The guide left out `--replace`.

**Fix.** With that option, `up` takes over for each refused gate. The guide has `--replace`.

**Test.** `test_up_takes_over_for_each_gate_that_is_refused`.

**Cost.** None is known.
