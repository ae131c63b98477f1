# A removed person kept their rights, since every odd answer passed for an outage

**Found by.** Two independent, model-run testers of 0.7.0.

**How it showed.** A removed admin landed a change or paused the gate in four ways:

1. The provider refused the refresh with 403, as Auth0 does.
2. The person had lost their last group, so the ID token had no such claim, and the userinfo refused the access token, as with Entra ID.
3. The leader had died in the middle of that person's refresh.
4. A real Gitea had locked the account, and still renewed its tokens.

**Cause.** Only 400 and 401 counted as a refusal. Every other failure left the last answer standing, and so did a wait for another coordinator's turn.

**Fix.** The last answer stands only after an `Outage` that this very process has met. Any other failure ends the sign-in. A write waits out a dead coordinator's turn, which is now 15 s and was 60, and then asks.
A session notes which of the ID token and the userinfo spoke at the sign-in, and which named groups. Each must do so again. That catches Gitea, whose userinfo does turn a locked account away.

The same mistake had three more places. A `null` refresh token made a good answer unreadable. A waiting request could put an older row over a newer answer. A standby leaves the asking to the leader, and so asked nobody if it became the leader during the request.

**Test.** `tests/signin/test_renewals.py`, from `test_any_answer_but_a_yes_or_an_outage_ends_the_sign_in` on. The last two of those places were found by reading, and have no test.

**Cost.** Each refresh also asks for the userinfo, about 1 ms on loopback. A provider's wrong 404 signs out whoever is active. See [sign-in](../sign-in.md#failing-closed).
