"""Lays out a future of main, as far as it is likely enough to build on."""

import math
from dataclasses import dataclass, field

from experiments.released_scouted.blame import Blame
from experiments.released_scouted.evidence import Evidence, bits
from experiments.released_scouted.exposure import Exposure
from experiments.released_scouted.rates import Rates
from tollgate.core.model import Candidate, Change
from tollgate.core.planner import Planner
from tollgate.core.state import State

# How likely it must be that no hidden defect is ahead for a change's own build to start: after scouts have
# begun on it, and instead of them. Scouts are built on the longest prefix that is as likely as `SOLID`.
LIKELY, SURE, SOLID = 0.4, 0.7, 0.99
# A change leaves the chain at the first of these chances of failing, and is back at the second.
PIN, UNPIN = 0.95, 0.6
# While results that bear on it are about to come.
EARLY_PIN = 0.995
# From this chance of being wrong about a change it is in doubt, and from this chance a future is built.
DOUBT, POSSIBLE = 0.1, 0.25


@dataclass(slots=True)
class Link:
    change: Change
    position: int
    candidate: Candidate
    # That it fails there. A suspect's candidate is beside the chain, with nothing on top.
    chance: float
    suspect: bool
    # That it has a defect which nothing has shown yet.
    risk: float
    # Whether a new build may start there.
    open: bool


@dataclass(slots=True)
class Chain:
    # The solid prefix, and the changes in it.
    base: Candidate
    base_members: int
    links: list[Link] = field(default_factory=list)
    # The changes that are expected to fail, the ones past the last link too, and their chances.
    suspects: dict[int, float] = field(default_factory=dict)
    # The same, as a set.
    out: int = 0
    # Those that the builds so far can neither clear nor convict.
    doubtful: dict[int, float] = field(default_factory=dict)
    # The changes past the last open link that nothing is testing, in order.
    unscouted: list[Change] = field(default_factory=list)

    def refresh(self, state: State, evidence: Evidence) -> None:
        """Leaves out what has landed, ended or met a conflict since it was laid."""
        root = state.root
        self.links = [
            link
            for link in self.links
            if not (link.candidate.void or link.candidate is root)
            and (link.suspect or not link.candidate.broken)
        ]
        self.doubtful = {id: chance for id, chance in self.doubtful.items() if evidence.is_queued(id)}
        if self.base.void:
            self.base, self.base_members = root, evidence.merged


@dataclass(slots=True)
class Outlook:
    """All that one pass knows."""

    planner: Planner
    evidence: Evidence
    blame: Blame
    exposure: Exposure
    rates: Rates
    window: int
    # The suspects of the last pass.
    suspected: dict[int, float]

    def lay(self, guesses: frozenset[int] = frozenset()) -> Chain:
        """The future in which only the proven suspects fail, and the changes in `guesses`."""
        planner, state, evidence = self.planner, self.planner.state, self.evidence
        chain = Chain(state.root, evidence.merged)
        tip: Candidate | None = state.root
        members, opening = evidence.merged, True
        # Sums of chances that something ahead fails: of hidden defects, of all doubts, and of large ones.
        risks = doubts = forks = 0.0
        rivals = {rival for id in guesses for rival in self.blame.rivals(id - evidence.offset)}
        break_rate, hidden = self.rates.break_rate, self.exposure.hidden
        charged, conflicts = self.blame.charges, evidence.conflicts
        unseen_bits = set(bits(self.exposure.unseen | evidence.queued & ~self.exposure.known))
        # Scouts go ahead of the window, so that changes enter it with their evidence.
        for position, id in enumerate(state.queue[: 2 * self.window]):
            change, owner = state.changes[id], id - evidence.offset
            unseen = owner in unseen_bits
            if opening:
                likely = math.exp(-risks) >= (SURE if unseen else LIKELY) and 1 - forks >= POSSIBLE
                opening = likely and position < self.window and not planner.spent
            candidate = tip and (state.child(tip, id) or (planner.extend(tip, change) if opening else None))
            if candidate is None and guesses:
                break
            plain = not (owner in charged or change.needs or id in conflicts)
            if plain and (candidate is None or (len(candidate.builds) < 2 and not candidate.broken)):
                chance, suspect = 0.0, False
            else:
                chance, suspect = self._judge(change, candidate, members)
            if not suspect and id not in guesses and owner not in rivals:
                doubts += chance
                # A doubt spread over many changes stops nothing: their own builds are the search.
                forks += chance if chance >= POSSIBLE else 0.0
            if DOUBT < chance < EARLY_PIN or (chance > DOUBT and not suspect):
                chain.doubtful[id] = chance
            suspect |= id in guesses
            risk = 0.0 if suspect else break_rate * (unseen or hidden.get(owner, 0.0))
            risks += risk
            if candidate:
                chain.links.append(Link(change, position, candidate, chance, suspect, risk, opening))
            if suspect:
                chain.suspects[id] = chance
                chain.out |= 1 << owner
                continue
            if unseen and not opening:
                chain.unscouted.append(change)
            members, tip = members | 1 << owner, candidate
            if tip and tip.tree and risks + doubts <= 1 - SOLID:
                chain.base, chain.base_members = tip, members
        return chain

    def _judge(self, change: Change, candidate: Candidate | None, members: int) -> tuple[float, bool]:
        """The chance that `change` fails on `members`, and whether it is to leave the chain."""
        if self._must_fail(change, candidate, members):
            return 1.0, True
        owner = change.id - self.evidence.offset
        if owner not in self.blame.charges or (candidate and self.planner.state.passed(candidate)):
            return 0.0, False
        chance = self.blame.chance(owner, members)
        # One failure never cuts the chain: the builds on top of it are its free retry.
        repeated = [
            each for each in self.blame.charges[owner] if len(each.failures) > 1 and each.chance > DOUBT
        ]
        needed = UNPIN if change.id in self.suspected else PIN if any(c.ripe for c in repeated) else EARLY_PIN
        return chance, bool(repeated) and chance >= needed

    def _must_fail(self, change: Change, candidate: Candidate | None, members: int) -> bool:
        """By plain facts, whatever blame believes."""
        evidence, planner = self.evidence, self.planner
        if candidate and candidate.broken:
            return True
        if change.needs and not all(members & evidence.bit(need) for need in change.needs):
            return True
        rivals = evidence.conflicts.get(change.id)
        if rivals is not None and not rivals & ~members and not (candidate and candidate.tree):
            return True
        if candidate and len(candidate.builds) > 1 and not planner.state.passed(candidate):
            return len(planner.failures(candidate)) >= self.rates.failures_that_prove
        return False
