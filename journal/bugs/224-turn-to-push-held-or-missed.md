# Under a pace, a trial of the host starved approvals, and a frozen standby stopped all pushes

**Found by** an independent, model-run tester.

**How it showed.** With signing, approvals got 503 for as long as changes landed. With one standby frozen, a few refused pushes stopped the leader's pushes for 63 s, as an outside trial measured.

**Cause.** A trial read main and then waited for its turn, behind a landing that outdated what it had read. And the leader kept the turn until a silent peer's trial timed out.

**Fix.** A trial takes its turn before it reads main. So that this can't deadlock, moving the fence now takes the turn before the origin's lock too. The leader lends a peer the turn only while that peer answers at `/healthz`.

**Test.** `test_a_trial_of_the_host_is_not_outdated_by_the_landings_ahead_of_it` and `test_a_peer_that_freezes_does_not_keep_the_turn_to_push`.

**Cost.** A trial holds the turn for one fetch longer.

**Left as it is.** A landing holds its turn while it asks the forge, since the answer must be from just before the push.
