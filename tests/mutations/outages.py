"""What keeps an outage's excuses from helping a change that they should not, or from hiding a red main."""

from tests.mutations.mutation import Mutation

TESTS = ["tests/policy/test_outages.py"]

LISTED = {
    "core/landing/tally.py": [
        (
            "an outage forgives no other failure",
            " and each.failure and not each.in_outage]",
            " and each.failure]",
        ),
        ("a lone failure may be an outage's", "len(failed) == 1 or all(", "all("),
        (
            "so may those from before it was seen",
            "all(each.started_index < seen_at for each in failed)",
            "False",
        ),
        ("but no later ones", "all(each.started_index < seen_at for each in failed)", "True"),
    ],
    "core/proof/signs.py": [
        ("a struck control speaks for a like suspect", "(each.in_outage and any(", "(False and any("),
    ],
    "core/proof/early_verdict.py": [
        (
            "failures that showed in an outage wait",
            "if outages.may_explain(self._state, failures):",
            "if False:",
        ),
    ],
    "core/health/outages.py": [
        ("only a main that has passed shows an outage", '"main" and has_passed', '"main"'),
        ("only main shows an outage", 'build.kind == "main" and has_passed', "True"),
        ("outages in a row end in a pause", "outage.earlier < state.thresholds.most_outages", "True"),
        ("a long outage ends in a pause", " or now >= lasts_until(state, outage)", ""),
    ],
}

MUTATIONS = {
    Mutation(file, name, old, new): TESTS for file, listed in LISTED.items() for name, old, new in listed
}
