"""Stage 3, plan: lays out the likely futures of the queue, and how likely each prefix is to be right.

The walk follows the likelier outcome of each change. Where the other outcome is likely enough too, a branch
starts from there. No candidate is made until something is to be built on it.
"""

import heapq
import itertools
from collections import Counter
from collections.abc import Container, Iterable, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property

from tollgate.core.state_view import StateView

from experiments.whole_queue_blame.inference.blame import Beliefs, Cause
from experiments.whole_queue_blame.tuning import Tuning
from tollgate.core.model import Candidate, Change
from tollgate.core.planner import Planner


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
    state: StateView
    tuning: Tuning
    beliefs: Beliefs
    # The changes whose last merge had a conflict.
    conflicting: Container[int]
    # The tests that have flaked.
    flaky: Container[str]
    # By position: the chance of a dropout that has not shown yet.
    risks: list[float]
    # By position: the least likely prefix that is worth building on.
    bars: list[float]

    @cached_property
    def _proved(self) -> set[int | None]:
        """The changes that a ladder has shown to be broken, on some prefix that may still land."""
        return {self.state.candidates[id].change for id, ladder in self.state.ladders.items() if ladder.cited}

    def futures(self) -> list[list[PlannedChange]]:
        """The likeliest first, whole. Each of the others begins where it parts from an earlier one."""
        futures: list[list[PlannedChange]] = []
        serial = itertools.count()
        waiting = [(-1.0, next(serial), _Walk())]
        while waiting and len(futures) < self.tuning.most_futures:
            branches: list[_Walk] = []
            futures.append(self._walk(heapq.heappop(waiting)[2], branches))
            for branch in branches:
                heapq.heappush(waiting, (-branch.odds, next(serial), branch))
        return futures

    def _walk(self, walk: _Walk, branches: list[_Walk]) -> list[PlannedChange]:
        state, links = self.state, list[PlannedChange]()
        is_branch = walk.first_out is not None
        for position in range(walk.position, len(state.queue)):
            change = state.changes[state.queue[position]]
            tip = walk.ahead.candidate if walk.ahead else state.root
            candidate = tip and state.child(tip, change.id)
            if is_branch and links and walk.likely < self.bars[position] / 2:
                break
            link = PlannedChange(change, position, walk.ahead, candidate, walk.likely, 0.0, False)
            links.append(link)
            if self._is_unmergeable(change, candidate, walk):
                link.chance, link.out, link.unmergeable = 1.0, True, True
            elif (
                change.id in self.beliefs.against
                or change.id in self._proved
                or (candidate and candidate.builds)
            ):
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
        changes = self.state.changes
        return change.id in self.conflicting or any(
            need in walk.out or need not in changes or changes[need].state != "queued"
            for need in change.needs
        )

    def _decide(self, link: PlannedChange, walk: _Walk, branches: list[_Walk]) -> None:
        id, clean = link.change.id, 1.0
        causes = [cause for cause in self.beliefs.against.get(id, ()) if walk.left.get(cause, 1)]
        shares = [min(1.0, cause.lead.chances[id] / walk.left.get(cause, 1)) for cause in causes]
        for share in shares:
            clean *= 1 - share
        known = self._known_outcome(link.candidate) if link.candidate else None
        # Blame may have lost the failures that led to a proof, as when an outage excused them.
        if known is None and id in self._proved:
            known = 1.0
        link.known = known is not None
        link.chance = chance = 1 - clean if known is None else known
        if walk.first_out is None:
            link.out = chance > 0.5
            if walk.likely * min(chance, 1 - chance) >= self.bars[link.position]:
                odds = walk.odds * min(chance, 1 - chance) / max(chance, 1 - chance)
                out, left = set(walk.out), dict(walk.left)
                branches.append(
                    replace(
                        walk, position=link.position, odds=odds, out=out, left=left, first_out=not link.out
                    )
                )
        else:
            link.out, walk.first_out = walk.first_out, None
        walk.likely *= chance if link.out else 1 - chance
        for cause, share in zip(causes, shares, strict=True):
            rest = walk.left.get(cause, 1) - cause.lead.culprits[id]
            is_placed = link.out and share > chance / 3
            walk.left[cause] = 0 if is_placed else max(rest, self.tuning.negligible)

    def _known_outcome(self, candidate: Candidate) -> float | None:
        """What the builds on exactly this prefix show, without blame."""
        if self.state.passed(candidate):
            return 0.0
        failed = [build for build in self.state.chain_builds(candidate) if build.reason]
        # Nothing is worth building on a tree that has hung, or could not be built.
        if any(build.reason != "tests" for build in failed) or len(failed) >= self.tuning.failures_between[1]:
            return 1.0
        ahead = self.state.candidates[candidate.parent or 0]
        if len(failed) > 1 and (ahead is self.state.root or self.state.passed(ahead)):
            tests = Counter(build.failure.test for build in failed if build.failure and not build.excused)
            if any(test and count > 1 and test not in self.flaky for test, count in tests.items()):
                return 1.0
        return None
