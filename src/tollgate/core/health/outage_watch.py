"""Sends a *canary* when builds fail early and alike, and holds all other builds while canaries fail too.

A canary is a build of main that runs only until it has got past those failures. Broken changes can't fail
it, so they never hold anything. `outages` says what its failure excuses. No promise rests on this file.
"""

import math
from collections.abc import Sequence

from tollgate.core import records as r
from tollgate.core.health import outages
from tollgate.core.ledger import Ledger
from tollgate.core.model import Build
from tollgate.core.planner import SPARES_FROM, Planner

# During an outage so many run at a time, evenly spaced, so that its end is seen soon.
CANARIES = 4
MOST_RECENT = 16
# A canary that began within this share of a run serves a new control too.
ESCORT_GAP = 0.015


class OutageWatch:
    def __init__(self, ledger: Ledger, planner: Planner) -> None:
        self._ledger, self._state, self._planner = ledger, ledger.state, planner
        # These early failures began after the last canary.
        self._recent: list[Build] = []
        # Each canary maps to how long it must run. An earlier leader's are cancelled at the first step.
        self._canaries = {each.id: 0.0 for each in self._state.live() if each.purpose == "canary"}
        self._sent_at, self._sent_index = 0.0, 0
        # A later build is known to have got past this failure of main.
        self._got_past = 0
        self._escorted_at = -math.inf

    def step(self, records: Sequence[r.Record]) -> float | None:
        """Returns when to call it again."""
        may_send = self._planner.controls.may_send_canary
        for record in records if may_send else ():
            if isinstance(record, r.BuildEnded) and record.reason == "tests":
                self._note_failure(self._state.builds.get(record.build))
            elif isinstance(record, r.Started) and (build := self._state.builds.get(record.build)):
                self._escort(build)
        if due := self._hold() if may_send else None:
            self._recent.clear()
        else:
            self._ledger.release()
        return min(filter(None, [due, self._recall_canaries()]), default=None)

    def _note_failure(self, failed: Build | None) -> None:
        state = self._state
        if not failed or failed.started_index < self._sent_index or not outages.fails_early(state, failed):
            return
        self._recent = [*self._recent[1 - MOST_RECENT :], failed]
        since = self._planner.now - state.thresholds.early_within * state.trend.median_run_seconds
        alike = [each for each in self._recent if each.failed_like(failed) and (each.ended_at or 0) >= since]
        # The controls of one tree's failures ask the same question.
        is_widespread = len(alike) >= state.thresholds.early_failures and any(
            each.candidate != failed.candidate for each in alike
        )
        if is_widespread and not failed.in_outage and state.health != "red" and self._planner.room > 0:
            self._recent.clear()
            self._send(outages.seconds_to_get_past(state, failed))

    def _escort(self, started: Build) -> None:
        """An outage may be over before its first failure shows, and no later canary could then tell.

        A control that it struck would send its suspect to the full proof. So one that is not on main itself
        gets a canary beside it.
        """
        state, planner = self._state, self._planner
        if started.purpose != "control" or started.candidate == state.root_id or started.ci:
            return
        run = state.trend.median_run_seconds
        is_due = not 0 <= planner.now - self._escorted_at <= ESCORT_GAP * run
        has_room = planner.is_large and planner.room > planner.capacity // SPARES_FROM
        if run and is_due and has_room and state.health == "green":
            self._escorted_at = planner.now
            self._canaries[state.next_build] = state.thresholds.early_within * run
            planner.controls.send_canary()

    def _hold(self) -> float | None:
        """While an outage is on, holds builds and returns when to look again."""
        state, now, outage = self._state, self._planner.now, self._state.outage
        if not (outage and outage.is_certain and outage.build != self._got_past):
            return None
        failed, ends_at = state.builds.get(outage.build), outages.lasts_until(state, outage)
        # A clock that went back must not make it last.
        if not (failed and outage.since <= now < ends_at) or state.health == "red":
            self._got_past = outage.build
            return None
        seconds = outages.seconds_to_get_past(state, failed)
        later = [each for each in state.live() if each.started_index > failed.started_index]
        if any(outages.has_run_for(each, seconds, now) for each in later):
            self._got_past = outage.build
            return None
        self._ledger.hold()
        gap = seconds / CANARIES
        is_waiting = any(each.state == "waiting" for each in self._live_canaries())
        if not is_waiting and not self._sent_at <= now < self._sent_at + gap:
            self._send(seconds)
        dues = [self._sent_at + gap, *((each.began_at or now) + seconds for each in later)]
        return min([ends_at, *(each for each in dues if each > now)])

    def _send(self, seconds: float) -> None:
        self._canaries[self._state.next_build] = seconds
        self._sent_at, self._sent_index = self._planner.now, self._state.index
        self._planner.controls.send_canary()

    def _live_canaries(self) -> list[Build]:
        return [each for each in map(self._state.builds.get, self._canaries) if each and each.live]

    def _recall_canaries(self) -> float | None:
        now = self._planner.now
        for build in self._live_canaries():
            if not self._canaries[build.id] or outages.has_run_for(build, self._canaries[build.id], now):
                self._ledger.cancel(build, "it can tell nothing more")
        live = self._live_canaries()
        self._canaries = {each.id: self._canaries[each.id] for each in live}
        dues = (each.began_at + self._canaries[each.id] for each in live if each.began_at is not None)
        return min((each for each in dues if each > now), default=None)
