"""The checks that exactly the approved work lands, each with the one file that should notice."""

from tests.mutations.mutation import Mutation

UNDONE = "tests/git/test_undone_work.py"
LISTED = {
    ("git/merge/undone.py", UNDONE): [
        ("a conflict leaves a file in doubt", "set(again.conflicts), Turns()", "set[str](), Turns()"),
        ("a file that would change is missing", "if not each.is_directory:", "if False:"),
        (
            "git must give the gate's tree",
            " and by_git == await self._merger.from_base(bases.gates, onto, commit)",
            "",
        ),
        (
            "a parent is the first change with that commit",
            "each for each in changes if",
            "each for each in changes[::-1] if",
        ),
        ("nothing has come after the parent", "parents == {changes[-1]}", "parents <= {*changes}"),
        ("a long queue is gone through", "while heads[0] in graph:", "while False:"),
    ],
    ("git/merge/undone.py", "tests/git/test_merges_of_main.py"): [
        ("a parent's merge of main hides no work", "if bases.real != since:", "if False:"),
    ],
    ("git/merge/undone.py", "tests/coordinator/test_squashed_work.py"): [
        (
            "a queued parent is to be squashed",
            'frozenset() if self._mirror.repo.merge_method == "squash" else ',
            "",
        ),
    ],
    ("coordinator/restore/lineage.py", "tests/coordinator/test_squashed_work.py"): [
        ("only a landing on record is linked", "list(filter(is_own, landings))", "landings"),
    ],
    ("git/merge/revert.py", "tests/coordinator/test_revert.py"): [
        ("a queued revert is clean without attributes", "if plain.is_clean or ", "if True or "),
    ],
    ("coordinator/approvals/admission.py", "tests/coordinator/test_what_is_approved.py"): [
        ("what lands meanwhile is not covered", " if commit not in landed)", ")"),
    ],
    ("coordinator/approvals/retry.py", "tests/coordinator/test_what_is_approved.py"): [
        ("a retry brings back nothing that was forced off", "lost.commits.get(c, 0) > change.id", "False"),
        ("nor what it can't tell from that", "change.id < lost.unknown_below", "False"),
    ],
    ("coordinator/restore/admin_commands.py", "tests/coordinator/test_what_is_approved.py"): [
        ("a restore recalls what was forced off", "if told.forced_off != own.forced_off:", "if False:"),
    ],
    ("git/origin/fence.py", "tests/coordinator/test_what_is_approved.py"): [
        ("a restore sees the loss of a push", "(self.orders and self.orders.main) or ", ""),
        ("a restore sees the loss of a landing", "next(reversed(self.commits), None)", "None"),
    ],
    ("coordinator/restore/recovery.py", "tests/coordinator/test_what_is_approved.py"): [
        ("a known loss keeps its id", "main_now.commit if is_told else None", "None"),
    ],
    ("git/origin/origin.py", "tests/coordinator/test_what_is_approved.py"): [
        ("a landing outdates the fence's main", 'replace(fence.orders, main="")', "fence.orders"),
    ],
    ("git/mirror/lost.py", "tests/coordinator/test_what_is_approved.py"): [
        ("a new leader fetches the lost tips", "await mirror.fetch(tips)", "pass"),
        ("a tip that is gone is no proof", "return [tip, UNREAD]", "return []"),
        ("nor is a lost squash without its commit", "*tips, *await _named_by(mirror, lost)]", "*tips]"),
        ("a later loss may hold an earlier one's root", "roots_suffice &= ", "roots_suffice = "),
        ("forgotten roots stand for nothing", "len(ends) < MOST_FORCED_OFF", "True"),
    ],
    ("audit/merge_checks.py", "tests/audit/test_checks.py"): [
        ("no part of squashed work is dropped", '"content", is_whole,', '"content", True,'),
        ("a refusal at assembly has a cause", '"conflict", has_cause,', '"conflict", True,'),
    ],
}
MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
