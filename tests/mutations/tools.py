"""What keeps the operator's commands from telling an untruth."""

from tests.mutations.mutation import Mutation

UP, AUDIT = ["tests/cluster/test_up_and_down.py"], ["tests/audit"]

MUTATIONS = {
    Mutation(
        "cli/launch.py", "a node waits to be on record", "if not os.read(go_ahead, 1):", "if False:"
    ): UP,
    Mutation("local/cluster.py", "down finds unknown nodes", " + self._unrecorded())", ")"): UP,
    Mutation(
        "coordinator/history/catalog.py",
        "a restore voids the index",
        "project_depth, *restores)",
        "project_depth)",
    ): ["tests/coordinator/test_catalog.py"],
    Mutation(
        "coordinator/history/indexer.py", "a report counts no hidden ending", "[*self._state.unsaved, ", "["
    ): ["tests/coordinator/test_outbox.py"],
    Mutation("audit/merge_checks.py", "only the last landing is surely there", " == {main} or", " or"): AUDIT,
    Mutation("audit/merge_checks.py", "git must give the same tree", " and by_git == by_gate", ""): AUDIT,
    Mutation("audit/merge_checks.py", "a commit lands once", "commit not in held", "True"): AUDIT,
    Mutation(
        "audit/record_checks.py", "a build's id is new", " and id not in self._history.recovered_builds", ""
    ): AUDIT,
    Mutation(
        "coordinator/history/flakes.py",
        "an outage is no flake",
        "if later.began < earlier.over:",
        "if False:",
    ): ["tests/coordinator/test_flakes.py"],
}
