# A leader that could fetch but not push kept leading

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** One coordinator's key was made read-only. Every approval got 503, with no pause and no notice, beside two standbys that could push.

**Cause.** A failed pin told only its own request, and the [test of fitness](../making-way.md) only fetched.

**Fix.** A push that gets no answer about its refs now shows in `status`, and starts the comparison with the standbys. The test of fitness also runs `git push --dry-run`, which the host must let in, and which sends nothing.
A real push would have caught a hook that refuses one account, but each test would then have used up a turn of `pushes_per_minute`. Such a refusal already pauses the gate with the host's message.

**Test.** `test_a_leader_that_may_not_push_says_so_and_makes_way_for_one_that_may`.

**Cost.** While a leader is in trouble, each test of fitness makes the host list its refs once more. Nothing changes otherwise.

**What an independent, model-run tester of this fix found.** With one coordinator, the notice stayed until the next push, since only a comparison with a standby cleared it. A lone leader now checks its access once a second while the notice stands (`test_a_lone_coordinator_notices_that_it_may_push_again`).

**A branch rule, or a link that breaks off.** The same tester had a hook refuse main to the leader's key alone. The gate paused with the hook's words, and the leader stayed. So did one whose uploads were cut after 100 bytes, since a dry run sends nothing.
After two failed pushes in a row, or a refused landing, the leader and a standby now take turns at the doomed push of `Origin.check_landing` (`leadership/push_trial.py`). The leader makes way if it fails four times and the standby passes the three in between.
If the host objects to the change and not to the key, the leader's own trial passes, and it stays. By arithmetic, an origin that fails at random gives that pattern in under 1% of trials.
Both of the tester's scripts hold, in 7 and 9 s. The tests are `test_a_leader_whose_pushes_alone_are_refused_or_cut_makes_way`, which had been expected to fail, and `test_a_leader_whose_pushes_fail_stays_unless_a_peer_always_does_better`.

An independent, model-run tester of that fix had the hook refuse every push of the leader's key, and the leader stayed: the doomed push was refused as it always is. So did one whose uploads broke off only after 1,400 bytes.
A trial now begins with a push of 4,000 random bytes that must succeed, to a ref that it then deletes. The first test has both cases.

It costs four pushes a minute for each standby while the host refuses a landing, and at most 28 before a handover, all under `pushes_per_minute`. Putting the trial in the test of fitness was dropped unbuilt: that test runs five times a second.

That ref first had a fixed name, and another such tester showed git aiming the push, and the deletion, at a user's branch of that name. The name is now random for each process (`test_the_trial_of_a_key_leaves_the_hosts_refs_as_they_were`).
That tester also counted 33 or 34 pushes a minute where 30 were allowed, since the leader went on pushing beside its peer. It now holds its turn meanwhile, so under `pushes_per_minute` an approval may wait for a peer's trial.
