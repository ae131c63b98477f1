"""Settles which jobs a build runs, if some have `paths`. See journal/jobs-by-paths.md.

    a chain build         those that its diff calls for, or that of any change which it could land
    a scout               those that its diff calls for
    a control             those of its suspect's builds
    a build of a verdict  those of the deciding build
    a test of main        all

The diff is known only once the tree is, so a build is planned with all shards, and `Scoped` takes some away
just before it goes to the workers. A build that never gets that record runs them all. So does one about
which anything is in doubt.

Such a gate keeps bases as for a job that selects tests: see `diffs`. That makes no retry narrower than the
failure before it, unless one change undoes another. `State.selects_all_of` therefore compares the jobs too.
"""

from collections.abc import Iterable, Iterator
from itertools import chain, islice
from typing import NamedTuple

from tollgate.base.config import Config
from tollgate.core import records as r
from tollgate.core.effects import Scope
from tollgate.core.model import Build, Candidate
from tollgate.core.state import State

# The patterns go on record again after so many records, so that a trimmed record can still be audited.
DECLARED_EVERY = 20_000


class Called(NamedTuple):
    """The names of the jobs that a diff calls for."""

    by_build: frozenset[str]
    # The last change alone calls for these, if that was asked.
    by_change: frozenset[str] | None = None


def is_unscoped(config: Config, build: Build) -> bool:
    return not build.is_scoped and config.has_paths


def settle(state: State, config: Config, build: Build) -> Scope | tuple[int, ...]:
    """The shards that it leaves out, or else what to ask."""
    tested = state.candidates[build.candidate]
    if build.is_of_appeal:
        appeal = state.appeals.get(build.change or 0)
        return appeal.skipped if appeal and appeal.job == build.job else ()
    if build.job != state.job or (tested.replaces and build.kind != "main"):
        # It holds an edit of the definitions.
        return ()
    if state.has_lost_base(build.subject or build.change):
        return ()
    if build.purpose == "partner":
        verdict = state.builds.get(state.changes[build.change or 0].build or 0)
        return _left_out_by(build, [verdict] if verdict else [])
    if build.kind == "main":
        if repeated := [*_repeated_by(state, build)]:
            return _left_out_by(build, repeated)
        if not (suspect := build.subject and state.child(tested, build.subject)) or suspect.broken:
            return ()
        tested = suspect
    elif build.kind == "scout" and build.purpose != "queue":
        return ()
    steps = 0 if build.kind == "scout" else _most_carried(state, config, tested)
    return Scope(build.id, tested.id, steps, build.priority, config.jobs, config.jobs_file)


def left_out(state: State, config: Config, build: Build, called: Called | None) -> tuple[int, ...]:
    """The shards that it leaves out, once the answer to its `Scope` is known."""
    if called is None or build.job != state.job:
        return ()
    jobs = (job for job in config.voting_jobs for _ in range(job.shards))
    needed = called.by_build.union(_owed_jobs(state, config, build))
    needless = {shard for shard, job in enumerate(jobs) if job.name not in needed}
    others = _repeated_by(state, build) if build.kind == "main" else _to_make_up_for(state, config, build)
    return _left_out_by(build, others, needless)


def _left_out_by(build: Build, others: Iterable[Build], among: set[int] | None = None) -> tuple[int, ...]:
    """The shards that all the others leave out too. A build never leaves out all of them."""
    sets = [{*each.skipped} if each.job == build.job else set() for each in others]
    sets += [] if among is None else [among]
    skipped = set(build.shard_numbers).intersection(*sets) if sets else set()
    return tuple(sorted(skipped)) if len(skipped) < len(build.shard_numbers) else ()


def _repeated_by(state: State, control: Build) -> Iterator[Build]:
    """The builds of its subject whose jobs it runs."""
    change = state.changes.get(control.subject or 0)
    for build in state.builds_of(change) if change else ():
        if build.kind != "chain" or not (build.is_scoped or build.started_index):
            continue
        if control.purpose == "fix_search":
            is_repeated = build.state == "passed" and build.base == control.base
        else:
            is_on_top = state.candidates[build.candidate].parent == control.candidate
            is_repeated = is_on_top and build.base_depth >= control.base_depth
        if is_repeated and not state.candidates[build.candidate].void:
            yield build


def _to_make_up_for(state: State, config: Config, build: Build) -> Iterator[Build]:
    """The builds that have failed or still may, on no older base, of the trees that this one could land."""
    for candidate in _landed_by(state, config, build):
        for other in state.chain_builds(candidate):
            may_fail = candidate.id == build.candidate and other.live and other.is_scoped
            if (may_fail or other.may_have_failed) and other.base_depth >= build.base_depth:
                yield other


def _owed_jobs(state: State, config: Config, build: Build) -> Iterator[str]:
    """Those that failed an earlier approval, or a tree that was replaced. Its diff may have been wider."""
    for candidate in _landed_by(state, config, build):
        if not (change := state.changes.get(candidate.change or 0)):
            continue
        own = state.builds_of(change) if change.id in state.indexes.with_failures else ()
        others = (each for each in own if each.kind == "chain" and each.candidate != candidate.id)
        twins = [each for each in others if state.candidates[each.candidate].tree == candidate.tree]
        owed = change.owed_besides(None)
        yield from (name for name, _ in chain(owed.failed_in, *(each.failed_in for each in twins)))
        for digest, shard in chain(owed.shards, *(each.owed_shards for each in twins)):
            if digest == build.job:
                yield [job for job in config.voting_jobs for _ in range(job.shards)][shard].name


def _landed_by(state: State, config: Config, build: Build) -> Iterator[Candidate]:
    """Those that its pass could land. For a control, its suspect's."""
    if (tested := state.candidates.get(state.suspect_of(build))) and build.kind != "scout":
        yield from islice(state.lineage(tested, state.root.depth), _most_carried(state, config, tested))


def _most_carried(state: State, config: Config, candidate: Candidate) -> int:
    """How many changes its pass could land. The fix for a red main may bring all its parents."""
    change = state.changes.get(candidate.change or 0)
    return max(config.queue.max_carry, 1 + len(change.needs) if change else 0)


def declaration(now: float, digest: str, config: Config) -> r.PathsDeclared:
    jobs = tuple(r.JobPaths(job.name, job.shards, job.paths or ()) for job in config.voting_jobs)
    return r.PathsDeclared(now, digest, jobs, config.jobs_file)
