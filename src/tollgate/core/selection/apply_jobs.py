"""The transitions of the jobs that come from a jobs file, and of waivers. Only `apply` calls these."""

from tollgate.base.config import Job
from tollgate.core import records as r
from tollgate.core.model import Build, Candidate, Change
from tollgate.core.state import State

MOST_WAIVERS = 100


def defined(state: State, record: r.JobsDefined) -> None:
    state.job_sets[record.jobs.digest] = record.jobs
    note_kinds(state)


def forgotten(state: State, record: r.JobsForgotten) -> None:
    for digest in record.digests:
        del state.job_sets[digest]
    note_kinds(state)


def note_kinds(state: State) -> None:
    """Each kind of job only makes the rules stricter, so they follow every set that a build may run."""
    if sets := state.job_sets.values():
        state.selects_tests = any(each.selects_tests for each in sets)
        state.shows_every_file = any(each.shows_every_file for each in sets)


def configured(state: State, record: r.Configured) -> None:
    if record.job_rules != state.job_rules:
        state.job_rules, state.job_sets = record.job_rules, {}
    if record.jobs:
        state.job_sets[record.job] = record.jobs
    main_has(state, record.job)
    state.selects_tests, state.shows_every_file = record.selects_tests, record.shows_every_file
    note_kinds(state)


def main_has(state: State, digest: str) -> None:
    if digest == state.job:
        return
    old, new = (_shards_of(state, each) for each in (state.job, digest))
    # Only the records of release 0.7.0 fill these, which go by a shard's number.
    learnt = {old[shard]: passes for shard, passes in state.recent_passes.items() if shard < len(old)}
    state.job, state.recent_passes = (
        digest,
        {shard: learnt[each] for shard, each in enumerate(new) if each in learnt},
    )
    # An admin has waived the jobs that main had, and no others.
    state.waivers.clear()
    for id in state.queue:
        state.changes[id].waiver = None


def _shards_of(state: State, digest: str) -> list[tuple[Job, int]]:
    jobs = state.job_sets[digest].jobs if digest in state.job_sets else ()
    return [(job, shard) for job in jobs if job.voting for shard in range(job.shards)]


def note_trouble(state: State, build: Build) -> None:
    """Makes an edit keep the base on which its companion failed, as it would for a failure of its own."""
    if build.beside and build.may_have_failed and (chain := state.builds.get(build.beside)):
        chain.companion_may_have_failed = True


def assembled(state: State, candidate: Candidate, record: r.Assembled) -> None:
    if state.job_rules and not candidate.probe:
        ahead = state.jobs_of(state.candidates[candidate.parent or 0])
        candidate.jobs = record.jobs or ahead
        if record.jobs:
            candidate.replaces, candidate.is_waived = ahead, record.is_waived


def waived(state: State, record: r.Waived) -> None:
    state.waivers[record.commit] = record.waiver
    if len(state.waivers) > MOST_WAIVERS:
        del state.waivers[next(iter(state.waivers))]
    if (change := state.changes.get(record.change)) and change.state == "queued":
        change.waiver = record.waiver


def approved(state: State, change: Change) -> None:
    change.waiver = state.waivers.get(change.commit)


def failed(state: State, change: Change) -> None:
    """Ends the waiver of a change that failed for its parent.

    Approved alone, its commit would bring the parent's along, for which no admin has waived anything.
    """
    if change.reason == "parent":
        state.waivers.pop(change.commit, None)


def restored(state: State) -> list[int]:
    """The lost records may have ended any waiver. Returns the candidates that counted on one."""
    state.waivers.clear()
    landing = state.landing.changes if state.landing else ()
    waived = [each for id in state.queue if id not in landing and (each := state.changes[id]).waiver]
    for change in waived:
        change.waiver = None
    return [id for change in waived for id in change.candidates]
