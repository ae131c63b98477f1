"""Brings each appeal up to what the origin has, with the list and the jobs that its builds need."""

from collections.abc import Iterator, Sequence

from tollgate.base.jobs_file import JobSet
from tollgate.base.wording import NOT_REBUILT
from tollgate.coordinator.storage.engine import Engine
from tollgate.core import records as r
from tollgate.core.appeals.aftermath import aftermath_of, saving
from tollgate.core.gate import Gate
from tollgate.core.model import Aftermath, Change, Ending
from tollgate.core.quarantine.model import version_of
from tollgate.core.selection.job_sets import NO_JOBS
from tollgate.core.state import State
from tollgate.git.merge.jobs_files import JobsFiles
from tollgate.git.merge.merge_tree import Conflicted
from tollgate.git.merge.merger import Merger
from tollgate.git.mirror.mirror import Main, Mirror

# So many fit in one record.
TESTS_AT_ONCE = 25


def revisions(state: State, endings: Sequence[Ending], now: float) -> Iterator[r.Record]:
    """For the appeals that are open in the backup. Write each record before asking for the next.

    They come in two passes, since the end of one appeal reaches those of its children.
    """
    known = [each for each in endings if _is_of(state, each) and each.change.id in state.appeals]
    told = {each.change.id: each.aftermath or _inferred(state, each.change) for each in known}
    for id, aftermath in told.items():
        if aftermath != aftermath_of(state.changes[id], state.appeals[id]):
            yield r.AftermathRecovered(now, id, aftermath)
    for change in (each.change for each in known):
        yield from _explanations(state.changes[change.id], change, now)
        if change.id in state.appeals:
            yield from _decisions(state, state.changes[change.id], told[change.id], now)


def _is_of(state: State, ending: Ending) -> bool:
    return (own := state.changes.get(ending.change.id)) is not None and own.commit == ending.change.commit


def _inferred(state: State, told: Change) -> Aftermath:
    """Before format 8, an ending did not say whether its appeal was open."""
    is_dropped = (told.reason == "parent" and told.no_return) or told.no_return in NOT_REBUILT
    is_closed = told.confirmation == "overturned" or told.retried_as or is_dropped
    return aftermath_of(told, None if is_closed else state.appeals[told.id])


def _explanations(own: Change, told: Change, now: float) -> Iterator[r.Record]:
    if told.searched and not own.searched:
        yield r.Explained(now, own.id, told.because_of, told.evidence)
        yield r.Searched(now, own.id, told.finding, told.passed_alone, is_final=True)


def _decisions(state: State, own: Change, told: Aftermath, now: float) -> Iterator[r.Record]:
    if told.is_called_off and not own.is_called_off:
        yield r.CalledOff(now, own.id, told.no_return, told.withdrawn_by)
    if told.upheld_by and own.confirmation == "pending":
        yield r.Upheld(now, own.id, *told.upheld_by)
    if told.lapsed and not own.lapsed:
        yield r.Lapsed(now, own.id, told.lapsed)
    if told.confirmation == "overturned":
        yield r.Overturned(now, own.id, told.overturned_by, own.no_return, own.retried_as)
    elif not told.appeal and own.id in state.appeals:
        yield r.AppealDropped(now, own.id)


def as_saved(state: State, endings: Sequence[Ending], now: float) -> Iterator[r.Record]:
    """Notes what the origin has of each appeal, and gives the state the lists that those have."""
    aftermaths = [
        (each.change.id, each.aftermath)
        for each in endings
        if each.aftermath and _is_of(state, each)
        if each.aftermath.appeal or each.change.id in state.saved_aftermaths
    ]
    yield from saving(aftermaths, now)
    lists = {each.build.quarantine: each.listing for each in endings if each.build and each.listing}
    for version in sorted(lists.keys() & {each.quarantine for each in state.appeals.values()}):
        if version_of(state.quarantine.listings.get(version, {})) != version == version_of(lists[version]):
            tests = [*lists[version].items()]
            for first in range(0, len(tests), TESTS_AT_ONCE):
                yield r.ListRecovered(now, version, dict(tests[first : first + TESTS_AT_ONCE]))


def bars(state: State, endings: Sequence[Ending], now: float) -> Iterator[r.Record]:
    """Keeps each queued change from returning that a later one has replaced. Call it once they are queued."""
    for ending in (each for each in endings if each.barred):
        for id, aftermath in ending.barred.items():
            if state.is_queued(id) and not state.changes[id].no_return:
                yield r.AftermathRecovered(now, id, aftermath)


class LostJobs:
    """The origin keeps no jobs. They are read from git again, and so meet the server's present limits."""

    def __init__(self, engine: Engine, mirror: Mirror, merger: Merger) -> None:
        self._engine, self._state, self._mirror, self._merger = engine, engine.state, mirror, merger
        # No set of jobs has this digest, so these are the server's own settings.
        config = engine.view.job_sets.of(NO_JOBS)
        self._files, self._has_file = JobsFiles(config, mirror.objects), bool(config.repo.jobs_file)

    async def define(self, main: Main) -> None:
        """Puts on record the jobs that each open appeal's builds run."""
        state = self._state
        if not (self._has_file and state.appeals):
            return
        # Other rules than the store's would forget every set of jobs, so they go on record first.
        self._engine.submit(Gate.configure, self._files.in_tree(main.tree))
        for id, appeal in [*state.appeals.items()]:
            wanted, change = {appeal.job, appeal.control_job} - {""}, state.changes[id]
            for commits in ((), (change.commit,)):
                if not all(map(state.can_run, wanted)):
                    found = await self._jobs_after(change.failed_on, commits, main)
                    if found and found.digest in wanted and not state.can_run(found.digest):
                        self._define(found)

    def _define(self, jobs: JobSet) -> None:
        self._engine.submit(lambda gate, now: gate.write(r.JobsDefined(now, jobs)))

    async def _jobs_after(self, onto: str, commits: Sequence[str], main: Main) -> JobSet | None:
        if await self._mirror.fetch([onto, *commits]):
            return None
        merged = self._merger.start_from(await self._mirror.squashes.history_of(onto, main.history))
        for commit in commits:
            if isinstance(result := await self._merger.merge(merged, commit), Conflicted):
                return None
            merged = result
        found = self._files.in_tree(merged.tree)
        return found if isinstance(found, JobSet) else None
