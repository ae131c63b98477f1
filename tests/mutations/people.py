"""The checks on who may do what, on timed pauses, and on what webhooks tell."""

from tests.mutations.mutation import Mutation

TOKENS, OWNERS = "tests/signin/test_tokens.py", "tests/coordinator/test_owners.py"
CLOCK, RESTORES = "tests/stories/test_timed_pauses.py", "tests/coordinator/test_timed_pauses.py"
WEBHOOKS, RENEWALS = "tests/coordinator/test_webhooks.py", "tests/signin/test_renewals.py"

LISTED = {
    ("coordinator/signin/provider.py", TOKENS): [
        ("an ID token is signed", '"verify_signature": key is not None', '"verify_signature": False'),
        ("an ID token expires", '"verify_exp": True', '"verify_exp": False'),
        ("an ID token is the issuer's", '"verify_iss": True', '"verify_iss": False'),
        ("an ID token is for this client", '"verify_aud": True', '"verify_aud": False'),
        ("an ID token was given to this client", '.get("azp", client) != client', " is None"),
        ("a code belongs to one sign-in", 'claims.get("nonce") != _challenge(verifier)', "False"),
        ("userinfo is of the same person", 'more.get("sub") != subject', "False"),
    ],
    ("coordinator/signin/provider.py", RENEWALS): [
        ("a refresh is of the same person", 'claims["sub"] != subject', "False"),
    ],
    ("coordinator/signin/sessions.py", RENEWALS): [
        ("a write asks the provider", "(anew or not sign_in.is_fresh)", "not sign_in.is_fresh"),
        ("a read asks the provider in time", "(anew or not sign_in.is_fresh)", "anew"),
        ("the last answer stands only for a while", "if not sign_in.stands:", "if False:"),
        ("one coordinator at a time refreshes", "if is_free and (", "if ("),
    ],
    ("coordinator/signin/people.py", TOKENS): [
        ("a person needs the right", "person.right not in allowed", "False"),
        ("an unverified address is no name", 'claims.get("email_verified") in (True, "true")', "True"),
    ],
    ("coordinator/service/commands.py", OWNERS): [
        ("only an owner withdraws", "refusal := await self._owners.objection(by, change)", "refusal := None")
    ],
    ("coordinator/approvals/retry.py", OWNERS): [
        ("only an owner retries", "await objection(change)", "None"),
        (
            "a retry leaves others' children",
            "await objection(last):\n                        seen",
            "None:\n                        seen",
        ),
    ],
    ("coordinator/approvals/retry.py", "tests/coordinator/test_retried_parents.py"): [
        (
            "nor does it withdraw them",
            "await objection(child):\n                refusals",
            "None:\n                refusals",
        ),
    ],
    ("dashboard/routes.py", "tests/dashboard/test_routes.py"): [
        ("another site changes nothing", "not may_send(request, asked or request.method)", "False")
    ],
    ("coordinator/webhooks/sender.py", WEBHOOKS): [
        ("no ending is told before the origin has it", "_is_shown(item, changes.get(item.change))", "True"),
        ("no record is trimmed before its news is saved", "min(through, self._feed.saved_index)", "through"),
        ("only 2xx counts", "status < 300", "status < 400"),
    ],
    ("coordinator/webhooks/feed.py", WEBHOOKS): [
        ("a new leader reads what the last one missed", "self._inherited_index - last", "0"),
        ("a restore's endings are told in order", "sorted(run, key=rank)", "run"),
        ("a restore's endings wait for each other", "self._state.known_below is not None", "False"),
        ("another gate's older history is not told", "took_over and _is_history(record)", "False"),
    ],
    ("coordinator/webhooks/slack.py", WEBHOOKS): [("users' text stays text", "map(_escaped,", "map(str,")],
    ("core/pausing/apply_pauses.py", CLOCK): [("the clock gives no order", " and not record.expired", "")],
    ("coordinator/restore/admin_commands.py", RESTORES): [
        ("a cancelled plan stays so", "if each in state.planned_pauses", "if False")
    ],
    ("coordinator/leadership/leader.py", RESTORES): [
        ("a freeze calls a waiting push off", "Paused) and record.start", "Paused) and False")
    ],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
