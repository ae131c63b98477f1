"""Tells a broken change from a broken main or test system.

A *control* runs a suspect's tests without the suspect: it builds the tree just ahead of it, with a diff that
selects them. See `diffs`.

`four_steps` says which of them a verdict needs, `full_planner` when they start, and `rules` demands them.
"""

from itertools import islice

from tollgate.core.health import outages
from tollgate.core.model import Build, Candidate, Change, ShardResult
from tollgate.core.state import State

# A build with the next longer limit runs at least so many times as long.
LONGER_LIMIT_FROM = 1.5


def of(state: State, suspect: Candidate) -> list[Build]:
    """The suspect's controls that began after main was last red, oldest first."""
    return [
        build
        for build in state.builds_of(state.candidates[suspect.parent or 0])
        if build.subject == suspect.change
        and build.purpose == "control"
        and not (build.in_outage and outages.is_unrelated(build, state.chain_builds(suspect)))
        and (build.state == "waiting" or build.started_index > state.blame_from)
    ]


def of_main(state: State) -> list[Build]:
    """Every build of today's main alone, whoever's tests it runs."""
    return [each for each in state.builds_of(state.root) if each.kind == "main" and each.purpose != "canary"]


def first_failing(state: State) -> Change | None:
    """The first change in the queue whose tests main fails. Main is well again once it passes those."""
    failing = (state.changes[id] for id in state.main_trouble.failing if id)
    return min(failing, key=lambda change: change.place, default=None)


def has_passed_copy(state: State, control: Build) -> bool:
    """Whether a control of the same round, which ran beside it, has passed."""
    return any(
        each.state == "passed"
        and each.subject == control.subject
        and each.purpose == control.purpose
        and each.planned_at == control.planned_at
        and each.ended_index > control.started_index
        for each in state.builds_of(state.candidates[control.candidate])
    )


def was_only_slow(state: State, build: Build) -> bool:
    """Whether it was stopped as hung, though a pass of a change or of today's main has been as silent."""
    failure = build.failure
    if failure is None or failure.silence is None:
        return False
    # Its parent may become main in the very push that would fail it.
    ahead = state.candidates.get(state.candidates[build.candidate].parent or 0, state.root)
    builds = (*state.builds_of(state.root), *state.builds_of(ahead))
    passed = [result for each in builds for result in each.results if result.outcome == "passed"]
    silences = _silences_of_its_job(state, failure, passed) or _silences_of_all_jobs(state, passed)
    return failure.silence <= state.thresholds.excused_silence_factor * max(silences, default=0.0)


def _silences_of_its_job(state: State, stopped: ShardResult, passed: list[ShardResult]) -> list[float]:
    """A job's shards count together, since any of them may run the quiet test on main."""
    if stopped.job:
        learnt = [*state.passes_by_job.get(stopped.job, {}).values()]
        passed = [each for each in passed if each.job == stopped.job]
    else:
        shards = stopped.job_shards or (stopped.shard,)
        learnt = [state.recent_passes[each] for each in shards if each in state.recent_passes]
        passed = [each for each in passed if each.shard in shards]
    return [*(each.silence or 0.0 for each in passed), *(each.longest_silence for each in learnt)]


def _silences_of_all_jobs(state: State, passed: list[ShardResult]) -> list[float]:
    """A job that has never passed may be one of these, under another name or with an edited command."""
    learnt = (each for shards in state.passes_by_job.values() for each in shards.values())
    return [*(each.silence or 0.0 for each in passed if each.job), *(each.longest_silence for each in learnt)]


def patience_of_main(state: State) -> int:
    """How many times the limit for hangs the next build of main gets. See journal/hung-main.md.

    Main may have grown slower, or an outage may have left a call hanging. So each longer limit that it hangs
    at is followed by as much time in tries at the usual one.
    """
    failures, growth = (
        max(state.main_trouble.failing.values(), default=0),
        state.thresholds.retry_timeout_factor,
    )
    factor = growth
    while failures > factor:
        failures, factor = failures - factor - 1, factor * growth
    failed = (each for each in reversed(of_main(state)) if failures and each.state == "failed")
    return 1 if any(each.reason == "timeout" for each in islice(failed, 1)) else factor


def limits_outgrown(state: State, candidate: Candidate) -> int:
    """How many limits have proved too short for it. Builds that were stopped about as soon had the same."""
    stopped = (each.failure for each in state.builds_of(candidate) if was_only_slow(state, each))
    count, last = 0, -1.0
    for seconds in sorted(each.seconds for each in stopped if each):
        if seconds > LONGER_LIMIT_FROM * last:
            count, last = count + 1, seconds
    return count


def is_needed(state: State, control: Build) -> bool:
    """Whether some verdict, or the test of a failing main, still waits for this live control."""
    if control.is_kept:
        return True
    ahead, change = state.candidates[control.candidate], state.changes.get(control.subject or 0)
    if change is None or change.state != "queued":
        return False
    if ahead is state.root and state.main_trouble.failing:
        return True
    suspect = state.child(ahead, change.id)
    if suspect is None or suspect.broken or state.passed(suspect):
        return False
    return any(each.live or each.has_failed_a_test or each.aborted_on for each in state.chain_builds(suspect))


def may_decide(state: State, control: Build) -> bool:
    """Whether a verdict may yet rest on this ended build of main, so that it must stay in the state."""
    change = state.changes.get(control.subject or 0)
    if change is None or change.state != "queued":
        return bool(change and change.confirmation == "pending")
    ahead = state.candidates[control.candidate]
    if control.state != "failed" or (ahead.void and not ahead.landed):
        return control.state == "passed"
    # An excused one is still a veto. But a red main is tested again without end, and begins each proof anew.
    return not control.excused or (not state.main_trouble.is_red and control.started_index > state.blame_from)
