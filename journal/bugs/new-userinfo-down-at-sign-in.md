# One outage of userinfo let a locked account keep its rights

**Found by** an independent, model-run tester, who tried to break the fix of bug 307.

**How it showed.** The provider's userinfo answered 502 once, during a sign-in. The account was then locked in Gitea's way, which shows only there, and it went on approving for its whole session.

**Cause.** A session asks again only what has vouched for it. Some providers refuse their own token at userinfo, so any failure there was forgiven, an outage too.

**Fix.** An outage of userinfo refuses the sign-in with 503. The tester's case now stops there.

**Test.** `test_a_userinfo_that_is_down_stops_any_sign_in`.

**Cost.** Nobody can sign in while userinfo is down.
