"""Every transition of the state. It judges only by the record's `Thresholds`, so a replay agrees."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import filterfalse

import msgspec

from tollgate.core import records as r
from tollgate.core import rising_ids
from tollgate.core.appeals import apply_appeals, apply_restores
from tollgate.core.health import apply_health
from tollgate.core.landing import debts, endings, urgency
from tollgate.core.losses import ci_losses
from tollgate.core.losses import lost_builds as losses
from tollgate.core.model import (
    HUNG,
    MOST_OFF_MAIN,
    NOTHING_OWED,
    Approval,
    Build,
    Candidate,
    Change,
    ChangeState,
    ConfirmedPush,
    LostShard,
    ShardResult,
)
from tollgate.core.pausing import apply_pauses
from tollgate.core.quarantine import lists as quarantine
from tollgate.core.selection import apply_jobs, diffs
from tollgate.core.side_builds.advice import apply_advice
from tollgate.core.side_builds.apply_side_builds import apply_side
from tollgate.core.state import BUILD_ID_GAP, State


def apply(state: State, record: r.Record) -> None:
    """Changes the state by one record. It checks no rule, since the record is already a fact."""
    # The indexes are made at their first use, which must not be in the middle of a transition.
    _ = state.indexes
    state.index += 1
    # A clock that went back must not hide a stall.
    if record.at < state.progress_at:
        state.progress_at = record.at
    if record.at < state.stall_from:
        state.stall_from = record.at
    match record:
        # Candidates and builds come first, since their records are by far the commonest.
        case r.Extended():
            _extend(state, record)
        case r.Assembled():
            candidate = state.candidates[record.candidate]
            _set_tree(state, candidate, record.tree)
            apply_jobs.assembled(state, candidate, record)
            for build in state.builds_of(candidate):
                _count_attempt(state, build)
        case r.Planned():
            _plan(state, record)
        case r.ShardEnded():
            _end_shard(state, state.builds[record.build], record.result)
        case r.ShardPrepares():
            state.builds[record.build].began[record.shard] = None if record.preparing else record.at
        case r.ShardMoved():
            _move_shard(state.builds[record.build], record)
        case r.SymptomSeen():
            state.builds[record.build].symptoms.append(record.symptom)
            _note_sign(state, state.builds[record.build], record.symptom.test or HUNG)
            _note_named(state, state.builds[record.build], record.symptom.test)
        case r.Scoped():
            build = state.builds[record.build]
            build.skipped, build.is_scoped = record.skipped, True
        case r.Prioritized():
            state.builds[record.build].priority = record.priority
        case r.Started():
            build = state.builds[record.build]
            build.state, build.seats, build.ci = "running", record.seats, record.ci
            build.started_at, build.started_index = record.at, state.index
        case r.CiRepeated():
            build = state.builds[record.build]
            build.ci = msgspec.structs.replace(record.ci, earlier=build.ci)
        case r.CheckReported():
            build = state.builds[record.build]
            build.ci = build.ci and build.ci.after(record.check)
        case r.BuildEnded():
            _end_build(state, record)
        case r.Conflicted():
            _conflict(state, record)
        case r.Refused():
            candidate = state.candidates[record.candidate]
            candidate.broken, candidate.note = "refused", record.note
            _void(state, candidate.children.values(), f"the host refuses change {candidate.change}")
        case r.Awaited():
            state.awaited_instead = record.change
        case r.Voided():
            with diffs.keeping_bases(state):
                _void(state, [record.candidate], record.why)

        # Changes, from their approval to their verdict and its appeal.
        case r.Approved():
            _approve(state, record)
            apply_appeals.approved(state, state.changes[record.approval.id])
            _inherit(state, state.changes[record.approval.id])
            apply_jobs.approved(state, state.changes[record.approval.id])
        case r.KeyAdded():
            change = state.changes[record.change]
            change.other_keys += (record.key,)
            if record.by not in ("", change.by, *change.also_by):
                change.also_by += (record.by,)
            state.keys[record.key] = record.change
        case r.Promoted():
            _promote(state, record)
            apply_pauses.note_order(state)
        case r.Withdrawn():
            _withdraw(state, record)
        case r.Explained():
            change = state.changes[record.change]
            change.because_of, change.evidence = record.because_of, record.evidence
        case r.Searched():
            change = state.changes[record.change]
            change.finding, change.passed_alone = record.finding, record.passed_alone
            change.searched = record.is_final
        case r.Rejected():
            _fail(state, record)
        case r.Upheld():
            apply_appeals.upheld(state, record)
        case r.Lapsed():
            apply_appeals.lapsed(state, record)
        case r.Overturned():
            apply_appeals.overturned(state, record)
        case r.CalledOff():
            apply_appeals.called_off(state, record)
        case r.AppealDropped():
            apply_appeals.dropped(state, record)
        case r.Arrived():
            _arrive(state, record)

        # Main, and its jobs.
        case r.LandingIntended():
            state.landing = record.landing
        case r.Landed():
            _land(state, record)
            apply_appeals.landed(state, record.at)
        case r.LandingCancelled():
            state.landing = None
        case r.MainMoved():
            _move_main(state, record)
        case r.Reached():
            _reach(state, set(record.commits))
        case r.Configured():
            apply_jobs.configured(state, record)
            state.merge_method = record.merge_method
            tree = state.root.tree if state.main else None
            if state.thresholds.is_strict_on_luck:
                diffs.lose_bases(state)
            _new_root(state, record.root, state.main, tree, "the job definitions or the merge method changed")
        case r.JobsDefined():
            apply_jobs.defined(state, record)
        case r.JobsForgotten():
            apply_jobs.forgotten(state, record)
        case r.Waived():
            _waive(state, record)
        case r.WaiverEnded():
            state.waivers.pop(record.commit, None)

        # Terms and restores.
        case r.Elected():
            if record.jobs_say_sealed:
                state.awaits_sealing_choice = False
            state.epoch, state.format, state.thresholds = record.epoch, record.format, record.thresholds
            state.trend.elected_index = state.index
            apply_health.file_passes_by_job(state, record.shard_jobs or ())
        case r.Recovered():
            _recover(state, record)
        case r.AftermathRecovered():
            apply_restores.caught_up(state, record)
        case r.ListRecovered():
            state.quarantine.listings.setdefault(record.version, {}).update(record.tests)
        case r.AftermathsSaved():
            apply_restores.saved(state, record)
        case r.DebtsRecovered():
            debts.recovered(state, record)
        case r.CaughtUp():
            _end_restore(state, record)
        case r.EndingsSaved():
            state.unsaved.difference_update(record.changes)
            state.newest_endings = record.newest
            state.last_endings = record.last or record.newest or state.last_endings
        case r.Restored():
            _skip_ids(state, record)
            _void(state, apply_jobs.restored(state), "a restore has ended its waiver")

        # Pauses, and an admin's other orders.
        case r.Paused():
            apply_pauses.pause(state, record)
        case r.PausePlanned():
            apply_pauses.plan_pause(state, record)
        case r.PauseCancelled():
            apply_pauses.unplan_pause(state, record.id)
            apply_pauses.note_order(state)
        case r.Resumed():
            apply_pauses.resume(state, record)
        case r.PoolLost():
            apply_pauses.end_pause_over(state, record.change)
            state.resumed_index, state.pool_lost_over = state.index, record.change
        case r.PauseChanged():
            apply_pauses.pause_changed(state, record)
        case r.Drained():
            if record.drained:
                state.drained.add(record.machine)
            else:
                state.drained.discard(record.machine)
            apply_pauses.note_order(state)
        case r.Quarantined() | r.Unquarantined():
            quarantine.edit(state, record)
        case r.TestsWithheld():
            state.builds[record.build].withheld = record.withheld
        case r.ForcedOff():
            apply_pauses.forced_off(state, record)
        case r.MergesLost():
            state.off_main = dict(sorted((state.off_main | record.changes).items())[-MOST_OFF_MAIN:])
            state.off_main_at = record.at
        case r.MergesBack():
            for id in record.changes:
                state.off_main.pop(id, None)

        # The rest decide nothing.
        case r.LadderOpened() | r.Witnessed() | r.Proved() | r.LadderClosed() | r.PathsDeclared():
            pass
        case r.Learned():
            state.memories[record.policy] = record.memory
        case r.Archived():
            _evict(state, record)
        case _:
            apply_side(state, record)
            apply_advice(state, record)


def _approve(state: State, record: r.Approved) -> None:
    at = record.first_at or record.pinned_at or record.at
    change = Change(**msgspec.structs.asdict(record.approval), approved_at=at, place=record.approval.id)
    state.changes[change.id] = change
    if not state.queue:
        state.progress_at = record.at
    state.queue.insert(state.position(change), change.id)
    state.trend.add_approval(at, _queue_length(state))
    state.keys[change.key] = change.id
    state.indexes.add_queued(change)
    state.next_change = max(state.next_change, change.id + 1)
    _cover(state, change)
    note_needs(state, change)


def _inherit(state: State, change: Change) -> None:
    """Gives the change the passes that its commit's last approval owed.

    Admission has looked for that approval too, but it may have ended since.
    """
    if earlier := state.indexes.ended.get(change.commit):
        handed_on = state.changes[max(earlier)].handed_on
        change.inherited = max(handed_on, change.inherited, key=lambda each: each.passes)


def _queue_length(state: State) -> int | None:
    """The length to chart. There is none while a restore replays the past, since the queue differed."""
    return len(state.queue) if state.known_below is None else None


def note_needs(state: State, change: Change) -> None:
    for need in change.needs:
        state.needed_by.setdefault(need, set()).add(change.id)


def _forget_needs(state: State, change: Change) -> None:
    for need in change.needs:
        state.needed_by[need].discard(change.id)
    for need in {need for need in change.needs if not state.needed_by[need]}:
        del state.needed_by[need]


def _lengthen_timeout(state: State, commit: str) -> None:
    longer = state.patience.pop(commit, 1) * state.thresholds.retry_timeout_factor
    state.patience[commit] = min(longer, state.thresholds.most_timeout_factor)
    if len(state.patience) > state.thresholds.remembered_timeouts:
        del state.patience[next(iter(state.patience))]


def _cover(state: State, change: Change) -> None:
    for commit in change.covers:
        state.holders.setdefault(commit, []).append(change.id)


def _uncover(state: State, change: Change) -> None:
    """Takes it off the holders of its commits. No earlier approval brings back one that has merged."""
    for commit in change.covers:
        rising_ids.discard(holders := state.holders.get(commit, []), change.id)
        if not holders or change.state == "merged":
            state.holders.pop(commit, None)


def _reach(state: State, commits: set[str]) -> None:
    for commit in commits:
        state.holders.pop(commit, None)
    for change in map(state.changes.__getitem__, state.queue):
        if not commits.isdisjoint(change.covers):
            change.covers = tuple(commit for commit in change.covers if commit not in commits)


def _promote(state: State, record: r.Promoted) -> None:
    for id in record.changes:
        if record.urgent or not state.changes[id].urgent:
            state.changes[id].urgent, state.changes[id].promoted_by = record.urgent, record.by
            state.changes[id].taken_along = id in record.taken_along
    if tuple(state.queue[: len(record.changes)]) != record.changes:
        with _keeping_failures(state), diffs.keeping_bases(state):
            _put_first(state, record)
    urgency.drop_needless(state)


def _put_first(state: State, record: r.Promoted) -> None:
    state.progress_at = record.at
    first = min(0, state.changes[state.queue[0]].place) - len(record.changes)
    for place, id in enumerate(record.changes, start=first):
        state.changes[id].place = place
    state.queue.sort(key=lambda id: state.changes[id].place)
    # A gate that takes over gets its promotions before it first reads main.
    if state.main:
        _follow(state, record.changes, f"change {record.changes[-1]} was promoted")


def _follow(
    state: State, changes: Sequence[int], why: str, *, keeps_failures: bool = True
) -> Candidate | None:
    """Walks from the root through `changes`, and voids every branch off that path."""
    candidate: Candidate | None = state.root
    for change in changes:
        if candidate is not None:
            others = [child for other, child in candidate.children.items() if other != change]
            _void(state, others, why, keeps_failures=keeps_failures)
            candidate = state.child(candidate, change)
    return candidate


def _conflict(state: State, record: r.Conflicted) -> None:
    candidate = state.candidates[record.candidate]
    candidate.broken = "jobs_file" if record.breaks_jobs_file else "conflict"
    candidate.conflicts = record.paths
    candidate.rivals, candidate.note = record.rivals, record.note
    what = "breaks the jobs file" if record.breaks_jobs_file else "does not merge there"
    _void(state, candidate.children.values(), f"change {candidate.change} {what}")


def _waive(state: State, record: r.Waived) -> None:
    apply_jobs.waived(state, record)
    if (waived := state.changes.get(record.change)) and waived.state == "queued":
        edits = [id for id in waived.candidates if id in state.candidates]
        edits = [id for id in edits if state.candidates[id].replaces == record.waiver.jobs]
        _void(state, edits, f"main's jobs were waived for change {waived.id}", keeps_failures=False)


def _void(state: State, tops: Iterable[int], why: str, *, keeps_failures: bool = True) -> None:
    """Marks these candidates, and all on top of them, as unable to land or fail anything."""
    for top in tops:
        if top in state.candidates:
            voided = [*state.subtree(state.candidates[top])]
            if keeps_failures and state.thresholds.is_strict_on_luck:
                _keep_failures(state, voided)
            for candidate in voided:
                candidate.void = why
                if candidate.builds:
                    _review_builds(state, candidate)


def _keep_failures(state: State, voided: Iterable[Candidate]) -> None:
    """Each queued change still owes for its failures on these trees, unless a change ahead explains them."""
    with_failures = state.indexes.with_failures
    for candidate in (each for each in voided if each.builds and each.change in with_failures):
        change = state.changes.get(candidate.change or 0)
        if not (
            change and change.state == "queued" and candidate.tree and _has_sound_prefix(state, candidate)
        ):
            continue
        if state.lacks_passes(candidate) and (left := state.passes_left_by([candidate])).passes:
            change.owed_by_tree[candidate.tree] = left


def _review_builds(state: State, candidate: Candidate) -> None:
    state.indexes.builds_to_review |= state.live_builds.intersection(candidate.builds)


def _set_tree(state: State, candidate: Candidate, tree: str | None) -> None:
    for _ in state.builds_of(candidate):
        state.indexes.move(candidate.tree, tree)
    candidate.tree = tree


def _fail(state: State, record: r.Rejected) -> None:
    change, deciding = _end_change(state, record.change, "failed", record.at), state.builds[record.build]
    state.unsaved.add(change.id)
    endings.mark_failed(state, change, record, record.main)
    apply_jobs.failed(state, change)
    if change.reason == "timeout":
        _lengthen_timeout(state, change.commit)
    apply_appeals.open_for(state, change, deciding, state.candidates[deciding.candidate].tree, record.at)


def _withdraw(state: State, record: r.Withdrawn) -> None:
    change = _end_change(state, record.change, "withdrawn", record.at)
    state.unsaved.add(change.id)
    change.note, change.withdrawn_by = record.note, record.by
    change.left_for_check = record.for_check
    if change.is_taken_back:
        apply_appeals.taken_back(state, change)
    apply_appeals.open_for(state, change, None, None, record.at)
    state.waivers.pop(change.commit, None)


def _arrive(state: State, record: r.Arrived) -> None:
    # The move of main would void its candidates too, but a crash may lose that record.
    tops = state.changes[record.change].candidates
    _void(state, tops, f"main was moved to {record.merged_as[:12]} from outside")
    change = state.changes[record.change]
    # A revert of the change must undo only the commits that it brought itself.
    change.covers = tuple(c for c in change.covers if c == change.commit or state.may_bring(change, c))
    _end_change(state, record.change, "merged", record.at)
    state.unsaved.add(change.id)
    change.merged_as, change.note, change.build = record.merged_as, record.note, record.build
    _meet_needs(state, {change.id})


def _end_change(state: State, id: int, ending: ChangeState, at: float) -> Change:
    """Takes a change off the queue, in whichever way it has ended."""
    change = state.changes[id]
    if state.queue[0] == id:
        state.progress_at = at
    del state.queue[state.position(change)]
    endings.mark_ended(state, change, ending, at)
    state.indexes.add_ended(change)
    state.indexes.remove_queued(change)
    if ending == "withdrawn":
        left = state.passes_left_by(_on_sound_prefixes(state, change))
        change.owed = max(left, *change.owed_by_tree.values(), NOTHING_OWED, key=lambda each: each.passes)
    _uncover(state, change)
    _forget_needs(state, change)
    state.trend.add_ending(change, at, _queue_length(state))
    if ending != "merged":
        _void(state, change.candidates, f"change {id} {'failed' if ending == 'failed' else 'was withdrawn'}")
    apply_pauses.end_pause_over(state, id)
    state.untraced.discard(id)
    if state.confirmed_push and state.confirmed_push.last_change == id:
        state.confirmed_push = None
    apply_health.change_left(state, id)
    has_dropped_urgency = urgency.may_strand_parents(state, change) and urgency.drop_needless(state)
    # While a restore catches up, its own orders must not seem newer than the origin's.
    if has_dropped_urgency and state.known_below is None:
        apply_pauses.note_order(state)
    return change


def _on_sound_prefixes(state: State, change: Change) -> Iterator[Candidate]:
    own = filter(None, map(state.candidates.get, change.candidates))
    return (each for each in own if _has_sound_prefix(state, each))


def _has_sound_prefix(state: State, candidate: Candidate) -> bool:
    """Whether nothing ahead of its change can explain its failures."""
    ahead = state.candidates.get(candidate.parent or 0)
    if not ahead or candidate.probe:
        return False
    return bool(ahead.landed or ahead is state.root or state.passed(ahead))


@contextmanager
def _keeping_failures(state: State) -> Iterator[None]:
    """For the records of release 0.7.0, which kept only the front's failures, and only where this wraps."""
    front = None if state.thresholds.is_strict_on_luck else _first_unpassed(state)
    left = state.passes_left_by([front]) if front else NOTHING_OWED
    yield
    if front and front.void and front.tree and left.passes:
        state.changes[front.change or 0].owed_by_tree[front.tree] = left


def _first_unpassed(state: State) -> Candidate | None:
    candidate = state.candidates.get(state.root_id)
    for id in state.queue:
        if not (candidate := candidate and state.child(candidate, id)) or not state.passed(candidate):
            return candidate
    return None


def _skip_ids(state: State, record: r.Restored) -> None:
    """Begins a restore. No id that the lost records may have used is given out again."""
    was_in_doubt = state.stale_refs and state.known_below is not None
    state.known_below = state.known_below or state.next_change
    state.newest_endings, state.last_endings, state.took_over = "", "", record.took_over
    state.restored_at = record.at
    state.stale_refs = record.stale_refs or was_in_doubt
    if record.took_over:
        state.orders_index = 0
    if record.skipped:
        earlier = [each for each in state.skipped_events if each[0] < record.first_new]
        state.skipped_events = [*earlier, (record.first_new, record.skipped)]
    state.next_change = max(state.next_change, record.next_change)
    if record.next_build > state.next_build:
        first_unused = max(state.next_build, record.next_build - BUILD_ID_GAP)
        state.skipped_builds.append((first_unused, record.next_build))
        state.next_build = record.next_build


def _end_restore(state: State, record: r.CaughtUp) -> None:
    state.lost_ids.append((state.known_below or state.next_change, state.next_change))
    state.known_below, state.recovered_landing = None, record.landed
    state.untraced = set(record.untraced)
    state.trend.caught_up(record.at, len(state.queue))
    apply_pauses.note_order(state)


def _recover(state: State, record: r.Recovered) -> None:
    """Ends a change as the origin says that it ended, in records that a restore has lost."""
    told = record.ending.change
    if told.id not in state.changes:
        _approve(state, r.Approved(told.approved_at, Approval(id=told.id, commit=told.commit, key=told.key)))
    change = _end_change(state, told.id, told.state, told.ended_at or record.at)
    for name in set(told.__struct_fields__) - {"place", "builds", "candidates"}:
        setattr(change, name, getattr(told, name))
    state.keys |= dict.fromkeys(change.other_keys, change.id)
    if change.state == "merged":
        # Only now is it known what it covers.
        _uncover(state, change)
        _meet_needs(state, {change.id})
    if build := state.builds.get(change.build or 0):
        _recover_build(state, build, record)
    apply_appeals.approved(state, change)
    if change.is_taken_back:
        apply_appeals.taken_back(state, change)
    apply_restores.reopen(state, change, record)


def _recover_build(state: State, build: Build, record: r.Recovered) -> None:
    """The backup knew the deciding build, but perhaps not how that ended."""
    state.live_builds.discard(build.id)
    if told := record.ending.build:
        if not build.ended_index or (build.state, build.ended_at) != (told.state, told.ended_at):
            for name in ("state", "reason", "note", "attempt", "skipped", "seats", "started_at", "ended_at"):
                setattr(build, name, getattr(told, name))
            build.results, build.ci = list(told.results), told.ci or build.ci
            # It ended in the lost records, and so after every build that the backup had seen end.
            build.ended_index = state.index
        candidate = state.candidates[build.candidate]
        _set_tree(state, candidate, record.ending.tree)
        candidate.conflicts = record.ending.conflicts
    elif build.state != "passed":
        build.state, build.note, build.ended_at = "passed", "its results were lost in a restore", record.at


def _meet_needs(state: State, merged: set[int]) -> None:
    for id in {id for need in merged for id in state.needed_by.pop(need, ())}:
        change = state.changes[id]
        change.needs = tuple(filterfalse(merged.__contains__, change.needs))


def _land(state: State, record: r.Landed) -> None:
    """Moves the root down the tree, one step at a time, and ends the changes that it passes."""
    assert state.landing is not None
    for step, commit in zip(state.landing.steps, record.commits, strict=True):
        old_root = state.root
        # A change that has failed without those that land may need them.
        why = f"change {step.changes[-1]} landed, and was not in it"
        new_root = _follow(state, step.changes, why, keeps_failures=False)
        assert new_root is not None
        for passed in (*state.lineage(new_root, old_root.depth), old_root):
            if not passed.landed:
                state.loss_rate.learn(state.builds_of(passed), record.at, state.thresholds.recent_runs)
            passed.landed = True
            _review_builds(state, passed)
            if passed is not new_root:
                passed.void = "it has landed"
                apply_health.tree_passed(state, passed, state.builds[step.build])
        apply_health.note_tested(state, state.builds[step.build])
        apply_health.main_replaced(state, sound_from=state.builds[step.build].started_index)
        state.root_id, state.main, state.main_passed = new_root.id, commit, True
        for id in step.changes:
            endings.mark_merged(state, _end_change(state, id, "merged", record.at), step, commit)
        apply_jobs.main_has(state, state.jobs_of(new_root))
    _meet_needs(state, {id for step in state.landing.steps for id in step.changes})
    if sequels := state.landing.sequels:
        state.confirmed_push = ConfirmedPush(
            record.landing, sequels, record.later_commits, state.landing.changes[-1]
        )
    state.landing = None


def _move_main(state: State, record: r.MainMoved) -> None:
    from_outside = state.main and record.commit != state.recovered_landing
    state.outside_push = (record.commit, record.at) if from_outside else None
    apply_pauses.end_pause_over(state, r.MAIN)
    why = f"main was moved to {record.commit[:12]} from outside"
    with _keeping_failures(state):
        _new_root(state, record.root, record.commit, record.tree, why)
    state.recovered_landing = None
    # Only records from before format 4 have these.
    for id, covers in record.covers.items():
        _uncover(state, change := state.changes[id])
        change.covers = covers
        _cover(state, change)


def _new_root(state: State, id: int, main: str, tree: str | None, why: str) -> None:
    """Starts a new tree of candidates, and voids the whole of the old one."""
    apply_health.main_replaced(state, sound_from=state.index)
    diffs.forget_bases(state)
    _void(state, [state.root_id], why)
    state.main = main
    _prune(state, state.candidates.get(state.root_id))
    state.candidates[id] = Candidate(id=id, parent=None, change=None, depth=0, tree=tree)
    state.candidates[id].jobs = state.job if state.job_rules else ""
    state.root_id, state.next_candidate = id, id + 1
    state.main_passed = False


def _extend(state: State, record: r.Extended) -> None:
    parent, id = state.candidates[record.parent], record.candidate
    change = state.changes[record.change]
    candidate = Candidate(id=id, parent=parent.id, change=change.id, depth=parent.depth + 1)
    state.candidates[id], candidate.jobs = candidate, parent.jobs
    candidate.broken = "parent" if record.lacks_parent else None
    inherited = 1 if parent.id == state.root_id else parent.patience
    candidate.patience = max(inherited, state.patience.get(change.commit, 1))
    if record.probe:
        candidate.probe, candidate.void = record.probe, "its change has failed"
        if appeal := state.appeals.get(change.id):
            # A verdict of a timeout gives later approvals longer, and these must have the verdict's limit.
            candidate.patience = appeal.patience
    else:
        parent.children[record.change] = id
    parent.branches += 1
    change.candidates.append(id)
    state.next_candidate = id + 1


def _plan(state: State, record: r.Planned) -> None:
    candidate = state.candidates[record.candidate]
    # A build lists its changes by the landed candidates, so its base can't be older than the oldest of those.
    landed = state.lineage(state.root, state.root.depth - record.landed_since)
    build = Build(
        id=record.build,
        kind=record.kind,
        candidate=candidate.id,
        change=None if record.kind == "main" else candidate.change,
        base=record.base,
        base_depth=state.root.depth - sum(1 for _ in landed),
        job=record.job,
        shards=record.shards,
        only=record.only,
        focus=record.focus or None,
        fail_fast=record.fail_fast,
        priority=record.priority,
        why=record.why,
        purpose=record.purpose,
        is_uncached=record.is_uncached,
        subject=record.subject,
        quarantine=record.quarantine or "",
        withheld=record.withheld or (),
        beside=record.beside or None,
        planned_at=record.at,
        planned_in=state.epoch,
    )
    state.indexes.add(build, candidate.tree)
    state.builds[build.id] = build
    candidate.builds.append(build.id)
    if build.change is not None:
        state.changes[build.change].builds.append(build.id)
    state.live_builds.add(build.id)
    state.next_build = build.id + 1
    _count_attempt(state, build)


def _count_attempt(state: State, build: Build) -> None:
    if build.live and (tree := state.candidates[build.candidate].tree):
        build.attempt = state.attempts[tree] = state.attempts.get(tree, 0) + 1


def _move_shard(build: Build, record: r.ShardMoved) -> None:
    shard, seats = record.shard, dict(zip(build.shard_numbers, build.seats, strict=True))
    build.lost_shards += (
        LostShard(shard, seats[shard], build.first_started_at or 0, record.at, record.died),
    )
    build.seats, build.started_at = tuple((seats | {shard: record.seat}).values()), record.at
    build.began[shard] = record.at


def _end_shard(state: State, build: Build, result: ShardResult) -> None:
    build.results.append(result)
    if build.quarantine:
        quarantine.count_runs(state, build, result)
    if result.outcome != "passed":
        _note_sign(state, build, result.cause)
        _note_named(state, build, result.test)
    else:
        apply_health.shard_passed(state, build, result)


def _prove_machines(state: State, passed: Build) -> None:
    for machine in state.proven_at.keys() & {seat.machine for seat in passed.seats}:
        state.proven_at[machine] = max(state.proven_at[machine], passed.started_index)


def _note_sign(state: State, build: Build, cause: str) -> None:
    state.indexes.with_failures.add(build.change)
    apply_jobs.note_trouble(state, build)
    if cause == HUNG:
        build.silent_index = build.silent_index or state.index
    else:
        build.failed_index = build.failed_index or state.index


def _note_named(state: State, build: Build, test: str | None) -> None:
    if test:
        build.named_at.setdefault(test, state.index)


def _end_build(state: State, record: r.BuildEnded) -> None:
    build = state.builds[record.build]
    build.state, build.reason, build.note = record.state, record.reason, record.note
    if (build.kind, build.state) == ("chain", "passed"):
        state.note_pass_on_top(build)
    build.ended_at, build.ended_index, build.lost_machine = record.at, state.index, record.lost_machine
    build.ended_in = state.epoch
    state.live_builds.discard(build.id)
    state.indexes.builds_to_review.discard(build.id)
    if build.is_of_appeal or build.is_kept:
        # It says nothing of main, of a machine or of the rate of flakes, since its tree is held to be broken.
        build.aborted_on, build.by_error = record.aborted_on, record.by_error
        state.trend.add_build(build, record.at, state.thresholds)
        apply_appeals.build_ended(state, build)
        return
    if record.aborted_on:
        earlier = losses.aborts(state, state.candidates[build.candidate], build.kind)
        build.aborted_on = record.aborted_on
        build.proven_machines = len(losses.proven_machines(state, earlier))
        state.proven_at.setdefault(record.aborted_on, 0)
    build.by_error = record.by_error
    apply_jobs.note_trouble(state, build)
    if build.ci and build.state == "passed":
        ci_losses.note_pass(state, build)
    state.trend.add_build(build, record.at, state.thresholds)
    if not build.is_of_ladder:
        _learn_from(state, build)


def _learn_from(state: State, build: Build) -> None:
    """Notes what an ended build shows of its machines, of flakes, of outages and of main."""
    if build.state == "passed" and not (build.only or build.focus):
        _prove_machines(state, build)
        _note_good_tree(state, state.candidates[build.candidate], build)
    if build.reason == "tests":
        apply_health.build_failed(state, build)
    if build.kind == "main" and build.candidate == state.root_id:
        apply_health.main_tested(state, build)


def _note_good_tree(state: State, candidate: Candidate, passed: Build) -> None:
    """Learns from a pass that the tree's failures were flakes, or an outage's.

    A lucky pass shows nothing. Nor may one pass make a known flake of the failure that it must make up for.
    """
    if passed.kind == "main" or not state.may_pass_by_luck(candidate):
        apply_health.note_good_run(state, None)
        shows_flakes = passed.kind != "chain" or not state.lacks_passes(candidate)
        apply_health.tree_passed(state, candidate, passed, shows_flakes=shows_flakes)


def _evict(state: State, record: r.Archived) -> None:
    """Drops what the archive has taken, and the candidates that only those builds needed."""
    indexes, tips, appealed = state.indexes, [], set[int]()
    for build in map(state.builds.pop, record.builds):
        indexes.remove(build, state.candidates[build.candidate].tree)
        tips.append(build.candidate)
        if build.change in state.appeals:
            appealed.add(build.change or 0)
    for id in appealed:
        tips += state.changes[id].candidates
    for id in record.changes:
        change = state.changes.pop(id)
        indexes.remove_ended(change)
        tips += change.candidates
        for key in (change.key, *change.other_keys):
            state.keys.pop(key, None)
    state.root.builds = [id for id in state.root.builds if id in state.builds]
    _trim_trunk(state)
    for id in tips:
        _prune(state, state.candidates.get(id))
    for change in map(state.changes.__getitem__, appealed):
        change.candidates = [id for id in change.candidates if id in state.candidates]
    for tree in indexes.unbuilt:
        if tree and tree != state.root.tree and tree not in indexes.trees:
            state.attempts.pop(tree, None)
    indexes.unbuilt = {state.root.tree}
    if state.proven_at:
        for machine in state.proven_at.keys() - {build.aborted_on for build in state.builds.values()}:
            del state.proven_at[machine]


def _trim_trunk(state: State) -> None:
    """Drops the landed candidates that are older than the base of any build."""
    first, oldest_base = state.root, min(state.indexes.bases, default=state.root.depth)
    while first.depth > oldest_base and first.parent is not None:
        first = state.candidates[first.parent]
    above = _detach(state, first)
    while landed := above:
        above = _detach(state, landed)
        _prune(state, landed)


def _prune(state: State, candidate: Candidate | None) -> None:
    """Drops a void candidate that nothing stands on, and so on towards the root."""
    while candidate and candidate.void and not candidate.branches and not state.builds_of(candidate):
        del state.candidates[candidate.id]
        state.indexes.forget(candidate.id)
        candidate = _detach(state, candidate)


def _detach(state: State, candidate: Candidate) -> Candidate | None:
    """Cuts it from its parent, which it returns."""
    if parent := state.candidates.get(candidate.parent or 0):
        parent.branches -= 1
        if parent.children.get(candidate.change or 0) == candidate.id:
            del parent.children[candidate.change or 0]
    candidate.parent = None
    return parent
