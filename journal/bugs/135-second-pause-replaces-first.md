# A second pause replaced the first

**Found by** an independent, model-run tester of the command line.

**How it showed.** One admin paused for an incident, and another for a freeze. Ending the freeze let changes land during the incident.

**Cause.** The state held one pause of each kind, and so did the fence.

**Fix.** Both hold a list. A `resumed` record names the ids that it ends, and a resume that names none is refused while several are in force. A restore brings each pause back under its id, so a script
that kept the id can still end it. A take-over gives new ids, since the other gate's may be in use. The audit follows each pause by its id.

This also removed two special cases from 0.4.0. A pause had to remember that it had outlasted a bare resume, or had come back in a restore, because such a resume ended the earlier pauses too.

**Choices.** A request for a pause is sent again when its answer is lost. A key in the request would tell a repeat from a new pause, but a leader of 0.4.0 refuses unknown fields, and a script that pauses
every minute would pile pauses up. So the same reason from the same token is the same pause. `resume --all` sends one request for each id that it saw, so that a late copy ends no newer pause.
The 409 carries `paused` and `pauses`, since scripts read the first from the answer.

**Test.** `test_each_pause_holds_until_its_own_end`, `test_a_restore_brings_back_each_pause_under_its_id_and_none_that_had_ended`, `test_ending_one_pause_leaves_the_others` and
`test_format_4_keeps_its_pauses_and_their_ids_and_its_records_replay_as_they_did`.

The outside case for [bug 61](061-orders-lost-in-restore.md) sends a bare resume while a freeze and a restore's pause are in force, and so can no longer tell. A copy that names the restore's pause, and changes nothing else, holds.
Another independent, model-run tester confirmed that. The original and the copy both hold on 0.4.0, which had fixed that bug, and the copy fails once a restore no longer brings pauses back.
That tester also took four pauses, one of them from 0.4.0, through a rolling upgrade, a failover, two restores of a backup of 0.4.0 and a take-over, and none was lost or came back after its end.

**Cost.** A script that pauses, restores and sends a bare resume must now name a pause or ask for all. Two people who share a token and give the same reason, or none, share a pause. At most 50 can be in force, since each fence lists them.
