"""Why a change failed, in the words that the command line, the dashboard and a pull request all use."""

import re
from collections.abc import Sequence
from datetime import UTC, datetime

FAILURES = {
    "tests": "its tests failed",
    "timeout": "its tests ran out of time",
    "conflict": "it conflicts with what has landed",
    "parent": "a change that it depends on did not land",
    "unbuildable": "it can't be checked out, or its runs keep ending without a result",
    "refused": "the git host refuses it",
    "jobs_file": "it leaves the jobs file missing or invalid",
}
MOST_LISTED = 5
HOW_TO_DECLARE = (
    "set runs_all_tests = true if it runs every test anyway, or selects_tests = true only if its choice"
    " of tests follows dependencies, as Bazel's, Nx's and Pants's can"
)

NOT_CONFIRMED = "not yet confirmed"
# Why a failed change will not return.
FORCED_OFF = "the main on which it failed has been forced off the branch, so its tree is not built again"
JOBS_EDITED = "the jobs have been edited since it failed, so its tree is not built again"
LIST_LOST = "a restore has lost the quarantine list with which it failed, so its tree is not built again"
NOT_REBUILT = (FORCED_OFF, JOBS_EDITED, LIST_LOST)
# This opens the note of a change that is out of the queue only for a pending check.
MAY_RETURN = "it may return once the forge clears it: "


def naming(branch: str, own_words: str) -> str:
    """The gate's sentences call its branch main. Text from anyone else must be added afterwards."""
    return re.sub(r"(?<![\w/.-])main(?![\w/-])", lambda _: branch, own_words)


def listed(items: Sequence[str]) -> str:
    """Joins them as a sentence would: "a, b and c", or "a, b, c, d, e and 4 more"."""
    if len(items) > MOST_LISTED:
        items = [*items[:MOST_LISTED], f"{len(items) - MOST_LISTED} more"]
    return " and ".join(filter(None, [", ".join(items[:-1]), *items[-1:]]))


def sees_every_file(undeclared: Sequence[str]) -> str:
    """Takes `Config.undeclared` or `Config.seeing_every_file`."""
    return f"Every file shows in the diff of {listed(undeclared)}, so that no choice of tests hides a failure"


def every_file_notice(undeclared: Sequence[str]) -> str:
    """For an operator. It takes `Config.undeclared`."""
    return (
        f"{sees_every_file(undeclared)}. If it reads that diff, it runs again on the true one. To save that"
        f" time, {HOW_TO_DECLARE}, or else sees_every_file = true. {own_changes(undeclared)}."
    )


def own_changes(undeclared: Sequence[str]) -> str:
    true_base = "its merge base with the branch" if "[ci]" in undeclared else "$TOLLGATE_TRUE_BASE"
    return (
        f"A lint or a rule about which files changed must compare with {true_base},"
        " or it takes every file for a changed one"
    )


def duration(seconds: float) -> str:
    if seconds < 100:
        return f"{max(seconds, 0):.0f}s"
    return f"{seconds / 60:.0f}m" if seconds < 6000 else f"{seconds / 3600:.1f}h"


def moment(at: float) -> str:
    return f"{datetime.fromtimestamp(at, UTC):%Y-%m-%d %H:%M:%S} UTC"


def named_changes(ids: Sequence[int]) -> str:
    """Each id has its own noun, so that a page can link it."""
    return listed([f"change {id}" for id in ids])


def why_overturned(lapsed: str) -> str:
    if lapsed:
        return f"its proof could not be completed ({lapsed})"
    return "the same tree then passed again and again"


def failure_cause(reason: str, because_of: Sequence[int], passes_alone: bool = False) -> str:
    others = named_changes(because_of)
    if not others:
        return FAILURES[reason] + (", though the commit passes alone" if passes_alone else "")
    if reason == "parent":
        return f"it depends on {others}, which did not land"
    if reason == "conflict":
        return f"it conflicts with {others}"
    return f"{FAILURES[reason]} together with {others}"
