"""Chooses the commit of main that a build is compared with. What a job's diff shows follows from its kind.

    the job declares    chain builds          controls
    nothing             every file            every file      (and then a real base, if the job reads it)
    sees_every_file     every file            every file
    runs_all_tests      a real base           a real base
    selects_tests       a real base           the suspect's files, or every file if it adds or deletes one

Only the last kind runs fewer tests on a newer base. Say that the build of main+A+B fails, and A then lands.
The same tree on the new main might skip the test that failed, and B would land as a flake. So a candidate
keeps the base on which it failed, and `State.can_land` accepts no pass on a newer one. A promotion
voids the candidate, so its change then keeps that base, for every build that holds it.

A restore that has lost a landing knows which trees had failed, but not on which base: see `landing.debts`.
An edit of the server's file cuts them off from their bases too. Their changes' builds, controls and rebuilds
then show every file and run every job, and no other lands them.

If B undoes A, neither shows against a real base, and B could break what A has mended. So that kind also
sees the files of each change that the build could land, through a made base if they equal the real one.
`coordinator.merging.job_bases` makes the diffs. See journal/three-kinds-of-job.md.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from tollgate.core.model import Base, Build, Candidate
from tollgate.core.state import State

# A build is cancelled with this note, which `base_for` heeds.
NARROWED = "the pool can't also run the jobs of a change that has landed, so it is planned anew"


def main_as_base(state: State) -> Base:
    return Base(state.root.depth, state.main)


def base_for(state: State, candidate: Candidate, *, if_narrowed: bool = False) -> Base:
    """For its chain builds and its controls. It is main, unless a build of it has failed or still may.

    A lost build keeps its base too, until the pool proves too small for that diff. `if_narrowed` asks what
    the base would be once that has happened.
    """
    if not state.selects_tests:
        return main_as_base(state)
    own = state.chain_builds(candidate)
    narrowed = state.next_build if if_narrowed else max((b.id for b in own if b.note == NARROWED), default=0)
    may_fail = ("running",) if if_narrowed else ("waiting", "running")
    lost = (each for each in own if each.state == "lost" and each.id > narrowed)
    kept = (*lost, *(each for each in own if each.state in may_fail or each.may_have_failed))
    held = (state.changes.get(each.change or 0) for each in state.lineage(candidate, state.root.depth))
    of_changes = (each.kept_base for each in held if each and each.kept_base)
    return min([main_as_base(state), *map(Base.of, kept), *of_changes])


@contextmanager
def keeping_bases(state: State) -> Iterator[None]:
    """Around what voids trees that may be made again. Failed builds stay while their change is queued."""
    standing = [*state.subtree(state.root)] if state.selects_tests and state.main else []
    standing = [each for each in standing if not each.void]
    yield
    for candidate in (each for each in standing if each.void):
        if failed := [Base.of(each) for each in state.chain_builds(candidate) if each.may_have_failed]:
            change = state.changes[candidate.change or 0]
            change.kept_base = min(filter(None, [change.kept_base, *failed]))


def forget_bases(state: State) -> None:
    """Main was replaced, so no earlier base leads to it."""
    for id in state.queue:
        state.changes[id].kept_base = None


def lose_bases(state: State) -> None:
    """The same changes are about to be built on a new root, to which no earlier base leads."""
    standing = state.subtree(state.root) if state.main and state.selects_tests else ()
    failed = {each.change for each in standing if any(b.may_have_failed for b in state.chain_builds(each))}
    for change in map(state.changes.__getitem__, state.queue):
        change.has_lost_base |= change.id in failed or bool(change.kept_base)


def stranded(state: State, failed: Candidate, max_carry: int) -> Candidate | None:
    """This one or one just ahead, if all the builds that would carry its failure have too new a base."""
    if not state.selects_tests:
        return None
    carried = _carried(state, failed, max_carry)
    have_failed = (each for each in carried if any(build.failure for build in state.chain_builds(each)))
    return next((each for each in have_failed if _is_stranded(state, each, max_carry)), None)


def _is_stranded(state: State, candidate: Candidate, max_carry: int) -> bool:
    hopeful, behind = list[Build](), candidate
    position = state.position(state.changes[candidate.change or 0])
    for id in state.queue[position + 1 : position + max_carry]:
        hopeful += state.chain_builds(behind)
        if not (child := state.child(behind, id)):
            break
        behind = child
    hopeful = [
        build for build in (*hopeful, *state.chain_builds(behind)) if build.live or build.state == "passed"
    ]
    has_carriers = any(build.candidate != candidate.id for build in hopeful)
    return has_carriers and not any(state.can_land(build, candidate) for build in hopeful)


def _carried(state: State, candidate: Candidate, max_carry: int) -> Iterator[Candidate]:
    """The candidate, and those just ahead that could land on its pass."""
    yield candidate
    position = state.position(state.changes[candidate.change or 0])
    for id in reversed(state.queue[max(0, position + 1 - max_carry) : position]):
        candidate = state.candidates[candidate.parent or 0]
        if candidate.change != id or state.passed(candidate):
            return
        yield candidate
