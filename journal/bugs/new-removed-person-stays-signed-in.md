# A person whom the provider removes stays signed in

**Found in** the project's own records. The manual has said so since 0.5.0. It breaks no promise, and is listed as a limit.

**How it shows.** The session works until `session_hours` have passed, unless its holder signs out or the `cluster` token is replaced.

**Cause.** A session is checked without the provider, so that an admin can pause the gate while the provider is down ([sign-in](../sign-in.md)).

**Why it is a limit.** Sign-in came with 0.5.0, whose manual says: "A sign-in lasts `session_hours`, even if the provider removes the person." No release has promised more, and that sentence is unchanged.
The ways to end a session that the manual does promise all hold: its expiry, signing out and a new `cluster` token.

A model-run reviewer compared both manuals and the outside list of promises, and confirmed that.

**Options.** Neither was built, and we don't claim that neither could be. Asking the provider with the sign-in's access token covers only that token's life, since an expired token is refused just as a revoked one is.
A refresh token would cover the whole session, but is a new feature. It needs a new grant at the provider, and a place in the store for tokens that change at each use. A provider also refuses a refresh token that has merely idled, which would end sessions before the promised time.

**Test.** `test_a_session_expires` and `test_people_sign_in_act_under_their_names_and_outlast_the_provider` hold what is promised.
