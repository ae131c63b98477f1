"""The checks on what a diff shows and on what a verdict needs, each with the one file that should notice."""

from tests.mutations.mutation import Mutation

DIFFS = "tests/coordinator/test_diffs.py"
LISTED = {
    ("coordinator/restore/recovery.py", "tests/upgrade/test_old_landings.py"): [
        ("an old approval does not date the upgrade", "each.title_given is not None", "True"),
    ],
    ("base/config.py", "tests/stories/test_runs_all_tests.py"): [
        ("one undeclared job is enough", "any(map(is_undeclared", "all(map(is_undeclared"),
    ],
    ("core/verdicts/proof.py", "tests/stories/test_control_rules.py"): [
        ("the plain proof takes many runs", "by_ladder or not any(lacking(order))", "True"),
        ("a doubt calls for more failures", " + MORE_FAILURES * doubts", ""),
        ("so does a test that has flaked", "UNSTEADY) if share else 0", "UNSTEADY) if False else 0"),
    ],
    ("core/state.py", "tests/stories/test_endings.py"): [
        (
            "a lucky pass lands nothing",
            "if not 0 < limits.outvoted_from <=",
            "if not 0 > limits.outvoted_from <=",
        ),
    ],
    ("core/apply.py", "tests/stories/test_endings.py"): [
        ("only a whole pass proves a machine", "if not state.thresholds.whole_results:", "if True:"),
    ],
    ("core/rules.py", "tests/stories/test_endings.py"): [
        ("ladders give way to the plain proof", "ended.void_tries > 0 or ", ""),
        ("one machine's timeouts count in the end", " or len(seats) >= TIMEOUTS_ON_ONE_MACHINE", ""),
    ],
}
MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
