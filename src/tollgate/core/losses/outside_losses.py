"""Tells a change that takes machines down from something outside that does so under any build.

While the gate is paused over a change's losses, nothing else runs. So builds of bare main cost nothing then,
and the change can't be what takes their machines down. If they are lost as the change's were, the pause names
no change any more, and ends once such a build runs to its end.
See journal/outside-losses.md.
"""

from tollgate.core import records as r
from tollgate.core.ledger import Ledger
from tollgate.core.losses import lost_builds
from tollgate.core.model import Build, Pause
from tollgate.core.pausing.pauses import Pauses
from tollgate.core.proof.control_planner import ControlPlanner

WHY = "tells whether machines go down without the change"
OUTSIDE = (
    "machines keep going down under builds of main alone too, so no change is the cause. Find what stops"
    " them. Merging resumes once such a build runs to its end"
)
# So many builds of main are tried for one change's pause. After that, the rest between them doubles so often.
MOST_TESTS, MOST_DOUBLINGS = 2 * lost_builds.DEADLY_LOSSES, 4


class OutsideLosses:
    def __init__(self, ledger: Ledger, controls: ControlPlanner, pauses: Pauses) -> None:
        self._ledger, self._state, self._controls, self._pauses = ledger, ledger.state, controls, pauses
        # A new leader does not know, and looks once.
        self._may_have_tests = True

    def step(self) -> float | None:
        """Returns when to call it again."""
        state, ledger = self._state, self._ledger
        pause = state.pause_of("deadly_builds")
        if not pause or (pause.change == r.MAIN and pause.detail != OUTSIDE):
            self._cancel_tests()
            return None
        tests = self.tests
        if any(each.live for each in tests) or not self._pauses.may_build_but_for("deadly_builds"):
            return None
        if pause.detail == OUTSIDE:
            return self._await_a_whole_run(pause, tests)
        deaths = [each for each in tests if each.lost_machine]
        if lost_builds.are_beyond_chance(state, deaths, ledger.now):
            ledger.write(r.Resumed.of(ledger.now, [pause]))
            ledger.write(r.Paused(ledger.now, OUTSIDE, r.MAIN))
            return ledger.now
        if len(tests) < MOST_TESTS and not any(each.results for each in tests):
            self._start_test()
        return None

    def _await_a_whole_run(self, pause: Pause, tests: list[Build]) -> float | None:
        now = self._ledger.now
        if any(each.state in ("passed", "failed") for each in tests):
            self._ledger.write(r.Resumed.of(now, [pause]))
            return now
        # Main itself may be what takes them down, so the tries come ever more seldom.
        last = max((each.ended_at or 0 for each in tests), default=pause.since or 0)
        due = min(last, now) + self._state.usual_run_seconds * 2.0 ** min(len(tests), MOST_DOUBLINGS)
        if now < due:
            return due
        self._start_test()
        return None

    @property
    def tests(self) -> list[Build]:
        """The builds of main that were started for the present pause."""
        state = self._state
        if not (pause := state.pause_of("deadly_builds")):
            return []
        tests = (each for each in state.builds_of(state.root) if each.why == WHY)
        return [each for each in tests if each.live or state.event_index(each.ended_index) > pause.id]

    def _start_test(self) -> None:
        self._may_have_tests = True
        self._controls.test_main(None, WHY)

    def _cancel_tests(self) -> None:
        if self._may_have_tests:
            self._may_have_tests = False
            for build in [each for each in self._state.live() if each.why == WHY]:
                self._ledger.cancel(build, "the pause that it was for has ended")
