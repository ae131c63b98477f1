# Webhooks told of an inherited pause under a new id, and of a refusal late

**Found by** an independent, model-run tester.

**How it showed.** A receiver never heard of the end of a pause that the old gate had told of. It heard that the new gate was refused only after the take-over.

**Cause.** A take-over gave every pause a new id, since the old one might be in use. And nothing was posted until the gate could answer about changes, which also silenced a leader that began during an outage of the origin.

**Fix.** A pause keeps its id unless one of the new gate's own has it. Its notices' ids are marked, so that they can't repeat those of a pause that has ended here.

**A fix that was undone.** We also let any confirmed leader post its pauses. The next tester showed that a refused copy of a live gate then posted `paused` in that gate's name, under another pause's id. That is worse than a late notice.

**The refusal.** A refused gate now posts if it can be no copy: its id is not the holder's, and it has never had a change or a build.

**A repeated id.** After a restore with the origin down, the feed numbered a pause before the restore had moved the new records past the lost ones. It now reads no record until it may post.
A new gate's refusal had the same fault, with its small index under the old gate's prefix. So the id of a notice about a gate's own pause now goes by when that pause began. Notices that are already stored keep their ids.

**What has no fix.** A restored gate that is refused, or can't reach the origin, may be the replacement for a dead gate, or a drill beside the live one. Its store, settings and view of the origin are the same in both.
`paused` is due in the first, and untrue of the receiver's gate in the second. It stays silent. So does a gate whose coordinators all started during an outage, which looks like a copy of the files.

**Test.** `test_a_pause_that_is_taken_over_ends_under_the_id_that_was_told`, `test_a_gate_tells_that_it_is_refused_before_any_take_over`, `test_a_refusal_ends_under_an_id_that_the_old_gate_has_not_used` and `test_a_pause_after_a_restore_with_the_origin_down_has_a_new_id`.
`test_a_restored_gate_tells_that_the_origin_is_down` is an expected failure.

**Cost.** A new gate that is started by mistake, and then deleted, leaves a `paused` with no `resumed`. A pause's notice still waits behind that of an ending, since events come in order.
