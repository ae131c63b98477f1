"""Builds the line: first what landing can't do without, and then a build of its own for each change."""

import math
from collections.abc import Iterator
from itertools import takewhile

from tollgate.core.model import Build, Candidate
from tollgate.policy.scouted.line import Entry
from tollgate.policy.scouted.round import Round

# A build that began this share of a run earlier will carry a change before its own could pass.
HEAD_START = 0.12
# Copies get at most this share of the pool.
COPIES_SHARE = 0.5
# So many builds of one tree that can no longer pass are replaced while they run.
SPOILT_COPIES = 4
CONTROL_COPIES, SUSPECT_COPIES = 3, 2
# While the policy is wary, a less likely suspect's proof waits for its own builds to fail.
PROVED_FROM = 0.9
# Each failure calls for two more passes, so without a bound a broken tree's builds would keep doubling.
MOST_OWED_AT_ONCE = 24
# Work is counted in units of reading one build.
WORK_OF_A_SUSPECT = 150
CARRIES = "Its pass will also carry the changes just ahead"


class Chain:
    def __init__(self, round: Round) -> None:
        self._round, self._planner, self._state = round, round.planner, round.planner.state
        self._line, self._tuning, self._job = round.line, round.tuning, round.job
        self._least_room = 0
        self._ready = list(
            takewhile(self._is_ready, self._line.queued(0, min(round.window_end, self._line.cursor)))
        )
        # No later pass can carry a change past a suspect, so each needs copies on both sides of it.
        planner, most = self._planner, self._tuning.most_copies
        likely = (each for each in self._ready if each.out and each.likely >= self._tuning.build_at[1])
        uncarried = (
            len(self._state.queue) if planner.max_carry == 1 else sum(1 + each.suspect for each in likely)
        )
        self._most_copies = min(most, math.ceil(COPIES_SHARE * planner.capacity / (uncarried + most)) or 1)
        # How many of the ready changes have what they need. Of those, the ones that one more build could
        # carry, each with the number of builds that already may.
        self._served = 0
        self._carried: dict[Entry, int] = {}

    def _is_ready(self, entry: Entry) -> bool:
        tuning = self._tuning
        early, late = (
            tuning.settles_late_at if self._round.settles_late else (tuning.build_at[0], tuning.build_late_at)
        )
        return entry.likely >= early or (
            entry.likely >= late and entry.change.approved_at < self._planner.now - self._job.run
        )

    def _hopeful(self, candidate: Candidate) -> list[Build]:
        """Its builds that have passed, or still may on time."""
        if not candidate.builds:
            return []
        hopeful = [
            each
            for each in self._state.chain_builds(candidate)
            if each.state == "passed" or (each.may_pass and not each.symptoms)
            if self._state.can_land(each, candidate)
        ]
        on_time = [each for each in hopeful if not self._job.is_overdue(each, self._planner.now)]
        # If a second one runs long too, then this tree just takes longer.
        return on_time if len(hopeful) - len(on_time) == 1 else hopeful

    def _is_first(self, entry: Entry) -> bool:
        return entry.change is self._state.head

    def _has_room(self, entry: Entry) -> bool:
        return self._planner.room > self._least_room or self._is_first(entry)

    def _priority(self, entry: Entry) -> int:
        return self._state.position(entry.change)

    def _start(self, entry: Entry, count: int, why: str) -> None:
        planner = self._planner
        for _ in range(count):
            candidate = self._line.laid(entry)
            if not (candidate and self._has_room(entry)) or (
                candidate.broken and planner.failures(candidate)
            ):
                return
            if not self._may_have_another(entry, candidate):
                return
            planner.start(candidate, "chain", self._priority(entry), why)

    def _may_have_another(self, entry: Entry, candidate: Candidate) -> bool:
        """A build that has flaked or is overdue may run on for most of a run, and is no copy any more."""
        live, most = sum(each.live for each in self._state.chain_builds(candidate)), self._tuning.most_copies
        if live < most or entry.out:
            return live < most
        most = max(most, min(self._state.passes_lacking(candidate), MOST_OWED_AT_ONCE))
        return live < SPOILT_COPIES + most and sum(each.live for each in self._hopeful(candidate)) < most

    def _copies(self, entry: Entry) -> int:
        """Enough that a flake or a straggler is unlikely to hold up those behind."""
        behind, allowed = (self._line.end - entry.column - 1) * entry.likely, self._tuning.held_up
        wanted = math.log(allowed / behind, self._job.spoils) if behind > allowed else 1
        # However short the pool is, few builds need a second try, and a third would make them two runs late.
        is_retry = (
            self._most_copies == 1 and entry.candidate and self._was_spoilt(entry.candidate) and not entry.out
        )
        return min(math.ceil(wanted), 2 if is_retry else self._most_copies)

    def _was_spoilt(self, candidate: Candidate) -> bool:
        tries = sum(each.state != "cancelled" for each in self._state.chain_builds(candidate))
        return tries > len(self._hopeful(candidate))

    def build_needed(self, likely: float, least_room: int) -> Iterator[int]:
        """Goes on with builds that carry the rest, and the suspects' own, while the prefix is this likely."""
        self._least_room, ready = least_room, self._ready[self._served :]
        for entry, behind in zip(ready, [*ready[1:], None], strict=False):
            if entry.queued:
                if entry.likely < likely or not (
                    (candidate := self._line.laid(entry)) and self._has_room(entry)
                ):
                    return
                if entry.out:
                    self._try_suspect(entry, candidate)
                    self._carried = {}
                    yield WORK_OF_A_SUSPECT if entry.suspect else 10
                else:
                    goes_on = behind and (behind.likely >= likely or self._planner.room > self.reserve)
                    yield 2 + 25 * self._carry(entry, candidate, behind if goes_on else None)
            self._served += 1

    def _carry(self, entry: Entry, candidate: Candidate, behind: Entry | None) -> int:
        """Builds it if no later build will do. Returns how many it started."""
        state, carried, now = self._state, self._carried, self._planner.now
        builds = [
            build
            for build in self._hopeful(candidate)
            if all(state.can_land(build, each.candidate) for each in carried if each.candidate)
        ]
        carried[entry] = 0
        has_passed = any(build.state == "passed" for build in builds)
        wanted, why = (0, "") if has_passed else self._wanted(entry, candidate, behind)
        if (owed := state.passes_lacking(candidate)) > wanted:
            # All wait for the passes of the first change, so it counts on none from behind.
            owed -= 0 if self._is_first(entry) or not behind else self._passes_to_come(behind, owed)
            if owed > wanted:
                wanted, why = owed, "Another try"
        if lacking := max(0, wanted - len(builds)):
            self._start(entry, lacking, "A second run, in case the first one flakes" if builds else why)
        if count := len(builds) + lacking:
            for each in carried:
                each.placed_at, each.tested_at = min(each.placed_at, now), min(each.tested_at, now)
            short = 0 if has_passed else self._copies(entry) - count
            self._carried = {each: had + count for each, had in carried.items() if had < short}
        return lacking

    def _passes_to_come(self, behind: Entry, enough: int) -> int:
        """Counts the passes expected of this change and later ones, from live builds and this round's."""
        planner, count, unbuilt = self._planner, 0, 0
        has_own_builds = not self._round.is_thin and planner.room > 3 * self.reserve
        for entry in self._line.queued(behind.column, self._ready[-1].column + 1):
            if count >= enough or not (candidate := self._line.laid(entry)):
                break
            if not entry.out:
                running = sum(each.live for each in self._hopeful(candidate))
                unbuilt = 0 if running else (unbuilt + 1) % (1 if has_own_builds else planner.max_carry)
                count += running or not unbuilt
        return count

    def _wanted(self, entry: Entry, candidate: Candidate, behind: Entry | None) -> tuple[int, str]:
        """How many builds it needs, and why."""
        planner, carried = self._planner, self._carried
        # A pause may begin at any time, and an ordinary change's pass then lands nothing.
        is_last_urgent = entry.change.urgent and not (behind and behind.change.urgent)
        is_barred = behind and (behind.out or entry.change.has_lost_base > behind.change.has_lost_base)
        # An edit of the jobs lands only on a pass of its own, which has run both sets of them.
        if planner.max_carry == 1 or is_last_urgent or is_barred or candidate.replaces:
            return self._copies(entry), "Nothing can carry it"
        if self._is_first(entry):
            # After several failures, one try at a time may hold everyone up for several runs.
            return self._copies(entry) if len(planner.failures(candidate)) > 1 else 1, "Its turn has come"
        if len(carried) >= planner.max_carry:
            # As many builds, evenly spaced, would leave more runs of neighbours that might all be spoilt.
            return self._copies(entry) - next(iter(carried.values())), CARRIES
        if entry.chance > self._tuning.cancel_below:
            return 1, "Its turn has come"
        if behind:
            return 0, CARRIES
        since = next(each for each, had in carried.items() if not had).change.approved_at
        until = planner.now if entry.column + 1 == self._line.end else entry.change.approved_at
        return int(not 0 <= until - since < HEAD_START / 2 * self._job.run), CARRIES

    def _try_suspect(self, entry: Entry, candidate: Candidate) -> None:
        planner, state, now = self._planner, self._state, self._planner.now
        wanted, why = 1, "It is expected not to merge"
        if not entry.unmergeable:
            ahead = state.builds_of(state.candidates[candidate.parent or 0])
            controls = (each for each in ahead if each.subject == entry.change.id)
            late = min(sum(self._job.is_overdue(each, now) for each in controls), self._most_copies)
            copies = self._copies(entry) if entry.likely * entry.chance >= 0.5 else 1
            if planner.is_large:
                copies = min(copies, CONTROL_COPIES)
            is_likely = entry.chance > PROVED_FROM or not self._round.settles_late
            planner.suspect(candidate, self._priority(entry), copies + late, is_likely=is_likely)
            # Its proof begins at its first failure, so that must not straggle. The core starts the rest.
            has_failed = any(each.reason and not each.excused for each in state.chain_builds(candidate))
            wanted = 0 if has_failed else min(self._copies(entry), SUSPECT_COPIES)
            why = "It is expected to fail, and this build decides it"
        live = [build for build in state.chain_builds(candidate) if build.live and not build.excused]
        late = sum(self._job.is_overdue(each, now) for each in live)
        self._start(entry, wanted - len(live) + min(late, wanted), why)

    def build_the_rest(self, likely: float) -> Iterator[int]:
        """A build of its own for each change whose prefix is this likely, unless the pool is short."""
        planner = self._planner
        self._least_room = self.reserve
        if self._round.is_thin or planner.room <= self._least_room:
            return
        wanting: list[Entry] = []
        for entry in takewhile(lambda each: each.likely >= likely, self._ready):
            if entry.out or not (candidate := self._line.laid(entry)):
                continue
            if not (builds := self._hopeful(candidate)):
                wanting.append(entry)
            elif (
                planner.now - min(each.started_at or planner.now for each in builds)
                > HEAD_START * self._job.run
            ):
                wanting = [each for each in wanting if each.column <= entry.column - planner.max_carry]
            yield 2
        for entry in wanting:
            earlier = self._state.chain_builds(entry.candidate) if entry.candidate else []
            again = any(build.state != "cancelled" for build in earlier)
            self._start(entry, 1, "Another try" if again else "Its turn has come")
            yield 10

    @property
    def reserve(self) -> int:
        """The room that builds which can wait leave free."""
        return int(self._tuning.reserve * self._planner.capacity)
