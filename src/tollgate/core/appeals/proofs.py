"""Finishes the full proof of a pending verdict, on the same two trees and with the builds that it has.

The rule and its builds are those of a proof that comes first: see `proof`.
`rebuilds` starts the builds, and takes over as soon as the tree has passed.
"""

from typing import NamedTuple

from tollgate.base.wording import JOBS_EDITED
from tollgate.core import records as r
from tollgate.core.appeals.model import Appeal
from tollgate.core.model import Build, Change, Purpose
from tollgate.core.proof import controls, full_proof
from tollgate.core.proof.control_planner import REST_PER_ROUND
from tollgate.core.proof.four_steps import Proof
from tollgate.core.proof.full_planner import LEAST_GAP_SECONDS, ROUND_GAP, FullProofPlanner, uneven
from tollgate.core.proof.signs import alike
from tollgate.core.quarantine.lists import has_verdicts_list
from tollgate.core.state import State

OUT_OF_TIME = "its proof could not be completed within a day"
CANT_BE_BUILT = "merging it again no longer gives the tree that failed"
ONLY_SLOW = "a build that passed has since been as silent as the one that was stopped"
# With fewer passed controls than this for each that fails alike, those are hardly flakes.
# A tree that has passed too makes a flapping service far likelier.
PASSES_PER_FLAKE, PASSES_PER_FLAKE_ONCE_PASSED = 2, 6
# Once so many of its controls have failed alike, a proof's builds start by the clock.
BY_THE_CLOCK_FROM = 2
# They are the further apart, the more of the last so many controls have failed.
RECENT_CONTROLS = 8
# They are also this share of the verdict's age apart, so that trouble of any length costs few builds.
SHARE_OF_AGE = 0.005
# A tree whose last so many builds were all lost may be taking workers down, so it is tried once in so long.
DEADLY_FROM, DEADLY_REST_SECONDS = 20, 3600.0
# Once so many controls have failed in a row, only one runs at a time.
TROUBLED_FROM = 3


class Wanted(NamedTuple):
    # A build is to start now for each of these purposes.
    builds: list[Purpose]
    # Ask again then, even if no build has ended.
    wake_at: float | None


def _since_last_like_failure(proof: Proof) -> Proof:
    """Nobody waits, so while a service may be flapping, each control that fails alike begins the counts anew.

    What speaks for the change stays. A suite that merely flakes must not keep the proof from ending.
    """
    struck = proof.failed_alike(proof.controls)
    may_flap = (PASSES_PER_FLAKE_ONCE_PASSED if proof.passes else PASSES_PER_FLAKE) * len(struck) > len(
        proof.passed_controls
    )
    since = max((each.ended_index for each in struck if may_flap), default=0)
    tries = [each for each in proof.tries if each.state != "failed" or each.started_index > since]
    without = [each for each in proof.controls if each.state != "passed" or each.started_index > since]
    return Proof(proof.state, tries, without, proof.own, follows_verdict=True) if since else proof


class PendingProof:
    def __init__(self, state: State, change: Change, appeal: Appeal) -> None:
        self._state, self._change, self._appeal = state, change, appeal
        self._later = [each for each in state.builds_of(change) if each.is_of_appeal]
        tries = [each for each in self._later if each.purpose != "proof_control"]
        without = [each for each in self._later if each.purpose == "proof_control"]
        if suspect := state.candidates.get(appeal.suspect or 0):
            tries[:0] = filter(self._has_the_same_diff, state.chain_builds(suspect))
            without[:0] = filter(self._has_the_same_diff, controls.of(state, suspect))
        # While it mostly passes as the queue would run it, only such runs can show that it is broken.
        usual = [each for each in tries if not each.is_uncached]
        if sum(each.state == "passed" for each in usual) > sum(each.state == "failed" for each in usual):
            tries = usual
        self._proof = _since_last_like_failure(Proof(state, tries, without, tries, follows_verdict=True))
        self._failures = [each for each in tries if each.state == "failed"]
        self._hung = [each for each in tries if each.reason == "timeout"]
        # The verdict cites a build that ran as the queue's do.
        self._failed = [each for each in self._proof.failures if not each.is_uncached]

    def _has_the_same_diff(self, build: Build) -> bool:
        if not has_verdicts_list(build, self._appeal, self._change.id):
            return False
        return not self._state.selects_tests or (
            build.base == self._appeal.base and (not build.is_scoped or build.skipped == self._appeal.skipped)
        )

    def ending(self, now: float) -> r.Upheld | r.Lapsed | None:
        """The record that ends the proof, or None while it goes on."""
        id = self._change.id
        if why := self._obstacle():
            return r.Lapsed(now, id, why)
        if not self._appeal.opening and (found := full_proof.find(self._proof, self._failed)):
            return r.Upheld(
                now, id, found.first.id, found.control.id, found.deciding.id, found.last_control.id
            )
        return None

    def _obstacle(self) -> str:
        state = self._state
        if not state.can_run(self._appeal.job):
            return JOBS_EDITED
        # An edit of the merge method, or of git, may give another tree.
        of_tree = (
            state.candidates[each.candidate] for each in self._later if each.purpose != "proof_control"
        )
        if any(c.broken or c.tree not in (None, self._appeal.tree) for c in of_tree):
            return CANT_BE_BUILT
        return ONLY_SLOW if self._hung and controls.was_only_slow(state, self._hung[-1]) else ""

    def wanted(self, now: float) -> Wanted:
        tried = [b for b in self._later if b.purpose == "proof" and not b.live and b.state != "cancelled"]
        if len(tried) >= DEADLY_FROM and all(each.state == "lost" for each in tried[-DEADLY_FROM:]):
            last = tried[-1].planned_at
            if last <= now < last + DEADLY_REST_SECONDS:
                return Wanted([], last + DEADLY_REST_SECONDS)
        ended = [b for b in self._later if b.purpose == "proof_control" and b.state in ("passed", "failed")]
        if len(alike(ended, self._failures, self._state.flaky_tests)) >= BY_THE_CLOCK_FROM:
            return self._by_the_clock(now, ended[-RECENT_CONTROLS:])
        if (rested_at := self._rested_at(now)) > now:
            return Wanted([], rested_at)
        # While controls keep failing, one is enough to tell when the trouble is over.
        is_troubled = [each.state for each in ended[-TROUBLED_FROM:]] == ["failed"] * TROUBLED_FROM
        if is_troubled and any(each.live and each.purpose == "proof_control" for each in self._later):
            return Wanted([], None)
        full_planner = FullProofPlanner(self._proof, self._failed, now)
        needs = full_planner.needs(in_a_hurry=False, is_patient=True)
        lacking, wakes = max(0, needs.controls - needs.serving), [needs.next_round_at]
        if lacking and needs.controls_at > now:
            lacking, wakes = 0, [*wakes, needs.controls_at]
        builds: list[Purpose] = ["proof"] * needs.builds
        without: list[Purpose] = ["proof_control"] * lacking
        wake_at = min(filter(None, wakes), default=None)
        return Wanted(without + builds if needs.controls_first else builds + without, wake_at)

    def _by_the_clock(self, now: float, recent: list[Build]) -> Wanted:
        """The two trees take turns, at uneven times that wait for no result.

        Builds that start only while controls pass would all meet the same phase of a flapping service. That
        is the bad one for a tree that gets to the service sooner or later than its controls do.
        """
        share = sum(each.state == "failed" for each in recent) / RECENT_CONTROLS
        last = next(each for each in reversed(self._later) if each.state != "cancelled")
        gap = max(max(share, ROUND_GAP) * self._state.usual_run_seconds / 2, self._least_gap(last))
        due = last.planned_at + max(uneven(gap, len(self._later)), LEAST_GAP_SECONDS)
        # A clock that went back must not put it off.
        if last.planned_at <= now < due:
            return Wanted([], due)
        purpose: Purpose = "proof" if last.purpose == "proof_control" else "proof_control"
        return Wanted([purpose], now + max(gap / 2, LEAST_GAP_SECONDS))

    def _rested_at(self, now: float) -> float:
        """When builds may start again. Each failed control and each lost build makes that wait longer."""
        in_vain = [
            each
            for each in self._later
            if each.state == "lost" or (each.purpose, each.state) == ("proof_control", "failed")
        ]
        if len(in_vain) < 2:
            return now
        rest = min(REST_PER_ROUND * len(in_vain), 1) * self._state.usual_run_seconds
        last = max(in_vain, key=lambda each: each.ended_index)
        ended_at = last.ended_at or 0
        # A clock that went back must not put it off.
        return ended_at + max(rest, self._least_gap(last)) if ended_at <= now else now

    def _least_gap(self, last: Build) -> float:
        return SHARE_OF_AGE * (last.planned_at - (self._change.ended_at or 0))
