# Two procedures failed under `[[gates]]`

**Found by** an independent, model-run tester.

**How it showed.** `up --take-over` exited 0 and took nothing over. After the first fix it still did so in 2 of 43 runs, both under load. The guide's command to restore one gate was refused.

**Cause.** `up` skipped a refused gate if there were several. The first fix asked each gate once, and one that had not yet compared its store with the origin showed no refusal. The guide left out `--replace`.

**Fix.** With that option, `up` takes over for each refused gate, and returns only once every gate answers about its changes. A gate that can't take over is an error, and no longer stops the others. The guide has `--replace`.

**Test.** The tests with `over` in their names, in `tests/cluster/test_several_gates.py`.

**Cost.** While an origin is down, `up --take-over` waits for two minutes and then fails.
