"""Says when a shard whose worker went away may run again alone. Otherwise its whole build is lost."""

from tollgate.core.model import Build, Seat
from tollgate.core.state import State


def may_move(state: State, build: Build, shard: int, seat: Seat, *, died: bool) -> bool:
    """`died`: its worker gave no notice. The shard's job must allow it too."""
    # A proof goes by when each of its builds reached the tests, so their shards must begin together.
    if build.state != "running" or (build.kind, build.purpose) != ("chain", "queue"):
        return False
    # What is on record can't be made to count for nothing.
    if build.symptoms or build.failure:
        return False
    running = set(build.shard_numbers) - {result.shard for result in build.results}
    if shard not in running or any(lost.shard == shard for lost in build.lost_shards):
        return False
    if any(build.seat(each).worker == seat.worker for each in running):
        return False
    return not died or _is_first_death(state, build, build.seat(shard).machine)


def _is_first_death(state: State, build: Build, machine: str) -> bool:
    """Each later one loses its build, so that `lost_builds` can tell a deadly tree."""
    others = (each for each in state.builds_of(state.candidates[build.candidate]) if each is not build)
    return build.died_on <= {machine} and not any(each.died_on for each in others)
