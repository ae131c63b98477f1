"""The checks on a push that holds several landings, the failures between them, and others' refs."""

from tests.mutations.mutation import Mutation

STORIES, STORM = "tests/stories/test_shared_pushes.py", "tests/simulation/test_slow_origin.py"
LEADERS, GIT = "tests/coordinator/test_shared_pushes.py", "tests/git/test_shared_pushes.py"

LISTED = {
    ("core/rules.py", STORIES): [
        (
            "a failure in a push has its exact prefix",
            "_check_blame(state, build, onto, ended, context.machines)",
            "pass",
        ),
        ("runs in turn wait for a carried flake", "not is_rate_known or ", ""),
        ("a ladder waits for a carried outage", "each.change == found.build.change", "False"),
    ],
    ("core/proof/controls.py", STORIES): [
        ("a silent control excuses before it is main", ", *state.builds_of(ahead))", ",)"),
    ],
    ("core/gate.py", STORIES): [("a new leader completes a push", "finish_records(self._ledger)", "pass")],
    ("core/landing/endings.py", STORM): [
        ("and what landed ahead of it", "commit in landed or ", ""),
    ],
    ("coordinator/landing/lander.py", LEADERS): [
        ("a late pass calls a failure off", "if rules.has_late_pass(self._state, landing):", "if False:"),
    ],
    ("coordinator/landing/host_trials.py", "tests/coordinator/test_refused_changes.py"): [
        (
            "a refusal outlasts the other change's trial",
            "        if not await refuses_each():",
            "        if False:",
        ),
        ("chance must hold for several turns", "TURNS_TO_FAIL = 4", "TURNS_TO_FAIL = 1"),
    ],
    ("core/landing/refusals.py", "tests/stories/test_refusals.py"): [
        ("proofs go on behind a refused change", "if awaited != state.awaited_instead:", "if False:"),
    ],
    ("packs/publish/addresses.py", "tests/worker/test_hosts.py"): [
        (
            "another gate's line lists nothing",
            "self._lines if may_read is None else",
            "self._lines if True else",
        ),
        ("another gate's origin is no neighbour", "return not self._has_own_list", "return True"),
    ],
    ("coordinator/landing/takeover.py", LEADERS): [
        ("a lost reply hides no earlier failure", "await self._pins.outbox.note_taken()", "pass"),
        ("main confirms no failure of a backup's intent", "return bool(landing.sequels) and", "return 0 and"),
    ],
    ("git/origin/push.py", GIT): [
        ("a rider shares its push's fate", "rider.error = error", "pass"),
        ("a rider is refused only by itself", "error.was_shared = True", "pass"),
    ],
}

MUTATIONS = {Mutation(file, *each): [suite] for (file, suite), listed in LISTED.items() for each in listed}
