"""How a landing's changes will have ended once it is confirmed. Its push takes that to the origin."""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from tollgate.core.appeals.apply_appeals import settle_child
from tollgate.core.appeals.model import RUN_REASONS, Appeal
from tollgate.core.model import Change, Landing, Rejection, Step
from tollgate.core.state import State
from tollgate.core.verdicts.explanation import explanation


def foreseen_endings(state: State, landing: Landing, commits: Sequence[str], now: float) -> Iterator[Change]:
    """In the queue's order. `commits` has one for each step."""
    # A whole copy would take seconds. These, and main, are all that one ending changes for the next.
    then = replace(state, changes=dict(state.changes), queue=list(state.queue), appeals=dict(state.appeals))
    landed, made = set[str](), iter(commits)
    for part in landing.parts:
        if isinstance(part, Rejection):
            yield _failed(then, part, landed, now)
            continue
        then.main = next(made)
        for change in _merged(then, part, now):
            then.changes[change.id] = change
            then.queue.remove(change.id)
            landed.update(change.covers)
            yield change


def _ended(then: State, id: int, build: int, now: float) -> Change:
    return replace(then.changes[id], build=build, ended_at=now, next_change=then.next_change)


def _merged(then: State, step: Step, now: float) -> list[Change]:
    outcome = {"state": "merged", "merged_as": then.main, "because_of": (), "evidence": ()}
    ended = (_ended(then, id, step.build, now) for id in step.changes)
    return [replace(each, note=step.note_for(each.id), **outcome) for each in ended]


def _failed(then: State, rejection: Rejection, landed: set[str], now: float) -> Change:
    change = then.changes[rejection.change] = _ended(then, rejection.change, rejection.build, now)
    change.state, change.reason, change.failed_on = "failed", then.builds[rejection.build].reason, then.main
    change.owed = then.passes_left_by_verdict(then.builds[rejection.build])
    change.control, change.note = rejection.control, rejection.note
    if rejection.is_pending:
        change.confirmation, change.failed_early = "pending", True
    merged = {id for id in change.needs if id in then.changes and then.changes[id].merged_as}
    change.needs = tuple(id for id in change.needs if id not in merged)
    change.landed_meanwhile = tuple(
        commit for commit in change.covers if commit in landed or not then.may_bring(change, commit)
    )
    if change.reason in RUN_REASONS or (change.reason == "parent" and settle_child(then, change)):
        then.appeals[change.id] = Appeal()
    change.because_of, change.evidence = explanation(then, change, change.because_of, change.evidence)
    return change
