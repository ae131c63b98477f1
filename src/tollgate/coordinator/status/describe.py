"""Puts the state into the API's words: where a change stands, and what it waits for."""

from collections.abc import Mapping

from msgspec.structs import replace

from tollgate.api.schemas import (
    NO_CLASS,
    BuildView,
    ChangeView,
    ClassView,
    HoldUpView,
    JobsFileView,
    MainFailure,
    ShardView,
)
from tollgate.base.config import Config
from tollgate.base.wording import (
    MAY_RETURN,
    NOT_CONFIRMED,
    NOT_REBUILT,
    failure_cause,
    naming,
    why_overturned,
)
from tollgate.ci import wording
from tollgate.coordinator.status.forecast import Forecast
from tollgate.coordinator.status.progress import current_build, overdue_at, standing, suspicion
from tollgate.coordinator.storage.archive import BuildRow
from tollgate.core.appeals.aftermath import as_saved
from tollgate.core.appeals.model import RUN_REASONS, is_returnable
from tollgate.core.classes.turns import Turns
from tollgate.core.explain.explanation import NOT_CHECKED
from tollgate.core.model import REPLACED_BY_RETRY, Build, Change
from tollgate.core.progress.trend import worker_seconds
from tollgate.core.proof import controls
from tollgate.core.records import MAIN
from tollgate.core.side_builds.advice import advice_on
from tollgate.core.state import State
from tollgate.core.views import GateView
from tollgate.migrate.checks import as_of_format_8

OFF_MAIN = "main has since lost that commit"
MOST_LAST_WORDS = 200


def describe_approval(change: Change) -> ChangeView:
    """All that was true of it while it was queued."""
    return ChangeView(
        id=change.id,
        seq=change.id,
        commit=change.commit,
        key=change.key,
        author=change.author,
        title=change.title,
        ref=change.ref,
        after=change.after,
        covers=change.covers,
        state="queued",
        urgent=change.urgent,
        approved_at=change.approved_at,
        ended_at=None,
        build=None,
        reason=None,
        merged_as=None,
        note="",
        pull=change.pull,
        asked_at=change.asked_at,
        retry_of=change.retry_of,
        first_key=change.first_key,
        first_change=change.first_change,
        approved_by=change.by,
        class_name=change.member.name if change.member else None,
        promoted_by=change.promoted_by,
        waived_by=change.waiver.by or "an admin" if change.waiver else "",
        waived_because=change.waiver.reason if change.waiver else "",
    )


def describe_change(
    config: Config, gate: GateView, forecast: Forecast, change: Change, now: float
) -> ChangeView:
    view, has_appeal = describe_approval(change), change.id in gate.state.appeals
    if saved := as_saved(gate.state, change):
        change, has_appeal = saved, True
    view.advice = tuple(advice_on(gate.state, change, gate.job_sets.main.jobs)) if change.advice else ()
    if change.id in gate.state.off_main:
        change = replace(change, note=OFF_MAIN)
    change = as_of_format_8(change)
    if change.left_for_check and not change.reason and gate.state.may_return(change):
        change = replace(change, note=MAY_RETURN + change.note)
    if change.state == "merged":
        change = replace(change, note=naming(config.repo.branch, change.note))
    if change.state != "queued":
        view.state, view.ended_at, view.note = change.state, change.ended_at, change.note
        view.build, view.reason, view.merged_as = change.build, change.reason, change.merged_as
        view.withdrawn_by = change.withdrawn_by
        view.because_of, view.passes_alone = because_of(change), _passes_alone(change)
        view.evidence = _evidence(change)
        view.awaits_proof = change.confirmation == "pending" and has_appeal
        view.verdict = _verdict(change, awaits_proof=view.awaits_proof)
        view.searching = gate.seeks_partner(change.id)
        view.failed_early = change.failed_early and change.reason in RUN_REASONS
        view.upheld_by, view.lapsed = change.upheld_by, change.lapsed
        view.confirmation = change.confirmation if change.reason in RUN_REASONS else None
        view.overturned_by, view.retried_as = change.overturned_by, change.retried_as
        view.may_return, view.called_off = has_appeal and is_returnable(change), change.is_called_off
        view.left_for_check, view.called_off_at = change.left_for_check, change.called_off_at
        view.no_return = "" if change.retried_as else change.no_return
        return view
    ahead = gate.state.position(change)
    build = current_build(gate, change, ahead)
    view.position, view.current_build = ahead + 1, build.id if build else None
    view.evidence = suspicion(gate, change)
    view.suspect = bool(view.evidence)
    if not (change.urgent and gate.pauses.may_decide(urgent=True)):
        view.paused = pause_reason(config, gate)
    view.phase, view.waiting_for = standing(gate, view, change, build)
    if build and build.live and build.started_at is not None:
        view.building_since = build.started_at
        view.overdue = now > overdue_at(gate, build.started_at)
    if expected := forecast.expect(ahead, build, now):
        view.expected_from, view.expected_at, view.expected_by = expected
    return view


def describe_hold_up(gate: GateView, forecast: Forecast, ahead: int, now: float) -> HoldUpView | None:
    """Names the suspect, if any, that holds up a change with so many ahead of it."""
    if not (first := forecast.hold_ups.first) or first.ahead >= ahead:
        return None
    own = [each.id for each in first.builds if not each.subject]
    controls = [each.id for each in first.builds if each.subject]
    runs = [f"{_builds(ids)} {what}" for ids, what in ((own, "with it"), (controls, "without it")) if ids]
    summary = f"Change {first.suspect.id} is ahead of it, and is a suspect. To decide it, the tests run in "
    summary += ", and in ".join(runs) + ". More rounds may follow."
    expected = forecast.expect(first.ahead, current_build(gate, first.suspect, first.ahead), now)
    return HoldUpView(
        change=first.suspect.id,
        builds=own + controls,
        expected_at=expected.likely if expected else None,
        summary=summary,
    )


def _builds(ids: list[int]) -> str:
    return f"build {ids[0]}" + (f" and {len(ids) - 1} more" if ids[1:] else "")


def because_of(change: Change) -> tuple[int, ...]:
    """A change that failed for its parent under format 1 has no explanation, but its needs tell."""
    return change.because_of or (change.needs if change.reason == "parent" else ())


def _passes_alone(change: Change) -> bool:
    """That hints at a partner, which an overturned verdict gives no reason to look for."""
    return bool(change.passed_alone) and change.confirmation != "overturned"


def _verdict(change: Change, *, awaits_proof: bool) -> str:
    name, note = f"Change {change.id}", change.note
    if change.merged_as:
        return f"{name} merged as {change.merged_as[:12]}" + (f": {note}" if note else "")
    if change.reason:
        cause = note or failure_cause(change.reason, because_of(change), _passes_alone(change))
        if awaits_proof:
            cause += f". That {'failure' if change.reason == 'parent' else 'verdict'} is {NOT_CONFIRMED}"
        return f"{name} failed in build {change.build}: {cause}{_since_its_failure(change)}"
    if note == REPLACED_BY_RETRY:
        return f"{name} was withdrawn: {note}"
    if change.left_for_check:
        return f"{name} was withdrawn: {note}{_since_its_failure(change)}"
    # A person gives no reason. The gate and the forge give one, and have no name.
    return f"{name} was withdrawn" + (f" by {change.withdrawn_by}" if change.withdrawn_by else f": {note}")


def _evidence(change: Change) -> tuple[str, ...]:
    if change.confirmation == "overturned":
        return tuple(each for each in change.evidence if each != NOT_CHECKED)
    return tuple(filter(None, (*change.evidence, change.finding)))


def _since_its_failure(change: Change) -> str:
    sequel, is_overturned = "", change.confirmation == "overturned"
    if is_overturned:
        sequel = f". That verdict was overturned, since {why_overturned(change.lapsed)}"
    if change.retried_as:
        return f"{sequel}. The gate has queued it again as change {change.retried_as}"
    # Somebody may be waiting for these to return.
    is_barred = change.no_return and (
        change.failed_early or change.left_for_check or change.reason == "parent"
    )
    if is_overturned or is_barred or change.is_called_off or change.no_return in NOT_REBUILT:
        by = f" by {change.withdrawn_by}" if change.withdrawn_by else ""
        return f"{sequel}. The gate will not queue it again: {change.no_return}{by}"
    return ""


def pause_reason(config: Config, gate: GateView) -> str | None:
    reason, failure = gate.pauses.reason, main_failure(gate.job_sets.main, gate.state)
    awaits_admin = bool(gate.state.pauses)
    return f"{reason}. {failure.summary}" if reason and failure and not awaits_admin else reason


def main_failure(config: Config, state: State) -> MainFailure | None:
    """While main is red, the first failure since its last pass that is still at hand."""
    if state.health != "red":
        return None
    failed = [each for each in controls.of_main(state) if each.state == "failed"]
    # Another change's control may fail tests that nobody waits for.
    failed = [
        each
        for each in failed
        if each.ended_index > state.main_trouble.since
        and (each.subject or MAIN) in state.main_trouble.failing
    ]
    for build in failed:
        if result := build.failure:
            job = _job_names(config, build)[result.shard]
            what = "ran out of time" if result.outcome == "timeout" else "failed"
            test = f", at {result.test}" if result.test else _last_words(result.excerpt)
            where = (
                wording.names(build.ci.having("failed")) if build.ci else f"job {job}, shard {result.shard}"
            )
            summary = f"Build {build.id} of {config.repo.branch} alone {what} in {where}{test}"
            return MainFailure(build=build.id, job=job, shard=result.shard, test=result.test, summary=summary)
        if build.aborted_on:
            summary = f"Build {build.id} of {config.repo.branch} alone could not be run: {build.note}"
            return MainFailure(build=build.id, job="", shard=0, test=None, summary=summary)
    return None


def _last_words(excerpt: str) -> str:
    """A mistyped job names no test, but its shell says what it could not find."""
    lines = excerpt.strip().splitlines()
    return f', and last printed "{lines[-1].strip()[:MOST_LAST_WORDS]}"' if lines else ""


def describe_jobs_file(of_main: Config) -> JobsFileView | None:
    path = of_main.repo.jobs_file
    names, not_voting = (
        [job.name for job in of_main.jobs],
        [job.name for job in of_main.jobs if not job.voting],
    )
    return JobsFileView(path, names, of_main.job_limits, not_voting) if path else None


def _job_names(config: Config, build: Build) -> list[str]:
    """Returns each shard's job. They are not known for a build that ran under other job definitions."""
    if build.job != config.job_digest and not (config.repo.jobs_file and config.jobs):
        return [""] * build.shards
    return ["ci"] if config.ci else [job.name for job in config.voting_jobs for _ in range(job.shards)]


def describe_build(config: Config, row: BuildRow) -> BuildView:
    build, names = row.build, _job_names(config, row.build)
    shards = [
        ShardView(shard=shard, job=names[shard], worker=seat.worker, machine=seat.machine)
        for shard, seat in zip(build.shard_numbers, build.seats, strict=False)
    ]
    for lost in build.lost_shards:
        shards[build.shard_numbers.index(lost.shard)].lost_worker = lost.seat.worker
    for result in build.results:
        shard = shards[build.shard_numbers.index(result.shard)]
        shard.outcome, shard.seconds = result.outcome, result.seconds
        shard.test, shard.excerpt = result.test, result.excerpt
    for shard in shards:
        if shard.outcome != "passed":
            named = (symptom.test for symptom in build.symptoms if symptom.shard == shard.shard)
            shard.tests = list(dict.fromkeys(filter(None, [shard.test, *named])))
            shard.test = next(iter(shard.tests), None)
    return BuildView(
        id=build.id,
        kind=build.kind,
        purpose=build.purpose,
        subject=build.subject,
        base=build.base,
        ahead=row.ahead,
        change=build.change,
        tree=row.tree,
        state=build.state,
        job=build.job,
        attempt=build.attempt,
        why=naming(config.repo.branch, build.why),
        note=naming(config.repo.branch, build.note) if build.state == "cancelled" else build.note,
        reason=build.reason,
        test=build.failure.test if build.failure else None,
        conflicts=row.conflicts,
        planned_at=build.planned_at,
        started_at=build.first_started_at,
        ended_at=build.ended_at,
        shards=shards,
        skipped_jobs=[name for name in dict.fromkeys(names[each] for each in build.skipped) if name],
        ci=build.ci,
        quarantine=build.quarantine,
        withheld=build.withheld,
    )


def describe_classes(
    state: State, lines: Mapping[str, Turns], now: float, line_time: float
) -> list[ClassView]:
    """In the configuration's order, and then any others that have changes queued.

    The lines keep time by a clock of their own, which reads `line_time`.
    """
    if not lines:
        return []
    views = {name: ClassView(name=name, max_queued=turns.cap) for name, turns in lines.items()}
    for name, turns in lines.items():
        views[name].held, views[name].longest_held_seconds = turns.held(line_time)
    for change in filter(None, map(state.changes.get, (*state.queue, *state.unsaved))):
        name = change.member.name if change.member else NO_CLASS
        view = views.get(name) or views.setdefault(name, ClassView(name=name, max_queued=None))
        view.queued += 1
        view.longest_wait_seconds = max(view.longest_wait_seconds, now - change.approved_at)
        for build in filter(None, map(state.builds.get, change.builds)):
            if build.state == "running":
                view.workers_busy += len(build.seats)
                view.worker_seconds += len(build.seats) * max(0, now - (build.started_at or now))
            elif not build.live:
                view.worker_seconds += worker_seconds(build)
    return list(views.values())
