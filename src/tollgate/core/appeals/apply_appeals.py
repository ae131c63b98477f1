"""The transitions of `State.appeals`. Only `apply` calls these."""

from tollgate.core import records as r
from tollgate.core.appeals.model import RUN_REASONS, Appeal, is_returnable, names_of
from tollgate.core.model import Build, Change
from tollgate.core.state import State
from tollgate.core.verdicts.passes_owed import NOTHING_OWED


def open_for(state: State, change: Change, verdict: Build | None, tree: str | None, at: float) -> None:
    """Does nothing unless the change has failed in a way that may yet be undone."""
    limits = state.thresholds
    is_settled = change.confirmation == "overturned" or change.retried_as
    if not limits.passes_to_overturn or change.state != "failed" or is_settled:
        return
    if change.reason == "parent":
        _wait_for_parents(state, change)
    elif change.reason in RUN_REASONS and verdict and tree:
        run = state.trend.usual_run_seconds(limits)
        waits = sorted([*(runs * run for runs in limits.rebuild_after_runs), limits.last_rebuild_seconds])
        rounds = [round((change.ended_at or at) + wait, 3) for wait in waits]
        # A restore brings back old verdicts too.
        if at < rounds[-1] + limits.appeal_grace_seconds:
            appeal = Appeal(
                tree=tree, base=verdict.base, job=verdict.job, shards=verdict.shards, rounds=rounds
            )
            if verdict.id in state.builds:
                appeal.patience = state.candidates[verdict.candidate].patience
            _open(state, change, appeal)


def _wait_for_parents(state: State, change: Change) -> None:
    parents = [*filter(None, map(state.changes.get, change.needs))]
    all_may_return = all(parent.retried_as or state.may_return(parent) for parent in parents)
    if is_returnable(change) and 0 < len(parents) == len(change.needs) and all_may_return:
        appeal = Appeal(parents={parent.id: parent.retried_as for parent in parents})
        for parent in parents:
            if not parent.retried_as:
                state.appeals[parent.id].children.append(change.id)
        appeal.is_won = all(appeal.parents.values())
        _open(state, change, appeal)


def _open(state: State, change: Change, appeal: Appeal) -> None:
    state.appeals[change.id] = appeal
    state.indexes.add_appeal(change, appeal)
    if len(state.appeals) > state.thresholds.most_appeals:
        close(state, next(iter(state.appeals)))


def close(state: State, id: int) -> None:
    """Those that waited for it are told of the change in its place, or else can't return either."""
    closing = [id]
    while closing:
        if not (appeal := state.appeals.pop(id := closing.pop(), None)):
            continue
        change = state.changes[id]
        state.indexes.remove_appeal(change)
        for child in appeal.children:
            if not change.retried_as:
                closing.append(child)
            elif waiting := state.appeals.get(child):
                waiting.parents[id] = change.retried_as
                waiting.is_won = all(waiting.parents.values())
                state.indexes.note_appeal(child, waiting)


def rebuild_ended(state: State, build: Build) -> None:
    id = build.change or 0
    if not (appeal := state.appeals.get(id)) or appeal.is_won:
        return
    # Otherwise its try is over.
    if build.id >= appeal.first_build:
        _count(state, appeal, build)
    state.indexes.note_appeal(id, appeal)
    if not appeal.rounds:
        close(state, id)


def _count(state: State, appeal: Appeal, build: Build) -> None:
    limits = state.thresholds
    has_passed = build.state == "passed" and state.candidates[build.candidate].tree == appeal.tree
    has_failed = not has_passed and _went_badly(build)
    if build.is_uncached and not has_failed:
        _time(appeal, build, has_passed=has_passed)
        has_failed = _may_hide_a_hang(appeal)
        if has_failed and appeal.spoilt_tries < limits.most_spoilt_tries:
            appeal.spoilt_tries += 1
            _begin_try(state, appeal)
            return
    if has_failed and appeal.opening:
        appeal.failed_tries += 1
        _begin_try(state, appeal)
        if appeal.failed_tries >= limits.tries_a_round:
            _end_round(state, appeal, build)
    elif has_failed:
        # While main fails too, the round only waits.
        if not (build.excused or state.doubt.failing):
            _end_round(state, appeal, build)
    elif build.is_uncached and has_passed:
        appeal.is_won = len(appeal.passes) >= appeal.passes_needed(limits)
    elif has_passed:
        appeal.opening = build.id
    else:
        appeal.losses += build.state == "lost"
        if appeal.losses >= limits.losses_a_round:
            _end_round(state, appeal, build)


def _went_badly(build: Build) -> bool:
    """One that was stopped counts too, or only a tree's lucky runs would ever end."""
    if build.state in ("passed", "failed") or build.failure or build.symptoms:
        return True
    return bool(build.aborted_on or build.by_error) and (not build.ci or build.ci.was_tried)


def _time(appeal: Appeal, build: Build, *, has_passed: bool) -> None:
    seconds = round(_seconds(build), 3)
    if has_passed:
        appeal.shortest_pass_seconds = (
            min(appeal.shortest_pass_seconds, seconds) if appeal.passes else seconds
        )
        appeal.passes.append(build.id)
    else:
        appeal.longest_stop_seconds = max(appeal.longest_stop_seconds, seconds)


def _may_hide_a_hang(appeal: Appeal) -> bool:
    """Any margin here would be a span of time in which a build can pass, and can't fail."""
    return bool(appeal.passes) and appeal.longest_stop_seconds > appeal.shortest_pass_seconds


def _seconds(build: Build) -> float:
    return (build.ended_at or 0) - (build.first_started_at or build.ended_at or 0)


def _end_round(state: State, appeal: Appeal, last: Build) -> None:
    """It stands for every round that was due when its last build was planned."""
    appeal.rounds = [due for due in appeal.rounds[1:] if due > last.planned_at]
    appeal.opening, appeal.failed_tries, appeal.losses = None, 0, 0
    _begin_try(state, appeal)


def _begin_try(state: State, appeal: Appeal) -> None:
    appeal.passes, appeal.first_build = [], state.next_build
    appeal.shortest_pass_seconds = appeal.longest_stop_seconds = 0.0


def upheld(state: State, record: r.Upheld) -> None:
    change = state.changes[record.change]
    change.confirmation = "confirmed"
    change.upheld_by = record.first_failure, record.control, record.build, record.last_control


def lapsed(state: State, record: r.Lapsed) -> None:
    appeal = state.appeals[record.change]
    state.changes[record.change].lapsed, appeal.is_won, appeal.passes = record.why, True, []
    state.indexes.note_appeal(record.change, appeal)


def overturned(state: State, record: r.Overturned) -> None:
    change = state.changes[record.change]
    change.no_return, change.retried_as = record.no_return, record.retried_as
    _overturn(state, change, record.passes)
    _bar_children(state, change)
    close(state, change.id)


def _overturn(state: State, change: Change, passes: tuple[int, ...]) -> None:
    change.confirmation, change.overturned_by = "overturned", passes
    if not change.lapsed:
        change.owed = NOTHING_OWED


def dropped(state: State, record: r.AppealDropped) -> None:
    change = state.changes[record.change]
    change.no_return = change.no_return or record.no_return
    _bar_children(state, change)
    close(state, change.id)


def called_off(state: State, record: r.CalledOff) -> None:
    change = state.changes[record.change]
    change.is_called_off, change.no_return, change.withdrawn_by = True, record.note, record.by
    _bar_children(state, change)


def _bar_children(state: State, change: Change) -> None:
    """If it will not return, then neither will those that wait for it."""
    barred = [change] if change.no_return and not change.retried_as else []
    while barred:
        appeal = state.appeals.get((parent := barred.pop()).id)
        for id in appeal.children if appeal else ():
            if id in state.appeals and not (child := state.changes[id]).no_return:
                child.no_return = f"it depends on change {parent.id}, which will not return by itself"
                barred.append(child)


def approved(state: State, change: Change) -> None:
    """It takes the place of the change that it retries, and keeps earlier ones of its work from returning."""
    if appeal := state.appeals.get(change.retry_of or 0):
        failed = state.changes[change.retry_of or 0]
        failed.retried_as = change.id
        if appeal.tree:
            _overturn(state, failed, tuple(appeal.passes))
        close(state, failed.id)
    if not (by_name := state.indexes.appeals_by_name):
        return
    alike = {id for name in names_of(change) for id in by_name.get(name, ())}
    # One that only waits for the failed change does not ask for its commit.
    held = {id for commit in change.covers for id in by_name.get(f"commit {commit}", ())} - {*change.needs}
    for earlier in map(state.changes.__getitem__, sorted(alike | held, reverse=True)):
        # Branches of two forks may have one name.
        is_other_pull = earlier.pull and change.pull and earlier.pull != change.pull
        is_same_work = earlier.id in held or earlier.commit == change.commit or not is_other_pull
        if is_same_work and change.id >= earlier.next_change and not earlier.no_return:
            earlier.no_return = f"its work has been approved again since, as change {change.id}"
            _bar_children(state, earlier)
