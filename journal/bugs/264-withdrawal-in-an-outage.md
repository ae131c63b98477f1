# While the origin was away, the withdrawal of a failed change was dropped

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** A coordinator started during an outage of the origin. The author of a change with a pending verdict got 503, and the change returned and landed.

**Cause.** Orders were kept only for queued changes. A leader that could answer also gave up on a change whose failure the origin lacked, before it had recorded anything.

**Fix.** Both ask `State.may_land`, and follow the change to whatever stands in its place. `tests/test_one_question.py` forbids this code to compare states.

**Test.** `test_the_withdrawal_of_a_change_that_may_return_holds` in `tests/coordinator/test_held_orders.py`, and `test_a_withdrawal_is_in_force_while_the_origin_lacks_the_failure`.

**Cost.** None.
