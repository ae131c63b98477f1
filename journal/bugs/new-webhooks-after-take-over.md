# Webhooks told of an inherited pause under a new id, and of a refusal late

**Found by** an independent, model-run tester.

**How it showed.** A receiver never heard of the end of a pause that the old gate had told of. It heard that the new gate was refused only after the take-over.

**Cause.** A take-over gave every pause a new id, since the old one might be in use. And nothing was posted until the gate could answer about changes, which also silenced a leader that began during an outage of the origin.

**Fix.** A pause keeps its id unless one of the new gate's own has it. Its notices' ids are marked, so that they can't repeat those of a pause that has ended here.

**A fix that was undone.** We also let any confirmed leader post its pauses. The next tester showed that a refused copy of a live gate then posted `paused` in that gate's name, under another pause's id. That is worse than a late notice, so the late notice is open again.
So is the tester's variant: after a restore with the origin down, a pause can repeat an id that was used since the backup. An id that names the copy of the store is left to try for both.

**Test.** `test_a_pause_that_is_taken_over_ends_under_the_id_that_was_told`. `test_a_gate_tells_that_it_is_refused_before_any_take_over` is an expected failure.

**Cost.** None is known. A pause's notice still waits behind that of an ending, since events come in order.
