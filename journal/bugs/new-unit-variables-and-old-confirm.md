# Jobs inherited the unit's settings, and `--confirm` ended an old leader's freeze

**Found by** an independent, model-run tester of the operator's tools, as leads. A test then showed each.

| how it showed | cause | fix |
| --- | --- | --- |
| Under the worker's systemd unit, every job had `COUNT` and `CELLS` set, which overrides a Makefile's `COUNT ?= 1`. | The unit reads them from a file of variables. | It drops both before it starts the worker. |
| `resume --confirm` ended an admin's pause if the leader ran 0.3.0. | That release ignores the field. | The command refuses. |

**Test.** `test_the_units_run_a_gate_on_sqlite` and `test_confirming_ends_no_pause_of_a_leader_that_cannot_confirm`.

**Cost.** None.
