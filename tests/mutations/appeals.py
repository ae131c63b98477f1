"""What keeps luck from overturning a verdict, and anything from returning that must not."""

from tests.mutations.mutation import Mutation

STORIES, LEADER = "tests/stories/test_appeals.py", "tests/coordinator/test_appeals.py"
FORGES, CI = "tests/forge/test_overturns.py", "tests/ci/test_overturns.py"
TREES, PENDING = "tests/coordinator/test_failed_trees.py", "tests/coordinator/test_pending_verdicts.py"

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
        ("a newer approval bars a return", "if _is_replaced(", "if False and _is_replaced("),
        ("so does a withdrawal of a commit inside", "if not other.no_return:", "if False:"),
        ("so does a fix-up on top", "alike | held", "alike"),
    ],
    ("core/appeals/model.py", STORIES): [
        ("only a pull request returns", "return is_wanted and ", "return "),
        (
            "a returned change does not",
            "(has_used_its_return(change) or change.no_return)",
            "change.no_return",
        ),
        (
            "nor one that is withdrawn",
            "(has_used_its_return(change) or change.no_return)",
            "has_used_its_return(change)",
        ),
    ],
    ("core/appeals/rebuilds.py", STORIES): [
        ("a slow rebuild is waited for", "appeal.passes_lacking(self._state.thresholds)", "99"),
        ("a rebuild gives way", "if held > max(0, free_workers):", "if False:"),
        ("also to a build that no free worker suits", " if now < crowded_at else 0", ""),
    ],
    ("coordinator/approvals/admission.py", LEADER): [
        (
            "a withdrawal beats a return",
            "if applicant.replaces and not self._state",
            "if False and not self._state",
        ),
    ],
    ("coordinator/service/returns.py", LEADER): [
        ("a commit returns once", "raise Conflict(ONLY_ONCE)", "pass"),
    ],
    ("coordinator/restore/doubts.py", LEADER): [
        ("a restore keeps a withdrawal", "if told.is_called_off and not", "if False and not"),
        ("a return needs the origin's word", "refs_are_current and is_known and not", "not"),
        ("an appeal that may have ended returns nothing", " and not may_have_ended", ""),
        ("a stopped return's pin queues nothing", "return bool(failed and", "return bool(False and"),
    ],
    ("coordinator/merging/probes.py", LEADER): [
        ("what was forced off is not rebuilt", "if build.is_of_appeal and", "if False and"),
    ],
    ("coordinator/landing/failed_trees.py", TREES): [
        ("a landing keeps the commits that it fails", "each.id in failing or ", ""),
        ("a verdict keeps its commit", " or self._is_wanted(each.commit)}", "}"),
        ("a withdrawn commit is let go", "not (is_unwanted or ", "not ("),
        ("what was forced off is let go", " or failed.failed_on in self._off_main", ""),
    ],
    ("coordinator/restore/doubts.py", PENDING): [
        ("a restore keeps a confirmation", "if told.upheld_by and", "if False and"),
    ],
    ("coordinator/landing/outbox.py", PENDING): [("the origin gets a confirmation", " | Upheld", "")],
    ("coordinator/landing/queue_pins.py", PENDING): [
        ("a new leader saves a confirmation", "in lately_upheld(self._state))", "in ())"),
    ],
    ("coordinator/service/commands.py", PENDING): [
        ("only a saved confirmation refuses a withdrawal", "meant.upheld_by or ", ""),
    ],
    ("ci/preparer.py", CI): [("a purged commit is not pushed", "if build.is_spare:", "if False:")],
    ("coordinator/service/commands.py", FORGES): [
        ("a withdrawal passes on", "if change.retried_as else change", "if False else change"),
    ],
    ("forge/entry.py", FORGES): [
        ("a return needs the same head", "terms.departure(judged.pull, failed) or why", "why"),
    ],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
