"""Asks for a side build of each approved change, for each job with `voting = false`.

It is the change on main as that was at its approval, so its result stays the same however the queue goes on,
and it may come after the verdict. See journal/jobs-by-paths.md.
"""

from itertools import islice

from tollgate.base.config import Config
from tollgate.core import records as r
from tollgate.core.sides.model import SideRequest
from tollgate.core.sides.sides import Sides
from tollgate.core.state import State

# Each keeps its change out of the archive. Past this many, the one that has waited longest is given up.
MOST_WAITING = 1000
ASKED_AT_ONCE = 200
CROWDED_OUT = "no workers were spare, and later changes have taken its place"


class Advisor:
    def __init__(self, state: State, sides: Sides) -> None:
        self._state, self._sides = state, sides
        # The changes that may lack a request, and the job definitions under which that was worked out.
        self._due: dict[int, None] = {}
        self._job = ""
        self._withdrawn: list[int] = []

    def note(self, record: r.Approved | r.Withdrawn) -> None:
        if isinstance(record, r.Approved):
            self._due[record.approval.id] = None
        else:
            self._withdrawn.append(record.change)

    def step(self, now: float, config: Config) -> float | None:
        """`config` has main's jobs. Call it before any landing can begin. Returns when to call it again."""
        state = self._state
        for withdrawn in filter(None, map(state.changes.get, self._withdrawn)):
            for each in withdrawn.advice:
                self._sides.cancel(now, each.side, "the change was withdrawn")
        self._withdrawn.clear()
        if not (jobs := [job.name for job in config.jobs if not job.voting]):
            self._due.clear()
            return None
        if self._job != state.job:
            self._job, self._due = state.job, dict.fromkeys(state.queue)
        if not self._due or state.known_below is not None:
            return None
        for id in [*islice(self._due, ASKED_AT_ONCE)]:
            del self._due[id]
            if (change := state.changes.get(id)) and change.state == "queued":
                for job in (job for job in jobs if all(each.job != job for each in change.advice)):
                    request = SideRequest(
                        purpose="advice", commit=change.commit, onto=state.main, jobs=(job,), change=id
                    )
                    self._sides.ask(now, request)
        self._make_room(now)
        return now if self._due else None

    def _make_room(self, now: float) -> None:
        if len(live := self._state.sides.live) > MOST_WAITING:
            waiting = [id for id, each in live.items() if (each.purpose, each.state) == ("advice", "waiting")]
            for id in waiting[:-MOST_WAITING]:
                self._sides.cancel(now, id, CROWDED_OUT)
