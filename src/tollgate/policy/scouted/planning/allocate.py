"""Stage 4, allocate: gives workers to the links of the futures, the builds that landing needs first."""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from tollgate.core.model import Build
from tollgate.core.planner import Planner
from tollgate.policy.scouted.inference.rates import Rates
from tollgate.policy.scouted.planning.futures import PlannedChange
from tollgate.policy.scouted.tuning import Tuning

MOST_COPIES = 5
# A change that has waited this many runs is built, however unlikely its prefix is thought to be.
OUT_OF_PATIENCE = 1.3
# A build that began this much of a run earlier will carry a change before its own could pass.
HEAD_START = 0.12


@dataclass
class Allocator:
    planner: Planner
    tuning: Tuning
    rates: Rates
    run: float
    straggling: float
    window: int
    # How many more failed builds a link needs before its change can be failed.
    failures_wanted: Callable[[PlannedChange], int]

    def _waited(self, link: PlannedChange) -> float:
        return (self.planner.now - link.change.approved_at) / self.run

    def _promising(self, link: PlannedChange) -> list[Build]:
        """Its builds that have passed, or still may on time."""
        if not (link.candidate and link.candidate.builds):
            return []
        builds = self.planner.state.chain_builds(link.candidate)
        hopeful = [each for each in builds if each.state == "passed" or (each.live and not each.symptoms)]
        hopeful = [each for each in hopeful if self.planner.state.can_land(each, link.candidate)]
        overdue = self.planner.now - self.straggling
        on_time = [each for each in hopeful if not (each.live and (each.started_at or math.inf) < overdue)]
        # If a second one runs long too, then this tree just takes longer.
        return on_time if len(hopeful) - len(on_time) == 1 else hopeful

    def _start(self, link: PlannedChange, why: str) -> bool:
        candidate = link.realize(self.planner)
        if candidate is None or candidate.void or self.planner.spent:
            return False
        builds = self.planner.state.chain_builds(candidate)
        if sum(build.live for build in builds) >= MOST_COPIES or (
            candidate.broken and self.planner.failures(candidate)
        ):
            return False
        self.planner.start(candidate, "chain", link.position, why)
        return True

    def _keep(self, link: PlannedChange, copies: int, have: int, why: str) -> None:
        for _ in range(have, copies):
            # Scouts may overdraw the pool further, so that a backlog can't crowd them out.
            overdraft = self.tuning.reserve * self.planner.capacity / 2 + 1
            if (link.position and self.planner.room < -overdraft) or not self._start(link, why):
                return

    def build_needed(self, links: list[PlannedChange], *, likeliest: bool) -> None:
        """The builds that landing can't do without: a few that carry the rest, and the suspects' own."""
        tuning, planner = self.tuning, self.planner
        (early, late), stride = tuning.urgent_between, max(1, planner.max_carry // 2)
        ready: list[PlannedChange] = []
        for link in links:
            waited = self._waited(link)
            urgency = min(1.0, max(0.0, (waited - early) / (late - early)))
            bar = tuning.build_at + urgency * (tuning.urgent_at - tuning.build_at)
            if link.position >= self.window or (
                link.likely < bar and not (likeliest and waited > OUT_OF_PATIENCE)
            ):
                break
            ready.append(link)
        if ready and not ready[0].position:
            self._end_long_waits(ready[0])
        promising = [self._promising(link) for link in ready]
        uncovered: list[PlannedChange] = []
        for n, (link, builds) in enumerate(zip(ready, promising, strict=True)):
            behind = len(planner.state.queue) - link.position - 1
            if link.out:
                self._try_suspect(link, behind)
                uncovered = []
                continue
            uncovered.append(link)
            if any(build.state == "passed" for build in builds):
                pass
            elif planner.max_carry == 1 or (n + 1 < len(links) and links[n + 1].out):
                why = (
                    "A second run, in case the first one flakes"
                    if builds
                    else "It is next to a change that may fail"
                )
                self._keep(link, self._copies(behind * link.likely), len(builds), why)
            elif link.position == 0 or link.chance > tuning.urgent_at:
                self._keep(link, 1, len(builds), "Its turn has come")
            elif not builds and self._needs_carrier(uncovered, ready, promising, n, stride):
                self._keep(link, 1, 0, "Its pass will also carry the changes just ahead")
            elif not builds:
                continue
            uncovered = []

    def _end_long_waits(self, head: PlannedChange) -> None:
        """A build keeps the priority that it was planned with, so newer ones could pass it for ever."""
        planner = self.planner
        for build in planner.state.chain_builds(head.candidate) if head.candidate else ():
            if build.state == "waiting" and build.priority > 0 and planner.now - build.planned_at > self.run:
                planner.cancel(build, "it is planned again, at the front")

    def _needs_carrier(
        self,
        uncovered: list[PlannedChange],
        ready: list[PlannedChange],
        promising: list[list[Build]],
        n: int,
        stride: int,
    ) -> bool:
        last = ready[n]
        if n + 1 == len(ready):
            at_end = last.position + 1 == len(self.planner.state.queue)
            return self._waited(uncovered[0]) - (0 if at_end else self._waited(last)) >= HEAD_START / 2
        if len(uncovered) < stride:
            return False
        for behind in range(n + 1, min(len(ready), n + 1 + self.planner.max_carry - len(uncovered))):
            if ready[behind].out:
                break
            if promising[behind]:
                return False
        return True

    def _copies(self, behind: float) -> int:
        """Enough that a flake or a straggler is unlikely to hold up those behind."""
        wanted = math.log(self.tuning.held_up / max(behind, 1e-9)) / math.log(
            max(self.rates.spoil_rate, 1e-9)
        )
        return int(np.clip(math.ceil(wanted), 1, max(1, min(MOST_COPIES, self.planner.capacity // 8))))

    def _try_suspect(self, link: PlannedChange, behind: int) -> None:
        if not link.unmergeable and (candidate := link.realize(self.planner)) and not candidate.void:
            self.planner.suspect(candidate, link.position)
        builds = self.planner.state.chain_builds(link.candidate) if link.candidate else []
        if link.unmergeable:
            self._keep(link, 1, sum(build.live for build in builds), "It is expected not to merge")
            return
        if wanted := self.failures_wanted(link):
            live = [build for build in builds if build.live]
            spare = behind * link.likely * self.rates.stragglers.value / 4 > self.tuning.held_up
            self._keep(
                link, max(wanted, 1 + spare), len(live), "It is expected to fail, and this build decides it"
            )

    def build_the_rest(self, links: list[PlannedChange], likely: float) -> None:
        """A build of its own for each change whose prefix is likely enough, while there is room."""
        planner, state = self.planner, self.planner.state
        reserve = int(self.tuning.reserve * planner.capacity)
        wanting: list[PlannedChange] = []
        for link in links:
            if link.position >= self.window or link.likely < likely or not self.tuning.own_builds:
                break
            if link.out:
                continue
            builds = self._promising(link)
            if not builds:
                wanting.append(link)
            elif wanting:
                started = min(build.started_at or planner.now for build in builds)
                if planner.now - started > HEAD_START * self.run:
                    carried = link.position - planner.max_carry
                    wanting = [each for each in wanting if each.position <= carried]
        for link in wanting:
            if planner.room <= reserve or planner.spent:
                break
            again = link.candidate and any(
                build.state != "cancelled" for build in state.builds_of(link.candidate)
            )
            self._start(link, "Another try" if again else "Its turn has come")
