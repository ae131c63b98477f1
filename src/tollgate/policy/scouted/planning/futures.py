"""Stage 3, plan: lays out the likely futures of the queue, and how likely each prefix is to be right.

The walk follows the likelier outcome of each change. Where the other outcome is likely enough too, a branch
starts from there. No candidate is made until something is to be built on it.
"""

import heapq
import itertools
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from functools import cached_property

from tollgate.core.model import Candidate, Change
from tollgate.core.planner import Planner
from tollgate.policy.scouted.inference.blame import Blame
from tollgate.policy.scouted.inference.evidence import Evidence
from tollgate.policy.scouted.inference.hypotheses import Cause
from tollgate.policy.scouted.tuning import Tuning

MOST_FUTURES = 12


@dataclass(slots=True, eq=False)
class PlannedChange:
    """One change in one future."""

    change: Change
    position: int
    # The nearest link ahead that is in the chain. None: it is built on main.
    ahead: "PlannedChange | None"
    candidate: Candidate | None
    # That its prefix is what will land, and that it fails there.
    likely: float
    chance: float
    # It is expected to fail, so the chain goes on without it.
    out: bool
    # It is expected not to merge, or to lack its parent.
    unmergeable: bool = False
    # Its own builds say how it ends, whatever blame believes.
    known: bool = False

    def realize(self, planner: Planner) -> Candidate | None:
        """Its candidate, made if need be. None if something ahead has turned out not to merge."""
        path: list[PlannedChange] = []
        link: PlannedChange | None = self
        while link and not link.candidate:
            path.append(link)
            link = link.ahead
        tip = link.candidate if link and link.candidate else planner.state.root
        for each in reversed(path):
            if tip.broken or tip.void or planner.spent:
                return None
            tip = each.candidate = planner.extend(tip, each.change)
        return tip


def extend_with(
    planner: Planner, base: PlannedChange | None, ids: Iterable[int], links: Mapping[int, PlannedChange]
) -> Candidate | None:
    """The chain up to `base`, and then just these changes and their parents. None if not now."""
    state = planner.state
    wanted = {each.id for id in ids for each in state.with_parents(links[id].change) if each.id in links}
    tip = base.realize(planner) if base else state.root
    for link in sorted(map(links.__getitem__, wanted), key=lambda link: link.position):
        if tip is None or tip.broken or tip.void:
            return None
        if base is None or link.position > base.position:
            tip = planner.extend(tip, link.change)
    return tip


@dataclass(slots=True)
class _Walk:
    position: int = 0
    ahead: PlannedChange | None = None
    likely: float = 1.0
    # Against the likeliest future.
    odds: float = 1.0
    out: set[int] = field(default_factory=set)
    # By cause: the chance that is left once the changes taken to be innocent are struck off. 0: it is placed.
    left: dict[Cause, float] = field(default_factory=dict)
    # The outcome that a branch takes for its first change.
    first_out: bool | None = None


@dataclass
class FuturePlanner:
    planner: Planner
    tuning: Tuning
    evidence: Evidence
    blame: Blame
    # By position: the chance of a dropout that has not shown yet.
    risks: list[float]

    @cached_property
    def _unexplained(self) -> Counter[int]:
        """By candidate: how many of its chain builds have failed for what blame takes to be flakes."""
        failures = itertools.chain.from_iterable(self.evidence.failures.values())
        trusted = self.blame.is_trusted
        trials = {failure.trial for failure in failures if (failure.flake or 0) > 0.5 or not trusted}
        return Counter(trial.build.candidate for trial in trials if trial.build.kind == "chain")

    def futures(self) -> list[list[PlannedChange]]:
        """The likeliest first, whole. Each of the others begins where it parts from an earlier one."""
        futures: list[list[PlannedChange]] = []
        serial = itertools.count()
        waiting = [(-1.0, next(serial), _Walk())]
        while waiting and len(futures) < MOST_FUTURES:
            branches: list[_Walk] = []
            futures.append(self._walk(heapq.heappop(waiting)[2], branches))
            for branch in branches:
                heapq.heappush(waiting, (-branch.odds, next(serial), branch))
        return futures

    def _walk(self, walk: _Walk, branches: list[_Walk]) -> list[PlannedChange]:
        state, links = self.planner.state, list[PlannedChange]()
        is_branch = walk.first_out is not None
        for position in range(walk.position, len(state.queue)):
            change = state.changes[state.queue[position]]
            tip = walk.ahead.candidate if walk.ahead else state.root
            candidate = tip and state.child(tip, change.id)
            if is_branch and links and walk.likely < self.tuning.urgent_at:
                break
            link = PlannedChange(change, position, walk.ahead, candidate, walk.likely, 0.0, False)
            links.append(link)
            if self._is_unmergeable(change, candidate, walk):
                link.chance, link.out, link.unmergeable = 1.0, True, True
                walk.out.add(change.id)
                continue
            if change.id in self.blame.by_change or (candidate and candidate.builds):
                self._decide(link, walk, branches)
            if link.out:
                walk.out.add(change.id)
            else:
                walk.ahead = link
                walk.likely *= 1 - self.risks[position]
        return links

    def _is_unmergeable(self, change: Change, candidate: Candidate | None, walk: _Walk) -> bool:
        if candidate and (candidate.tree or candidate.broken):
            return bool(candidate.broken)
        changes = self.planner.state.changes
        return change.id in self.evidence.conflicting or any(
            need in walk.out or need not in changes or changes[need].state != "queued"
            for need in change.needs
        )

    def _decide(self, link: PlannedChange, walk: _Walk, branches: list[_Walk]) -> None:
        id, clean = link.change.id, 1.0
        causes = [cause for cause in self.blame.against(id) if walk.left.get(cause, 1)]
        shares = [min(1.0, cause.chances[id] / walk.left.get(cause, 1)) for cause in causes]
        for share in shares:
            clean *= 1 - share
        known = self._known_outcome(link.candidate, link.position) if link.candidate else None
        link.known = known is not None
        link.chance = chance = 1 - clean if known is None else known
        if walk.first_out is None:
            link.out = chance > 0.5
            odds = walk.odds * min(chance, 1 - chance) / max(chance, 1 - chance)
            if walk.likely * min(chance, 1 - chance) >= self.tuning.urgent_at:
                branches.append(
                    _Walk(
                        link.position,
                        walk.ahead,
                        walk.likely,
                        odds,
                        set(walk.out),
                        dict(walk.left),
                        not link.out,
                    )
                )
        else:
            link.out, walk.first_out = walk.first_out, None
        walk.likely *= chance if link.out else 1 - chance
        for cause, share in zip(causes, shares, strict=True):
            left = walk.left.get(cause, 1) - cause.culprits[id]
            walk.left[cause] = 0 if link.out and share > chance / 3 else max(left, 1e-3)

    def _known_outcome(self, candidate: Candidate, position: int) -> float | None:
        """What the builds on exactly this prefix show, without blame."""
        state = self.planner.state
        builds = state.chain_builds(candidate)
        if any(build.state == "passed" for build in builds):
            return 0.0
        # Nothing is worth building on a tree that has hung, or could not be built.
        if any(build.reason not in (None, "tests") for build in builds):
            return 1.0
        return (
            1.0 if candidate.id in self._unexplained and self._fails_in_a_row(candidate, position) else None
        )

    def _fails_in_a_row(self, candidate: Candidate, position: int) -> bool:
        """This is the plain queue's rule. It bounds the harm of a defect that blame can't place."""
        state, count, enough = self.planner.state, 0, self.blame.unlikely_in_a_row
        behind = iter(state.queue[position + 1 : position + 1 + enough * self.planner.max_carry])
        while count < enough:
            if state.chain_builds(candidate) and not self._always_fails(candidate):
                return False
            count += self._unexplained[candidate.id]
            if not (child := next(filter(None, (state.child(candidate, id) for id in behind)), None)):
                break
            candidate = child
        return count >= enough

    def _always_fails(self, candidate: Candidate) -> bool:
        """It has failed, and no other build of it has run for as long."""
        now, builds = self.planner.now, self.planner.state.chain_builds(candidate)
        lengths = {False: [0.0], True: [0.0]}
        for build in builds:
            lengths[build.state == "failed"].append((build.ended_at or now) - (build.started_at or now))
        passed = any(build.state == "passed" for build in builds)
        return (
            candidate.id in self._unexplained
            and not passed
            and max(lengths[False]) < 0.95 * max(lengths[True])
        )
