# In a dry run, `up` refused its own origin on a new port

**Found by** an independent, model-run tester of the operator's tools. It was a regression of the fix of bug 202, and was never released.

**How it showed.** Another program took the port of the origin that `up` serves. `up` chose a new one, and then exited, saying that the gate had the data of another repository.

**Cause.** A live gate's fence vouches for a new address, and a dry run has none.

**Fix.** If `up` moves its origin and every gate is in a dry run, it gives the take-over itself. That writes nothing to the origin.

**Test.** `test_a_dry_run_follows_its_own_origin_to_another_port` fails without the fix. The tester's case now holds.

**Cost.** None. Beside a live gate, or if that `up` is cut short, it still takes `--take-over`, which the refusal names.
