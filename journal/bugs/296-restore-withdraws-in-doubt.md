# A restore with one coordinator down withdrew every pending verdict's change

**Found by.** An independent, model-run tester of 0.7.0.

**How it showed.** The change and its child read as `called_off`, the pause did not name them, and `resume --confirm` did not bring them back.

**Cause.** A silent coordinator makes the origin's refs doubtful. Recovery then wrote `CalledOff`, the record of a person's withdrawal, for each change that might return.

**Fix.** Those changes go into `State.untraced`, beside the doubtful queued ones. The pause names them, their rebuilds go on, and none returns until an admin confirms it.

**Test.** `test_a_return_that_is_in_doubt_waits_for_an_admin`, in `tests/coordinator/test_restored_appeals.py`.

**Cost.** The admin has more ids to confirm. A range covers them.
