"""Gives workers to the chain: first the builds that landing can't do without, then one for each change."""

import math
from bisect import bisect_right
from operator import itemgetter

from experiments.whole_queue_blame.planning import verdicts
from experiments.whole_queue_blame.planning.futures import PlannedChange
from experiments.whole_queue_blame.planning.round import Round
from tollgate.core.model import FIRST, Build, shows


def _may_carry(behind: PlannedChange, link: PlannedChange) -> bool:
    """A build shows only what its own change owes, which is known once one is planned on top of it."""
    shown, owed = (each.candidate.owes if each.candidate else None for each in (behind, link))
    return not behind.out and (shown is None or shows(shown, owed or ()))


class Allocator:
    def __init__(self, round: Round) -> None:
        self._round, self._planner, self._tuning = round, round.planner, round.tuning
        self._state, self._run = round.planner.state, round.table.run
        self._found: dict[PlannedChange, list[Build]] = {}
        # No later pass can carry a change past a suspect, so each needs copies on both sides of it.
        suspects = sum(link.out for link in round.chain if link.likely >= self._tuning.build_at)
        affordable = (
            self._tuning.copies_share * self._planner.capacity / (2 * suspects + self._tuning.most_copies)
        )
        self._most_copies = min(self._tuning.most_copies, max(1, math.ceil(affordable)))
        self._least_room = 0.0
        places = self._tuning.own_builds_within * self._planner.capacity + self._tuning.spare_places
        self._is_backlog = len(self._state.queue) > places
        positions = {link.change.id: link.position for link in round.chain}
        overdue = (
            each
            for each in self._state.live()
            if each.change in positions and not each.is_of_ladder and self._is_overdue(each)
        )
        self._overdue = sorted(((positions[each.change or 0], each) for each in overdue), key=itemgetter(0))

    def _waited(self, link: PlannedChange) -> float:
        return (self._planner.now - link.change.approved_at) / self._run

    def _is_overdue(self, build: Build) -> bool:
        """Its jobs have run for too long, or it has waited that long for a checkout."""
        since = build.began_at or build.started_at or math.inf
        return build.live and since < self._planner.now - self._round.straggling

    def _promising(self, link: PlannedChange) -> list[Build]:
        """Its builds that have passed, or still may on time."""
        if not (link.candidate and link.candidate.builds):
            return []
        if link not in self._found:
            hopeful = [
                each
                for each in self._state.chain_builds(link.candidate)
                if each.state == "passed" or (each.live and not each.symptoms)
                if self._state.can_land(each, link.candidate)
            ]
            on_time = [each for each in hopeful if not self._is_overdue(each)]
            # If a second one runs long too, then this tree just takes longer.
            self._found[link] = on_time if len(hopeful) - len(on_time) == 1 else hopeful
        return self._found[link]

    def _carriers(self, link: PlannedChange, carried: list[PlannedChange]) -> list[Build]:
        """Those of its promising builds whose base is old enough to land these changes too."""
        reached = carried[max(0, len(carried) + 1 - self._planner.max_carry) :]
        return [
            build
            for build in self._promising(link)
            if all(self._state.can_land(build, each.candidate) for each in reached if each.candidate)
        ]

    def _has_room(self, link: PlannedChange) -> bool:
        """A change that has no build may also count on the workers of overdue builds behind it."""
        room = self._planner.room
        if room <= self._least_room < 0 and self._overdue and not self._promising(link):
            room += len(self._overdue) - bisect_right(self._overdue, link.position, key=itemgetter(0))
        return not self._planner.spent and (not link.position or room > self._least_room)

    def _start(self, link: PlannedChange, count: int, why: str) -> None:
        for _ in range(count):
            candidate = link.realize(self._planner) if self._has_room(link) else None
            if (
                candidate is None
                or candidate.void
                or (candidate.broken and self._planner.failures(candidate))
            ):
                return
            if sum(build.live for build in self._state.chain_builds(candidate)) >= self._tuning.most_copies:
                return
            self._planner.start(candidate, "chain", link.position, why)
            self._found.pop(link, None)

    def _copies(self, link: PlannedChange) -> int:
        """Enough that a flake or a straggler is unlikely to hold up those behind."""
        behind = (len(self._state.queue) - link.position - 1) * link.likely
        allowed = self._tuning.held_up
        wanted = math.log(allowed / behind, self._round.odds.spoil_rate) if behind > allowed else 1
        return min(math.ceil(wanted), self._most_copies)

    def build_needed(
        self, links: list[PlannedChange], likely: float, reserve: float, *, eager: bool = False
    ) -> None:
        """A few builds that carry the rest, and the suspects' own, where the prefix is this likely.

        It leaves this share of the pool free. If it is `eager`, the bar falls for those who have waited long.
        """
        planner, tuning = self._planner, self._tuning
        self._least_room = int(reserve * planner.capacity) - (reserve < 0)
        ready: list[PlannedChange] = []
        for link in links:
            bar = self._round.bars[link.position] if eager else likely
            if link.position >= self._round.window or link.likely < bar:
                break
            ready.append(link)
        uncovered: list[PlannedChange] = []
        for n, link in enumerate(ready):
            if not (self._has_room(link) or self._overdue):
                break
            builds = self._carriers(link, uncovered)
            uncovered.append(link)
            if link.out:
                if self._has_room(link):
                    self._try_suspect(link)
            elif any(build.state == "passed" for build in builds):
                pass
            elif planner.max_carry == 1 or (n + 1 < len(links) and not _may_carry(links[n + 1], link)):
                why = "A second run, in case the first one flakes" if builds else "Nothing can carry it"
                self._start(link, self._copies(link) - len(builds), why)
            elif link.position == 0 or link.chance > tuning.doubted_above:
                # After several failures, one try at a time may hold everyone up for several runs.
                is_stuck = link.candidate and not link.position and len(planner.failures(link.candidate)) > 1
                self._start(link, (self._copies(link) if is_stuck else 1) - len(builds), "Its turn has come")
            elif not builds and self._needs_carrier(uncovered, ready, n):
                self._start(link, 1, "Its pass will also carry the changes just ahead")
            elif not builds:
                continue
            uncovered = []

    def drop_controls(self) -> None:
        """Those of changes that are cleared, have not failed on that prefix, and are not first."""
        state, planner = self._state, self._planner
        futures = self._round.futures
        tried = {link.candidate.id for links in futures for link in links if link.out and link.candidate}
        for control in state.live():
            if (
                control.purpose != "control"
                or control.subject in (None, state.queue[0])
                or control.priority == FIRST
            ):
                continue
            own = state.child(state.candidates[control.candidate], control.subject or 0)
            is_cleared = self._round.beliefs.chance(control.subject or 0) < self._tuning.cancel_below
            if is_cleared and not (own and (own.id in tried or planner.failures(own))):
                planner.cancel(control, f"change {control.subject} is no longer expected to fail")

    def make_way(self) -> None:
        """The head's builds go first. If any build still waits, the last overdue one behind it gives way."""
        planner, state, head = self._planner, self._state, self._round.chain[0]
        own = [each for each in (state.chain_builds(head.candidate) if head.candidate else ()) if each.live]
        for build in own:
            planner.prioritize(build, min(build.priority, 0))
        # One of its own builds is enough, but its verdict may need each of the builds of main that go first.
        of_main = (each for each in state.builds_of(state.root) if each.priority == FIRST)
        is_starved = (own and all(map(self._is_starved, own))) or any(map(self._is_starved, of_main))
        if planner.free_workers >= 0 or not self._overdue:
            return
        position, last = self._overdue[-1]
        waiting = (each for each in state.live() if each.kind != "scout" and max(each.priority, 0) < position)
        # The head's own may be the hang that decides it.
        if position and (is_starved or any(map(self._is_starved, waiting))):
            planner.cancel(last, "a change ahead of it needs its workers")

    def _is_starved(self, build: Build) -> bool:
        waited = self._planner.now - build.planned_at if build.state == "waiting" and build.attempt else 0
        return waited > self._tuning.make_way_after * self._run

    def _needs_carrier(self, uncovered: list[PlannedChange], ready: list[PlannedChange], n: int) -> bool:
        last, max_carry = ready[n], self._planner.max_carry
        if n + 1 == len(ready):
            at_end = last.position + 1 == len(self._state.queue)
            gathered = self._waited(uncovered[0]) - (0 if at_end else self._waited(last))
            return gathered >= self._tuning.head_start / 2 or len(uncovered) >= max_carry // 2
        # Each change has so many builds that could carry it, evenly spaced.
        wanted = max(self._copies(last), 2)
        if len(uncovered) < max_carry // wanted:
            return False
        for behind in ready[n + 1 : n + 1 + max_carry - len(uncovered)]:
            if behind.out:
                break
            for build in self._carriers(behind, uncovered):
                wanted -= wanted if build.state == "passed" else 1
        return wanted > 0

    def _try_suspect(self, link: PlannedChange) -> None:
        planner, tuning, round = self._planner, self._tuning, self._round
        candidate = link.realize(planner)
        if candidate is None or candidate.void:
            return
        if link.unmergeable:
            wanted, why = 1, "It is expected not to merge"
        else:
            controls = (
                each
                for each in self._state.builds_of(self._state.candidates[candidate.parent or 0])
                if each.subject == link.change.id and not each.is_of_ladder
            )
            late = min(sum(map(self._is_overdue, controls)), self._most_copies)
            is_decisive = link.likely * link.chance >= tuning.control_copies_at
            copies = (self._copies(link) if is_decisive else 1) + late
            if planner.needs_ladder(candidate):
                copies = min(copies, tuning.control_copies + late)
            bar = tuning.prove_at[planner.room < tuning.reserve * planner.capacity]
            is_due = (planner.affords_ladders or planner.focusing_shards) and link.likely * link.chance >= bar
            leads = verdicts.leads(self._state, round.beliefs, round.odds, link.change.id) if is_due else ()
            planner.suspect(candidate, link.position, copies, leads)
            wanted = verdicts.failures_wanted(planner, round.beliefs, round.odds, tuning, link)
            if wanted and not planner.is_proven(candidate):
                wanted = max(wanted - 1, not planner.failures(candidate))
            wanted = wanted and max(wanted, min(self._copies(link), tuning.suspect_copies))
            why = "It is expected to fail, and this build decides it"
        live = [build for build in self._state.chain_builds(candidate) if build.live]
        self._start(link, wanted - len(live) + min(sum(map(self._is_overdue, live)), wanted), why)

    def build_the_rest(self, links: list[PlannedChange], likely: float) -> None:
        """A build of its own for each change whose prefix is this likely, unless the pool is short."""
        planner, tuning = self._planner, self._tuning
        self._least_room = int(tuning.reserve * planner.capacity)
        if self._is_backlog or not tuning.own_builds or planner.room <= self._least_room:
            return
        wanting: list[PlannedChange] = []
        for link in links:
            if link.position >= self._round.window or link.likely < likely:
                break
            if link.out:
                continue
            if not (builds := self._promising(link)):
                wanting.append(link)
            elif wanting:
                started = min(build.started_at or planner.now for build in builds)
                if planner.now - started > tuning.head_start * self._run:
                    wanting = [each for each in wanting if each.position <= link.position - planner.max_carry]
        for link in wanting:
            earlier = self._state.builds_of(link.candidate) if link.candidate else []
            again = any(build.state != "cancelled" and build.kind == "chain" for build in earlier)
            self._start(link, 1, "Another try" if again else "Its turn has come")
