"""Which builds give their workers up when another gate needs its share of the pool."""

import math

from tollgate.core.model import Build
from tollgate.core.state import State

WHY = "another gate needs its share of the workers"


def most_speculative(state: State, workers: int, among: set[int] | None = None) -> list[Build]:
    """Enough to free so many workers, from the back of the queue. The foremost always goes on."""

    def distance(build: Build) -> tuple[float, bool, int]:
        change = state.changes.get(build.subject or build.change or 0)
        position = state.position(change) if change and change.state == "queued" else 0
        return math.inf if build.purpose == "partner" else position, build.kind != "chain", build.id

    running = sorted((build for build in state.live() if build.state == "running"), key=distance)
    spare = [build for build in running[1:] if among is None or build.id in among]
    chosen = []
    while workers > 0 and spare:
        chosen.append(spare.pop())
        workers -= chosen[-1].unfinished
    return chosen
