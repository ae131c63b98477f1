"""Knows a change again after a retry, a rebase or an amendment, so that it still owes the tests it failed.

A wrong match only runs more tests.
"""

from tollgate.core.model import Approval, Change, Span
from tollgate.core.state import State

# A fix comes on top of the commit that failed, so only the newest are looked for.
MOST_COMMITS = 50


def names(approval: Approval) -> list[str]:
    """Any of these may have been that of an earlier version."""
    return [*_own_names(approval), *(f"commit {commit}" for commit in approval.covers[1:MOST_COMMITS])]


def _own_names(approval: Approval) -> list[str]:
    title = approval.title and f"{approval.author}: {approval.title}"
    given = {"commit": approval.commit, "pull": approval.pull, "ref": approval.ref, "title": title}
    return [f"{kind} {name}" for kind, name in given.items() if name]


def left_by(state: State, ended: Change) -> dict[str, tuple[Span, ...]]:
    """By name, what a later version owes from now on. A landing repays what it had inherited."""
    if ended.state == "merged":
        return dict.fromkeys(_own_names(ended), ()) if ended.inherits else {}
    spans = state.failed_with.get(ended.commit)
    return dict.fromkeys(_own_names(ended), spans) if spans else {}
