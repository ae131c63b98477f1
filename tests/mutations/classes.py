"""The checks that hold a class to its cap, and share its places fairly."""

from tests.mutations.mutation import Mutation

TURNS, LEADER = "tests/stories/test_turns.py", "tests/coordinator/test_classes.py"

LISTED = {
    ("core/classes/turns.py", TURNS): [
        ("owners take turns", "self._waiting.move_to_end(owner)", "pass"),
        ("a token's authors take turns", "authors.move_to_end(author)", "pass"),
        ("a child waits for its parent", "return bool(parents)", "return False"),
    ],
    ("coordinator/approvals/class_caps.py", LEADER): [
        ("each batch is held to the cap", "        if member.cap:\n", "        if False:\n"),
        ("an unsaved ending keeps its place", "each.name == name for each", "False for each"),
        ("a known key is answered", "request.key in known or ", ""),
    ],
    ("core/classes/held_since.py", "tests/cluster/test_classes.py"): [
        ("a held request brings no withdrawn commit back", "return ended_later and", "return False and"),
    ],
    ("core/state.py", LEADER): [("a snapshot's members count", "indexes.add_queued(change)", "pass")],
    ("audit/caps.py", "tests/audit/test_checks.py"): [("a cap is audited", "len(queued) < cap", "True")],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
