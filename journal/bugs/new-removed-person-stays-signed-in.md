# A person whom the provider removes stays signed in

**Found in** the project's own records. The manual has said so since 0.5.0. It is open.

**How it shows.** The session works until `session_hours` have passed, unless its holder signs out or the `cluster` token is replaced.

**Cause.** A session is checked without the provider, so that an admin can pause the gate while the provider is down ([sign-in](../sign-in.md)).

**Options.** Neither was built. Asking the provider with the sign-in's access token covers only that token's life, since an expired token is refused just as a revoked one is.
A refresh token would cover the whole session, and is left to try. It needs a new grant at the provider, and a place in the store for tokens that change at each use.

**Test.** `test_a_session_ends_once_the_provider_removes_the_person` is an expected failure.
