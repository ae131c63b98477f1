"""Lays out the likeliest future of main, as far as it is likely enough to build on."""

import math
from dataclasses import dataclass, field

from tollgate.core.model import Candidate, Change
from tollgate.core.planner import Planner
from tollgate.policy.scouted.blame import Blame, Charge
from tollgate.policy.scouted.evidence import Evidence
from tollgate.policy.scouted.exposure import Exposure
from tollgate.policy.scouted.rates import Rates

# How likely its prefix must be for a change's own build to start: after scouts have begun on it, and
# instead of them. Scouts are built on the longest prefix that is as likely as `SOLID`.
LIKELY, SURE, SOLID = 0.4, 0.7, 0.99
# A change leaves the chain at the first of these chances of failing, and is back at the second.
PIN, UNPIN = 0.8, 0.4
# Of several that could explain a sure failure, the likeliest leaves from this chance.
BEST_GUESS = 0.3
# From this chance of being wrong about a change, it is tried alone.
DOUBT = 0.1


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
    # All the changes that are expected to fail, the ones past the last link too, and their chances.
    out: int = 0
    suspects: dict[int, float] = field(default_factory=dict)
    # The changes past the last open link that nothing is testing, and those in doubt, in order.
    unscouted: list[Change] = field(default_factory=list)
    doubtful: list[Change] = field(default_factory=list)


def lay_chain(
    planner: Planner,
    evidence: Evidence,
    blame: Blame,
    exposure: Exposure,
    rates: Rates,
    window: int,
    suspected: dict[int, float],
) -> Chain:
    """`suspected`: the suspects of the last pass."""
    state, break_rate = planner.state, rates.break_rate
    chain = Chain(state.root, evidence.merged)
    tip: Candidate | None = state.root
    members, opening = evidence.merged, True
    risks = doubts = passing_doubts = 0.0
    # Scouts go ahead of the window, so that changes enter it with their evidence.
    for position, id in enumerate(state.queue[: 2 * window]):
        change, owner = state.changes[id], id - evidence.offset
        bit = 1 << owner
        unseen = bool(exposure.unseen & bit)
        likely = math.exp(-risks) * (1 - passing_doubts) >= (SURE if unseen else LIKELY)
        opening = opening and position < window and likely and not planner.spent
        candidate = tip and (planner.extend(tip, change) if opening else state.child(tip, id))
        chance, charge = _certainty(planner, evidence, rates, change, candidate, members), None
        if chance is None and owner in blame.charges:
            chance, charge = blame.chance(owner, members), blame.strongest(owner)
            if candidate and state.passed(candidate):
                chance, charge = None, None
        chance = chance or 0.0
        suspect = _is_suspect(chance, blame.charges[owner], id in suspected) if charge else chance == 1
        risk = 0.0 if suspect else break_rate * (1.0 if unseen else exposure.hidden.get(owner, 0.0))
        risks += risk
        if charge:
            doubt = 1 - chance if suspect else chance
            doubts += doubt
            # Results that are about to come are waited for. Otherwise the best guess beats idling.
            passing_doubts += 0 if charge.ripe else doubt
            if charge.ripe and doubt > DOUBT:
                chain.doubtful.append(change)
        if candidate:
            chain.links.append(Link(change, position, candidate, chance, suspect, risk, opening))
        if suspect:
            chain.out |= bit
            chain.suspects[id] = chance
            continue
        if unseen and not opening:
            chain.unscouted.append(change)
        members |= bit
        tip = candidate
        if tip and tip.tree and math.exp(-risks) * (1 - doubts) >= SOLID:
            chain.base, chain.base_members = tip, members
    return chain


def _is_suspect(chance: float, charges: list[Charge], was_suspect: bool) -> bool:
    """One failure never cuts the chain: the builds on top of it are its free retry."""
    if not any(len(charge.failures) > 1 and charge.chance > DOUBT for charge in charges):
        return False
    leading = chance > BEST_GUESS and any(charge.leading for charge in charges)
    return leading or chance >= (UNPIN if was_suspect else PIN)


def _certainty(
    planner: Planner,
    evidence: Evidence,
    rates: Rates,
    change: Change,
    candidate: Candidate | None,
    members: int,
) -> float | None:
    """1 if `change` is sure to fail on `members`, whatever blame believes."""
    if candidate and candidate.broken:
        return 1.0
    if change.needs and not all(members & evidence.bit(need) for need in change.needs):
        return 1.0
    conflict = evidence.conflicts.get(change.id)
    if conflict is not None and not conflict & ~members and not (candidate and candidate.tree):
        return 1.0
    if candidate and len(candidate.builds) > 1 and not planner.state.passed(candidate):
        return 1.0 if len(planner.failures(candidate)) >= rates.failures_that_prove else None
    return None
