"""The transitions of `State.appeals`. Only `apply` calls these."""

from itertools import filterfalse

from tollgate.core import records as r
from tollgate.core.appeals.model import RUN_REASONS, Appeal, is_returnable, successor
from tollgate.core.appeals.pending import with_dependents
from tollgate.core.appeals.work import replaced_by
from tollgate.core.model import NOTHING_OWED, Build, Candidate, Change
from tollgate.core.proof import controls
from tollgate.core.quarantine.lists import has_verdicts_list
from tollgate.core.state import State

# A pass that is quicker than so many stopped builds leaves a score that never recovers.
MOST_STOPS = 100


def open_for(state: State, change: Change, verdict: Build | None, tree: str | None, at: float) -> None:
    """Opens an appeal, if the change has ended in a way that may yet be undone."""
    limits = state.thresholds
    is_settled = change.confirmation == "overturned" or change.retried_as
    if not limits.passes_to_overturn or is_settled:
        return
    if change.state == "withdrawn":
        if not change.is_taken_back:
            begin(state, change, Appeal(is_won=True))
    elif change.reason == "parent":
        _wait_for_parents(state, change)
    elif change.reason in RUN_REASONS and verdict and tree:
        run = state.usual_run_seconds
        waits = sorted([*(runs * run for runs in limits.rebuild_after_runs), limits.last_rebuild_seconds])
        rounds = [round((change.ended_at or at) + wait, 3) for wait in waits]
        # A restore brings back old verdicts too.
        if at < rounds[-1] + limits.appeal_grace_seconds or change.confirmation == "pending":
            appeal = Appeal(
                tree=tree, base=verdict.base, job=verdict.job, shards=verdict.shards, rounds=rounds
            )
            appeal.skipped, appeal.is_won = verdict.skipped, bool(change.lapsed)
            appeal.quarantine, appeal.withheld = verdict.quarantine, verdict.withheld
            if verdict.id in state.builds:
                appeal.patience = state.candidates[verdict.candidate].patience
                appeal.control_job = state.candidates[verdict.candidate].replaces
                if change.confirmation == "pending":
                    _keep_builds(state, state.candidates[verdict.candidate], appeal)
            begin(state, change, appeal)


def _keep_builds(state: State, suspect: Candidate, appeal: Appeal) -> None:
    """Lets the proof go on with its builds. One may have passed while the verdict was being pushed."""
    appeal.suspect = suspect.id
    own = state.chain_builds(suspect)
    for build in (*own, *controls.of(state, suspect)):
        build.is_kept = build.state == "running"
    appeal.opening = next((each.id for each in own if _opens_a_round(state, appeal, each)), None)


def _opens_a_round(state: State, appeal: Appeal, build: Build) -> bool:
    # Other jobs number their shards in another way.
    skipped = appeal.skipped if build.job == appeal.job else build.skipped
    is_alike = not state.selects_tests or (build.base, build.skipped) == (appeal.base, skipped)
    is_alike = is_alike and has_verdicts_list(build, appeal, build.subject or build.change or 0)
    return is_alike and build.job_kind == "chain" and _has_passed(state, appeal, build)


def _has_passed(state: State, appeal: Appeal, build: Build) -> bool:
    return build.state == "passed" and state.candidates[build.candidate].tree == appeal.tree


def _wait_for_parents(state: State, change: Change) -> None:
    if settle_child(state, change):
        appeal = Appeal(parents={id: successor(state.changes[id]) for id in change.needs})
        for id, followed in appeal.parents.items():
            if not followed:
                state.appeals[id].children.append(change.id)
        appeal.is_won = all(appeal.parents.values())
        begin(state, change, appeal)


def settle_child(state: State, change: Change) -> bool:
    """Sets the confirmation of a change that has failed for its parents, and returns whether it may return.

    It is pending if it may return with a parent that failed early.
    """
    parents = [*filter(None, map(state.changes.get, change.needs))]
    all_may_return = all(successor(each) or may_be_followed(state, each) for each in parents)
    change.left_for_check = bool(parents) and all(each.left_for_check for each in parents)
    change.confirmation = "pending" if any(map(_has_failed_early, parents)) else "confirmed"
    if not (may_return := is_returnable(change) and 0 < len(parents) == len(change.needs) and all_may_return):
        change.confirmation = "confirmed"
    change.failed_early = change.confirmation == "pending"
    return may_return


def may_be_followed(state: State, parent: Change) -> bool:
    """Whether it has no successor yet, and may get one."""
    return state.may_return(parent) or (parent.is_in_replacement and parent.id in state.appeals)


def _has_failed_early(change: Change) -> bool:
    """Whether its verdict came before the full proof, and has not been confirmed."""
    return change.confirmation == "pending" or bool(
        change.failed_early and successor(change) and not change.upheld_by
    )


def begin(state: State, change: Change, appeal: Appeal) -> None:
    state.appeals[change.id] = appeal
    state.indexes.add_appeal(change, appeal)
    if len(state.appeals) > state.thresholds.most_appeals:
        confirmed = (id for id in state.appeals if state.changes[id].confirmation != "pending")
        close(state, next(confirmed, 0))


def close(state: State, id: int) -> None:
    """Ends an appeal. Its waiting children learn of the change in its place, or can't return either."""
    closing = [id]
    while closing:
        if not (appeal := state.appeals.pop(id := closing.pop(), None)):
            continue
        change = state.changes[id]
        state.indexes.remove_appeal(change)
        if change.confirmation == "pending" and not appeal.tree:
            # Its parent did fail, so its own verdict was right.
            change.confirmation = "confirmed"
        is_overturned = change.confirmation == "overturned"
        followed = successor(change) or (appeal.approved_again_as if is_overturned else None)
        for child in filter(state.appeals.__contains__, appeal.children):
            if not followed:
                closing.append(child)
            else:
                waiting = state.appeals[child]
                waiting.parents[id] = followed
                # The nearest parent returns last.
                waiting.is_won = all(reversed(waiting.parents.values()))
                state.indexes.note_appeal(child, waiting)


def build_ended(state: State, build: Build) -> None:
    """Counts a build of an appeal, or one that was kept for it."""
    id = build.subject or build.change or 0
    if not (appeal := state.appeals.get(id)) or appeal.is_won:
        return
    is_pending = state.changes[id].confirmation == "pending"
    if (build.purpose, build.state) == ("proof_control", "failed"):
        # If a newer main has passed since, the fault may lie in the old one for good.
        is_outdated = 0 < appeal.landed_index < build.started_index
        appeal.control_failed_at = 0.0 if is_outdated else build.ended_at or 0.0
    if build.purpose == "rebuild" and build.is_uncached:
        _score(state, appeal, build)
        if appeal.opening and appeal.has_lost_round(state.thresholds):
            _end_round(appeal, build, is_pending=is_pending)
    elif appeal.opening or not (is_pending or build.purpose == "rebuild"):
        pass
    elif _opens_a_round(state, appeal, build):
        appeal.opening = build.id
    elif not is_pending and _is_the_last_opening(state, appeal, build):
        _end_round(appeal, build, is_pending=False)
    state.indexes.note_appeal(id, appeal)
    if not appeal.rounds:
        close(state, id)


def landed(state: State, at: float) -> None:
    """Notes a landing on each proof that has been pending for over a day. See `Appeal.landed_index`."""
    for id in state.indexes.pending_appeals:
        if at < (state.changes[id].ended_at or 0) + state.thresholds.pending_seconds:
            break
        state.appeals[id].landed_index = state.appeals[id].landed_index or state.index


def _is_the_last_opening(state: State, appeal: Appeal, build: Build) -> bool:
    """Whether the round ends with this opening build, which has not passed."""
    if _went_badly(build):
        # While main fails too, the round only waits.
        return not (build.excused or state.main_trouble.failing)
    if build.state == "lost":
        appeal.losses += 1
    return appeal.has_lost_round(state.thresholds)


def _score(state: State, appeal: Appeal, build: Build) -> None:
    """Counts a rebuild, even after its round has ended. To leave any out could favour a tree's lucky runs."""
    seconds = round(_seconds(build), 3)
    if _has_passed(state, appeal, build):
        appeal.shortest_pass_seconds = (
            min(appeal.shortest_pass_seconds, seconds) if appeal.passes else seconds
        )
        appeal.passes.append(build.id)
        if appeal.opening:
            appeal.round_passes += 1
    elif _went_badly(build):
        appeal.failures += 1
        if appeal.opening:
            appeal.round_failures += 1
    else:
        if appeal.opening and build.state == "lost":
            appeal.losses += 1
        appeal.stops = sorted([*appeal.stops, seconds])[-MOST_STOPS:]
    # A stopped build may have hung. Any margin would be a span in which a build can pass, and can't fail.
    # It may as well have been sound, so it does not bring the round's end closer.
    while appeal.passes and appeal.stops and appeal.stops[-1] > appeal.shortest_pass_seconds:
        appeal.stops.pop()
        appeal.failures += 1
    appeal.is_won = not appeal.passes_lacking(state.thresholds)


def _went_badly(build: Build) -> bool:
    """Whether a build that did not pass counts as a failure. A stopped one does if it showed trouble."""
    if build.state in ("passed", "failed") or build.failure or build.symptoms:
        return True
    return bool(build.aborted_on or build.by_error) and (not build.ci or build.ci.was_tried)


def _seconds(build: Build) -> float:
    return (build.ended_at or 0) - (build.first_started_at or build.ended_at or 0)


def _end_round(appeal: Appeal, last: Build, *, is_pending: bool) -> None:
    """Ends it, and each that was due when its last build was planned. A proof's round is an extra one."""
    if not is_pending:
        appeal.rounds = [due for due in appeal.rounds[1:] if due > last.planned_at]
    appeal.opening, appeal.round_passes, appeal.round_failures, appeal.losses = None, 0, 0, 0


def upheld(state: State, record: r.Upheld) -> None:
    """Confirms a pending verdict, and those of the changes that failed only for it. Its rounds go on."""
    change, appeal = state.changes[record.change], state.appeals[record.change]
    change.upheld_by = record.first_failure, record.control, record.build, record.last_control
    # The proof stands for the rounds that fell due meanwhile.
    appeal.rounds = [due for due in appeal.rounds if due > record.at] or appeal.rounds[-1:]
    appeal.suspect = None
    state.indexes.pending_appeals.pop(change.id, None)
    state.indexes.note_appeal(change.id, appeal)
    confirmed = _confirm_with_dependents(state, change)
    # With no pull request, it could have returned only while it was pending. So could those that wait for it.
    for each in confirmed:
        if not each.pull and (unwanted := state.appeals.get(each.id)):
            for id in unwanted.children if each is change else [each.id]:
                close(state, id)


def _confirm_with_dependents(state: State, upheld: Change) -> list[Change]:
    """Returns those that it confirms. A parent has a lower id than its children, so one pass is enough."""
    upheld.confirmation = "confirmed"
    confirmed, reached = [upheld], set(state.appeals[upheld.id].children)
    waiting = sorted(id for id in with_dependents(state, upheld.id) if id in state.appeals)[1:]
    parents = map(state.changes.get, set[int]().union(*(state.appeals[id].parents for id in waiting)))
    unconfirmed = {each.id for each in parents if each and _has_failed_early(each)}
    for id in waiting:
        child, appeal = state.changes[id], state.appeals[id]
        if id in reached and child.failed_early and unconfirmed.isdisjoint(appeal.parents):
            child.confirmation, child.failed_early = "confirmed", False
            confirmed.append(child)
            reached.update(appeal.children)
            unconfirmed.discard(id)
    return confirmed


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
    change.called_off_at = change.called_off_at or record.at
    _bar_children(state, change)
    taken_back(state, change)


def taken_back(state: State, change: Change) -> None:
    """Only a later request may queue a withdrawn commit, so no earlier change returns with it inside."""
    if not state.thresholds.passes_to_overturn:
        return
    holding = *state.indexes.appealed_holders.get(change.commit, ()), *state.holders.get(change.commit, ())
    for other in (state.changes[id] for id in holding if id < change.id):
        if not other.no_return:
            other.no_return = f"it holds the commit of change {change.id}, which has been withdrawn since"
            _bar_children(state, other)


def _bar_children(state: State, change: Change) -> None:
    """If it will not return, then neither will those that wait for it."""
    barred = [change] if change.no_return and not change.retried_as else []
    seen = set[int]()
    while barred:
        appeal = state.appeals.get((parent := barred.pop()).id)
        is_final = appeal and not (appeal.approved_again_as or parent.is_in_replacement)
        children = appeal.children if appeal and is_final else ()
        for id in filterfalse(seen.__contains__, children):
            seen.add(id)
            if id in state.appeals and not (child := state.changes[id]).no_return:
                child.no_return = f"it depends on change {parent.id}, which will not return by itself"
                barred.append(child)


def approved(state: State, change: Change) -> None:
    """A new change takes the place of one that it retries, or keeps earlier ones of its work out."""
    if appeal := state.appeals.get(change.retry_of or 0):
        failed = state.changes[change.retry_of or 0]
        failed.retried_as = change.id
        if appeal.tree:
            _overturn(state, failed, tuple(appeal.passes))
        close(state, failed.id)
    # A return is no new request.
    if change.retry_of or not state.thresholds.passes_to_overturn:
        return
    replaced = [*replaced_by(change, state.indexes.open_work.akin_to(change), state.changes)]
    for earlier, why in replaced:
        earlier.no_return = why
        if change.work is not None:
            earlier.replaced_by, earlier.is_in_replacement = change.id, earlier.commit in change.covers
        elif earlier.commit == change.commit and (appeal := state.appeals.get(earlier.id)) and appeal.tree:
            appeal.approved_again_as = change.id
    for earlier, _ in replaced:
        _bar_children(state, earlier)
