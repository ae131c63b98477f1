# A take-over ended an admin's pause

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** A replacement gate with an empty store started while the origin was down, and acknowledged a pause. After its take-over, it was not paused, and a change landed.

**Cause.** A take-over adopts the other gate's orders. That gate had no pause, so the catch-up ended this one's.

**Fix.** A take-over may bring a pause, but ends none.

**Test.** `test_a_take_over_keeps_a_pause_that_the_new_gate_has_acknowledged`.

**Cost.** A gate that was paused long ago, and takes over, needs a `resume`.

**Failed attempts.** None.
