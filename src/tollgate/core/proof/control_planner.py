"""Starts the controls. A policy only says whom it suspects, and `controls` says what a control shows."""

import math
from bisect import bisect_left

from msgspec.structs import replace

from tollgate.core import rules
from tollgate.core.ledger import Ledger
from tollgate.core.model import FIRST, Base, Build, Candidate, Change, Purpose
from tollgate.core.pausing.pauses import Pauses
from tollgate.core.proof import controls
from tollgate.core.selection import diffs

# A control that flakes or straggles holds up every change behind its suspect. Past each of these numbers of
# changes, it gets one more copy.
COPY_AT = (16, 128)
# Controls may fail because of a change ahead, so until a suspect is the head only so many rounds may fail.
EARLY_ROUNDS = 2
# A large pool goes on after that, but each failed round puts the next off by this share of a run.
REST_PER_ROUND = 0.04
# Main is red only if so many controls of one round fail. A test that merely fails often passes in one.
COPIES_AFTER_A_FAILURE = 3
# One in so many retests of a red main has a copy, which is a second chance to get past a flapping service.
TWO_RETESTS_EVERY = 3
# After a control has failed on main, a short outage gets this long to end, or a run if that is less.
RETRY_SECONDS = 5.0


class ControlPlanner:
    def __init__(self, ledger: Ledger, pauses: Pauses) -> None:
        self._ledger, self._state, self._pauses = ledger, ledger.state, pauses
        self.fixes_checked_at = -math.inf

    @property
    def _shards(self) -> int:
        return self._pauses.shards

    def next_round_at(self, suspect: Candidate) -> float | None:
        """When more controls may start for it. With None, they may not until some build has ended."""
        state, now = self._state, self._ledger.now
        own = controls.of(state, suspect)
        failed = [each for each in own if each.state == "failed"]
        if not state.is_awaited(suspect.change):
            # A pass shows that the prefix is sound, so what failed until then had only flaked.
            passed_at = max((each.planned_at for each in own if each.state == "passed"), default=-math.inf)
            rounds = {each.planned_at for each in failed if each.planned_at > passed_at}
            if len(rounds) < EARLY_ROUNDS:
                return now
            # After an outage every suspect would otherwise wait a run of its own once it is the head.
            rest = min(REST_PER_ROUND * len(rounds), 1) * state.trend.median_run_seconds
            is_affordable = rest and self._pauses.workers // self._shards >= rules.LARGE_FROM
            return min(max(each.ended_at or 0 for each in failed), now) + rest if is_affordable else None
        if not (failures := state.main_trouble.failing.get(suspect.change or 0)):
            return now
        if state.health == "red" or (failures > 1 and any(each.live for each in own)):
            return None
        wait = min(RETRY_SECONDS, state.trend.run_seconds or RETRY_SECONDS)
        due = (failed[-1].ended_at or 0) + wait if failed else now
        # A clock that went back must not put it off.
        return due if now < due <= now + RETRY_SECONDS else now

    def holds_up(self, suspect: Candidate) -> int:
        """How many changes wait for its verdict, of those that the pool could build."""
        state = self._state
        behind = len(state.queue) - state.position(state.changes[suspect.change or 0])
        return min(behind, self._pauses.workers // self._shards)

    def start_round(self, suspect: Candidate, priority: int, copies: int | None) -> None:
        """Starts so many `copies` of its control, or by default more for a suspect that holds up more."""
        state = self._state
        ahead, change = state.candidates[suspect.parent or 0], state.changes[suspect.change or 0]
        own = controls.of(state, suspect)
        ended = [each for each in own if each.state in ("passed", "failed")]
        main_fails_them = change is state.awaited and change.id in state.main_trouble.failing
        # One flake among controls that run side by side must not triple each later round.
        has_failed = ended and all(each.state == "failed" for each in ended)
        if main_fails_them or (
            has_failed and sum(each.may_pass for each in own) < COPIES_AFTER_A_FAILURE - 1
        ):
            copies = COPIES_AFTER_A_FAILURE
        why, base = f"runs the tests of change {change.id} without it", diffs.base_for(state, suspect)
        for _ in range(copies or 1 + bisect_left(COPY_AT, self.holds_up(suspect))):
            self._start(ahead, change, priority, why, base)

    def test_main(self, change: Change | None, why: str) -> None:
        """Has main run the tests of this change, or with None its own, if the pool can run every job."""
        state = self._state
        if not change and self._pauses.lacks_some_job:
            return
        suspect = state.child(state.root, change.id) if change else None
        base = diffs.base_for(state, suspect) if suspect else diffs.main_as_base(state)
        for _ in range(self._copies_of_main(change) if change else 1):
            self._start(state.root, change, FIRST, why, base)

    def _copies_of_main(self, change: Change) -> int:
        state = self._state
        if not (failures := state.main_trouble.failing.get(change.id)):
            return 1
        if state.health != "red":
            return COPIES_AFTER_A_FAILURE
        # A copy that hung would hold its workers for a whole limit.
        has_hung = any(each.reason == "timeout" for each in controls.of_main(state))
        return 2 if (failures + 1) % TWO_RETESTS_EVERY == 0 and not has_hung else 1

    def check_fix(self, change: Change, passed: Build) -> None:
        """Has the red main run the tests that this change has passed."""
        why = f"tells whether change {change.id} is what mends main"
        self._start(self._state.root, change, FIRST, why, Base.of(passed), "fix_search")

    @property
    def may_send_canary(self) -> bool:
        """A canary runs every job."""
        return not self._pauses.lacks_some_job

    def send_canary(self) -> None:
        why = "tells whether the test system works, and decides nothing"
        self._start(self._state.root, None, FIRST, why, diffs.main_as_base(self._state), "canary")

    def _start(
        self,
        tested: Candidate,
        change: Change | None,
        priority: int,
        why: str,
        base: Base,
        purpose: Purpose = "control",
    ) -> None:
        planned = self._ledger.planned(tested, "main", priority, why, base)
        self._ledger.begin(replace(planned, subject=change.id if change else None, purpose=purpose))
