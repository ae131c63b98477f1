"""What keeps luck from overturning a verdict, and anything from returning that must not."""

from tests.mutations.mutation import Mutation

STORIES, LEADER = "tests/stories/test_appeals.py", "tests/coordinator/test_appeals.py"
FORGES, CI = "tests/forge/test_overturns.py", "tests/ci/test_overturns.py"
TREES, PENDING = "tests/coordinator/test_failed_trees.py", "tests/coordinator/test_pending_verdicts.py"
RETURNS, CHECKS = "tests/coordinator/test_returns.py", "tests/coordinator/test_returns_after_checks.py"

LISTED = {
    ("core/appeals/apply_appeals.py", STORIES): [
        ("it takes many passes", "not appeal.passes_lacking(state.thresholds)", "True"),
        ("a pass that may be a replay does not count", '"rebuild" and build.is_uncached:', '"rebuild":'),
        (
            "a failure lowers the score",
            "appeal.failures += 1\n        if appeal.opening:",
            "if appeal.opening:",
        ),
        ("a rebuild that is stopped in trouble counts", " or build.failure or build.symptoms", ""),
        (
            "so does one that outlasted a pass",
            "while appeal.passes and appeal.stops",
            "while False and appeal.stops",
        ),
        (
            "even one that ended before that pass",
            "[*appeal.stops, seconds]",
            "[seconds * bool(appeal.passes)]",
        ),
        ("a newer approval bars a return", "earlier.no_return = why", "pass"),
        ("so does a withdrawal of a commit inside", "if not other.no_return:", "if False:"),
    ],
    ("core/appeals/work.py", STORIES): [("so does a fix-up on top", "yield from newer.covers", "pass")],
    ("core/appeals/work.py", RETURNS): [
        ("so does an amendment", "elif _may_amend(newer, earlier) and", "elif False and"),
        ("a top that only waits replaces nothing", " or earlier.id in awaited()", ""),
    ],
    ("forge/terms.py", CHECKS): [
        ("a refusal ends a return after a check", "change.left_for_check or ruling.is_draft", "False"),
    ],
    ("core/appeals/model.py", STORIES): [
        ("only a pull request returns", "return is_wanted and ", "return "),
        ("a returned change does not", "not has_used_its_return(change))", "True)"),
        ("nor one that is withdrawn", " and not change.no_return", ""),
    ],
    ("core/appeals/rebuilds.py", STORIES): [
        ("a slow rebuild is waited for", "appeal.passes_lacking(self._state.thresholds)", "99"),
        ("a rebuild gives way", "if held > max(0, free_workers):", "if False:"),
        ("also to a build that no free worker suits", " if now < crowded_at else 0", ""),
    ],
    ("core/requests.py", LEADER): [
        ("a withdrawal beats a return", "require_returnable(self._state, ended)", "pass"),
    ],
    ("coordinator/service/returns.py", LEADER): [
        ("a commit returns once", "raise Conflict(ONLY_ONCE)", "pass"),
    ],
    ("coordinator/restore/appeals.py", LEADER): [
        ("a restore keeps a withdrawal", "if told.is_called_off and not", "if False and not"),
        ("an appeal that has ended returns nothing", "elif not told.appeal and", "elif False and"),
    ],
    ("coordinator/restore/doubts.py", LEADER): [
        ("a return needs the origin's word", "refs_are_current and is_sure(change, appeal)", "True"),
        ("a stopped return's pin queues nothing", "return bool(failed and", "return bool(False and"),
    ],
    ("coordinator/merging/probes.py", LEADER): [
        ("what was forced off is not rebuilt", "if build.is_of_appeal and", "if False and"),
    ],
    ("coordinator/landing/failed_trees.py", TREES): [
        ("a landing keeps the commits that it fails", "each.id in failing or ", ""),
        ("a verdict keeps its commit", " or self._is_wanted(each.commit)}", "}"),
        ("a withdrawn commit is let go", "not (failed.is_called_off or ", "not ("),
        ("what was forced off is let go", " or failed.failed_on in self._off_main", ""),
    ],
    ("coordinator/restore/appeals.py", PENDING): [
        ("a restore keeps a confirmation", "if told.upheld_by and", "if False and"),
    ],
    ("coordinator/landing/outbox.py", PENDING): [
        ("a new leader saves a confirmation", "self._again |= all_unsaved(self._state)", "pass"),
    ],
    ("coordinator/service/commands.py", PENDING): [
        (
            "only a saved confirmation refuses a withdrawal",
            "if is_unsaved(self._engine.state, id):",
            "if False:",
        ),
    ],
    ("ci/preparer.py", CI): [("a purged commit is not pushed", "if build.is_spare:", "if False:")],
    ("coordinator/service/commands.py", CHECKS): [
        ("a withdrawal passes on", "await read(change.id)).retried_as:", "await read(change.id)) is None:"),
    ],
    ("forge/entry.py", FORGES): [
        ("a return needs the same head", "self._terms.departure(judged.pull, ended) or ", ""),
    ],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
