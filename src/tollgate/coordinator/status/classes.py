"""What each class has in the queue now, and what it has cost so far."""

from collections.abc import Mapping

from tollgate.api.schemas import NO_CLASS, ClassView
from tollgate.core.classes.turns import Turns
from tollgate.core.state import State
from tollgate.core.trend import worker_seconds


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
