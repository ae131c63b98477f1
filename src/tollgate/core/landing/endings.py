"""What is written on a change when it ends.

`apply` writes it once the outcome of a push is on record. The push itself must already take the same endings
to the origin, for a restore, so `foreseen_endings` writes them on copies, with the same functions.
"""

from collections.abc import Container, Iterator, Sequence
from copy import copy

from msgspec.structs import replace

from tollgate.core import records as r
from tollgate.core.appeals.apply_appeals import settle_child
from tollgate.core.appeals.model import RUN_REASONS, Appeal
from tollgate.core.explain.explanation import explanation
from tollgate.core.model import Change, ChangeState, Landing, Rejection, Step
from tollgate.core.state import State


def mark_ended(
    state: State, change: Change, ending: ChangeState, at: float, landed: Container[str] = ()
) -> None:
    """`landed` are any commits that have reached main, though `State.holders` does not show that yet."""
    change.state, change.ended_at, change.next_change = ending, at, state.next_change
    if ending != "merged":
        change.landed_meanwhile = tuple(
            commit for commit in change.covers if commit in landed or not state.may_bring(change, commit)
        )
    if ending != "failed":
        change.because_of, change.evidence, change.no_return = (), (), ""


def mark_merged(state: State, change: Change, step: Step, commit: str) -> None:
    change.merged_as, change.build, change.note = commit, step.build, step.note_for(change.id)
    if not state.candidates[state.builds[step.build].candidate].is_waived:
        change.waiver = None


def mark_failed(state: State, change: Change, verdict: Rejection | r.Rejected, main: str) -> None:
    deciding = state.builds[verdict.build]
    change.build, change.reason, change.failed_on = deciding.id, deciding.reason, main
    change.control, change.note = verdict.control, verdict.note
    change.owed = state.passes_left_by_verdict(deciding)
    if verdict.is_pending:
        change.confirmation, change.failed_early = "pending", True


def foreseen_endings(
    state: State, landing: Landing, commits: Sequence[str], now: float
) -> Iterator[tuple[Change, Appeal | None]]:
    """How a landing's changes will have ended once it is confirmed, in the queue's order, and their appeals.

    `commits` has one for each step.
    """
    # A whole copy would take seconds. These, and main, are all that one ending changes for the next.
    then = replace(state, changes=dict(state.changes), queue=list(state.queue), appeals=dict(state.appeals))
    landed, made = set[str](), iter(commits)
    for part in landing.parts:
        if isinstance(part, Rejection):
            yield _foresee_failure(then, part, landed, now), then.appeals.get(part.change)
            continue
        then.main = next(made)
        for id in part.changes:
            change = then.changes[id] = copy(then.changes[id])
            mark_ended(then, change, "merged", now)
            mark_merged(then, change, part, then.main)
            then.queue.remove(id)
            landed.update(change.covers)
            yield change, None


def _foresee_failure(then: State, rejection: Rejection, landed: set[str], now: float) -> Change:
    change = then.changes[rejection.change] = copy(then.changes[rejection.change])
    mark_ended(then, change, "failed", now, landed)
    mark_failed(then, change, rejection, then.main)
    # `apply` does the rest with the state's other tables, which are not copied here.
    merged = {id for id in change.needs if id in then.changes and then.changes[id].merged_as}
    change.needs = tuple(id for id in change.needs if id not in merged)
    if change.reason in RUN_REASONS:
        failed = then.candidates[then.builds[rejection.build].candidate]
        then.appeals[change.id] = Appeal(patience=failed.patience, control_job=failed.replaces)
    elif change.reason == "parent" and settle_child(then, change):
        then.appeals[change.id] = Appeal(parents={id: then.changes[id].retried_as for id in change.needs})
    change.because_of, change.evidence = explanation(then, change, change.because_of, change.evidence)
    return change
