"""The checks that exactly the approved work lands, each with the one file that should notice."""

from tests.mutations.mutation import Mutation

UNDONE = "tests/git/test_undone_work.py"
LISTED = {
    ("git/merge/undone.py", UNDONE): [
        ("each step is looked at", "if was != now:", "if False:"),
        ("a conflict leaves a file in doubt", 'path.decode(errors="replace") not in conflicts', "True"),
        ("git does not settle a line that is back", "if found[path] is not Fate.BACK:", "if True:"),
        ("a draft is not back", "Versions(draft, old, new)", "Versions(work.before, old, new)"),
        ("each queued change is a step", "return [*futures, onto]", "return [onto]"),
        ("a long queue is gone through", "while heads[0] in graph:", "while False:"),
        ("a moved file arrives whole", "olds == {ABSENT} or ", ""),
        ("a child's move takes nothing back", "if path in moved", "if False"),
        ("a deleted file is followed", "deleted.keys() - moves.keys()", "set()"),
        ("files past the limit are not excused", "if len(files) > MOST_FILES or not", "if not"),
        ("steps past the limit are not excused", "return self._steps_left >= 0", "return True"),
    ],
    ("git/merge/undone.py", "tests/coordinator/test_squashed_work.py"): [
        (
            "a queued parent is to be squashed",
            'frozenset() if self._mirror.repo.merge_method == "squash" else ',
            "",
        ),
    ],
    ("git/mirror/ancestry.py", "tests/coordinator/test_squashed_work.py"): [
        ("every side of a merge is looked at", '"--simplify-merges", ', ""),
    ],
    ("git/mirror/ancestry.py", "tests/git/test_dates.py"): [
        ("a file's edits are those since the fork", "filter(newer.__contains__, found)", "found"),
    ],
    ("git/merge/line_diffs.py", UNDONE): [
        ("only text is counted", "None if file in binary else each", "each")
    ],
    ("git/merge/rewrites.py", UNDONE): [
        ("a mode is work", "elif has_lost_mode or not", "elif not"),
        ("a removed line is not back elsewhere", "if named and 2 * ", "if False and 2 * "),
        ("a common line is known by its neighbours", "if not is_known or (", "if False and ("),
        ("a deleted line is not back reworded", "if _revives(diffs, before, edited, later):", "if False:"),
        ("a new file is mostly there", "if not is_evident and len", "if before and len"),
        ("only others' lines excuse a blank", "if not (named or lines).isdisjoint(opposite):", "if False:"),
        (
            "a neighbour's words are no trace",
            "return any(_is_cut_back(",
            "return False and any(_is_cut_back(",
        ),
        ("a line drops no word", "return any(not _dropped(", "return False and any(not _dropped("),
        ("a neighbour hides no word", ".difference(then).intersection(now):", " and False:"),
        ("a rewriting drops no line", "len(new) >= len(old)", "True"),
        ("a rewriting drops no word", 'kind == "delete"', "False"),
        ("an inserted line needs a likeness", "_likeness(line, new) >= LIKE_INSERTED", "True"),
        ("a rewriting brings no word back", "_in_common(first, now) > _in_common(first, then) or ", ""),
        ("added words leave a trace", "added.isdisjoint(now)", "False"),
    ],
    ("coordinator/landing/lineage.py", "tests/coordinator/test_squashed_work.py"): [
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
    ("coordinator/landing/orders.py", "tests/coordinator/test_what_is_approved.py"): [
        ("a restore recalls what was forced off", "if told.forced_off != own.forced_off:", "if False:"),
    ],
    ("coordinator/landing/recovery.py", "tests/coordinator/test_what_is_approved.py"): [
        ("a restore sees the loss of a push", "(fence.orders and fence.orders.main) or ", ""),
        ("a restore sees the loss of a landing", "next(reversed(fence.commits), None)", "None"),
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
    ("coordinator/storage/upgrade.py", "tests/upgrade/test_old_failures.py"): [
        ("the upgrade recalls the changes ahead", "if _is_missing(each, change))", "if False)"),
    ],
    ("git/origin/endings.py", "tests/upgrade/test_old_failures.py"): [
        ("the origin gets what the upgrade recalls", "each.change.commit not in failed", "True"),
    ],
    ("audit/merge_checks.py", "tests/audit/test_checks.py"): [
        ("no part of squashed work is dropped", '"content", not paths,', '"content", True,'),
        ("a refusal at assembly has a cause", '"conflict", has_cause,', '"conflict", True,'),
    ],
}
MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
