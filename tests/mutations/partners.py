"""What keeps the search for a partner from naming the wrong change, or holding up the queue."""

from tests.mutations.mutation import Mutation

LISTED = {
    "core/explain/bisection.py": [
        ("one shard's pass is void if tests move", " and not (build.only and self._tests_move)", ""),
        (
            "a failure must follow the history",
            "if strays > (0 if _failed_test(self._verdict) else 1):",
            "if False:",
        ),
        ("a carried change may fail for its own reason", "if end > point and all(", "if False and all("),
        ("a failure is repeated beside its controls", "(FAILURES_BESIDE_CONTROLS - beside)", "0"),
    ],
    "core/explain/partner_search.py": [
        (
            "a control runs the partner's tests",
            "landed[point].commit if wanted.is_control else None",
            "landed[0].commit if wanted.is_control else None",
        ),
        ("a probe gives way", "while spare < 0 and live:", "while False:"),
    ],
    "core/gate.py": [("a search keeps its change", "(self.seeks_partner(change.id) or ", "(")],
}

MUTATIONS = {
    Mutation(file, *check): ["tests/stories/test_partners.py"]
    for file, checks in LISTED.items()
    for check in checks
}
