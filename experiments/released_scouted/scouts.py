"""Starts scouts. New changes are gathered into a block, and each joins a few small pools of two kinds.

Bare pools hold nothing else, so little can hide a broken change there. Pools with company are built on the
solid part of the chain, and add the queued changes in their members' projects, to catch pairs.
"""

from collections.abc import Sequence
from typing import NamedTuple

from experiments.released_scouted.blame import Blame
from experiments.released_scouted.chain import Chain
from experiments.released_scouted.evidence import Evidence, highest
from experiments.released_scouted.pools import design
from experiments.released_scouted.rates import Rates
from tollgate.core.model import Build, Change
from tollgate.core.planner import Planner

# New changes are gathered for this share of a run, or until there are this many.
GATHER, BLOCK = 0.08, 28
# How many bare pools a change joins, and how many with company. Without the names of failed tests it
# takes more to tell two defects apart.
NAMED, UNNAMED = (2, 2), (3, 3)
# So many of the changes in a subject's project go with it. In a more crowded project each is less likely
# to be its partner, and still costs a merge, so ever fewer of the latest go.
MAX_MATES = 24
MAX_PROBES = 3
# The share of a run for which a scout is worth starting again.
YOUNG = 0.3
# With fewer changes than this, each has one scout to itself.
SMALL_BLOCK = 8
WHY_BARE, WHY_COMPANY = "tries new changes early", "tries new changes with others in their projects"


class Pool(NamedTuple):
    subjects: Sequence[Change]
    company: bool
    why: str
    # The changes that may not come along as company.
    apart: int = 0


class Scouts:
    def __init__(self, evidence: Evidence, rates: Rates) -> None:
        self._evidence, self._rates = evidence, rates
        self._gathered_at = 0.0
        self._young: list[tuple[Build, Pool]] = []
        self._probes: dict[int, list[Build]] = {}

    def reserve(self, planner: Planner, chain: Chain) -> int:
        """The room that the chain must leave them."""
        all_open = len(planner.state.queue) == len(chain.links) and all(link.open for link in chain.links)
        return 0 if all_open else min(BLOCK, planner.capacity // 4)

    def send(self, planner: Planner, chain: Chain, blame: Blame, run_seconds: float) -> None:
        if not planner.state.queue:
            for scout in (build for build in planner.state.live() if build.kind == "scout"):
                planner.cancel(scout, "the queue is empty")
        self._resend(planner, chain, run_seconds)
        self._probe(planner, chain, blame)
        state, waiting = planner.state, chain.unscouted
        live = sum(state.builds[build].kind == "scout" for build in state.live_builds) if waiting else 0
        due = abs(planner.now - self._gathered_at) >= GATHER * run_seconds
        size = min(BLOCK, planner.capacity // 4)
        # When merges can't keep up, company is left out: it takes most of them.
        overdue = planner.now - GATHER * run_seconds
        behind = any(build.planned_at < overdue and not build.attempt for build, _ in self._young)
        while waiting and (due or len(waiting) >= size) and not planner.spent:
            pools = self.pools(waiting[:size])
            pools = [pool._replace(company=False) for pool in pools] if behind else pools
            # The chain keeps at least a third of the pool.
            if not 0 < len(pools) <= min(planner.room, planner.capacity * 2 // 3 - live):
                break
            for pool in pools:
                if build := self._start(planner, chain, pool):
                    self._young.append((build, pool))
            waiting, live, self._gathered_at, due = waiting[size:], live + len(pools), planner.now, False

    def pools(self, block: Sequence[Change]) -> list[Pool]:
        size, evidence = len(block), self._evidence
        if size < SMALL_BLOCK:
            return [Pool([change], True, WHY_COMPANY) for change in block]
        members = sum(evidence.bit(change.id) for change in block)
        in_bare, in_company = NAMED if self._rates.named.value > 0.5 else UNNAMED
        bare = design(size, in_bare)
        pools = [Pool([block[index] for index in pool], False, WHY_BARE) for pool in bare]
        # Changes of one block don't bring each other along, or they would always fail together.
        # Instead they share one more pool.
        company = design(size, in_company, bare)
        pools += (Pool([block[index] for index in pool], True, WHY_COMPANY, members) for pool in company)
        related = 0
        for change in block:
            if mates := evidence.neighbours(change.id - evidence.offset)[1] & members:
                related |= mates | evidence.bit(change.id)
        if related:
            pools.append(
                Pool([each for each in block if evidence.bit(each.id) & related], False, WHY_COMPANY)
            )
        return pools

    def _resend(self, planner: Planner, chain: Chain, run_seconds: float) -> None:
        """Replaces, once, a scout that met a conflict, or has hardly begun and holds a new suspect."""
        evidence = self._evidence
        young, self._young = self._young, []
        for build, pool in young:
            trial = evidence.trials.get(build.id)
            if trial and (not trial.live or planner.now - trial.started > YOUNG * run_seconds):
                continue
            spoilt = trial and pool.company and trial.members & chain.out and not trial.failed_in
            if spoilt and not planner.spent:
                planner.cancel(build, "it holds a change that is expected to fail")
            if build.live:
                self._young.append((build, pool))
            elif build.state != "lost":
                self._start(planner, chain, pool._replace(why=f"replaces build {build.id}"))

    def _probe(self, planner: Planner, chain: Chain, blame: Blame) -> None:
        """Tries alone each change that the evidence can neither clear nor convict."""
        self._probes = {id: own for id, own in self._probes.items() if self._evidence.is_queued(id)}
        for change in map(planner.state.changes.__getitem__, chain.doubtful):
            probes = self._probes.setdefault(change.id, [])
            busy = any(build.live for build in probes)
            charge = blame.strongest(change.id - self._evidence.offset)
            if not (charge and charge.ripe):
                continue
            if busy or len(probes) >= MAX_PROBES or planner.room <= 0 or planner.spent:
                continue
            partners = charge.cause.partners & self._evidence.queued
            subjects = [planner.state.changes[id] for id in self._evidence.ids(partners)[-MAX_MATES:]]
            company = bool(charge.cause.partners or charge.cause.context)
            pool = Pool([*subjects, change], company, "settles a doubt", apart=-1)
            if build := self._start(planner, chain, pool, suspect=change):
                probes.append(build)

    def _start(
        self, planner: Planner, chain: Chain, pool: Pool, suspect: Change | None = None
    ) -> Build | None:
        """Leaves out every suspect but the one named."""
        state, evidence = planner.state, self._evidence
        base, in_base = (chain.base, chain.base_members) if pool.company else (state.root, 0)
        out = chain.out & ~evidence.bit(suspect.id) if suspect else chain.out
        allowed = evidence.queued & ~in_base & ~out
        shunned = pool.apart | sum(evidence.bit(id) for id, chance in chain.doubtful.items() if chance > 0.5)
        wanted = 0
        for change in pool.subjects:
            wanted |= evidence.bit(change.id) & allowed
            if pool.company and evidence.bit(change.id) & allowed:
                for project in evidence.projects(change.id):
                    mates = project & allowed & ~shunned
                    crowd = mates.bit_count()
                    wanted |= mates if crowd <= MAX_MATES else highest(mates, MAX_MATES**2 // crowd)
        for change in map(state.changes.__getitem__, evidence.ids(wanted)):
            if change.needs:
                wanted |= sum(evidence.bit(each.id) for each in state.with_parents(change)) & allowed
        members = sorted(map(state.changes.__getitem__, evidence.ids(wanted)), key=lambda each: each.place)
        if base is not state.root:
            members = [each for each in members if each.place > state.changes[base.change or 0].place]
        candidate = base
        for change in members:
            if not (longer := planner.extend(candidate, change)).broken:
                candidate = longer
        if candidate is base:
            return None
        return planner.start(candidate, "scout", state.position(members[-1]), pool.why, fail_fast=False)
