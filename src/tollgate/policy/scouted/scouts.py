"""Starts scouts: builds of a few new changes, on the part of the chain that is solid."""

from collections.abc import Sequence

from tollgate.core.model import Build, Change
from tollgate.core.planner import Planner
from tollgate.policy.scouted.chain import Chain
from tollgate.policy.scouted.evidence import Evidence, bits
from tollgate.policy.scouted.pools import design, pools_needed

# New changes are gathered for this share of a run, or until there are this many.
GATHER, BLOCK = 0.08, 35
# Of the changes in a subject's projects, only so many of the latest go with it.
MAX_MATES = 64
MAX_PROBES = 3


class Scouts:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self._gathered_at = 0.0
        # Those that have not started yet, and whom they are for.
        self._unstarted: list[tuple[Build, Sequence[Change]]] = []
        self._probes: dict[int, list[Build]] = {}

    def reserve(self, planner: Planner, chain: Chain) -> int:
        """The room that the chain must leave them."""
        scouting = chain.unscouted or not all(link.open for link in chain.links)
        beyond = len(planner.state.queue) > len(chain.links)
        return min(pools_needed(BLOCK), planner.capacity // 4) if scouting or beyond else 0

    def send(self, planner: Planner, chain: Chain, run_seconds: float) -> None:
        self._resend(planner, chain)
        self._probe(planner, chain)
        state, waiting = planner.state, chain.unscouted
        live = sum(state.builds[build].kind == "scout" for build in state.live_builds) if waiting else 0
        due = abs(planner.now - self._gathered_at) >= GATHER * run_seconds
        while waiting and (due or len(waiting) >= BLOCK) and not planner.spent:
            size = min(len(waiting), BLOCK, planner.capacity // 4)
            pools = pools_needed(size)
            # The chain keeps at least half of the pool.
            if not 0 < pools <= min(planner.room, planner.capacity // 2 - live):
                break
            for pool in design(size, pools):
                self._start(planner, chain, [waiting[index] for index in pool], "tries new changes early")
            waiting, live, self._gathered_at, due = waiting[size:], live + pools, planner.now, False

    def _resend(self, planner: Planner, chain: Chain) -> None:
        """A conflict ends a scout before it starts. The others in it go again."""
        unstarted, self._unstarted = self._unstarted, []
        for build, subjects in unstarted:
            if build.state == "waiting":
                self._unstarted.append((build, subjects))
            elif build.started_at is None and build.state != "lost":
                self._start(planner, chain, subjects, f"replaces build {build.id}", again=False)

    def _probe(self, planner: Planner, chain: Chain) -> None:
        """Tries alone each change that the evidence can neither clear nor convict."""
        self._probes = {id: own for id, own in self._probes.items() if self._evidence.is_queued(id)}
        for change in chain.doubtful:
            probes = self._probes.setdefault(change.id, [])
            busy = any(build.live for build in (*probes, *planner.state.builds_of(change)))
            if busy or len(probes) >= MAX_PROBES or planner.room <= 0 or planner.spent:
                continue
            if build := self._start(planner, chain, [change], "settles a doubt", suspects_too=True):
                probes.append(build)

    def _start(
        self,
        planner: Planner,
        chain: Chain,
        subjects: Sequence[Change],
        why: str,
        *,
        again: bool = True,
        suspects_too: bool = False,
    ) -> Build | None:
        state, evidence = planner.state, self._evidence
        out = chain.out & ~sum(evidence.bit(change.id) for change in subjects if suspects_too)
        ahead = evidence.queued & ~out & ~chain.base_members
        wanted = 0
        for change in subjects:
            if bit := evidence.bit(change.id) & ahead:
                mates = evidence.neighbours(change.id - evidence.offset)[1] & ahead
                wanted |= bit | sum(1 << mate for mate, _ in zip(bits(mates), range(MAX_MATES), strict=False))
        for id in evidence.ids(wanted):
            if state.changes[id].needs:
                wanted |= sum(evidence.bit(each.id) for each in state.with_parents(state.changes[id])) & ahead
        candidate = chain.base
        floor = -(2**62) if candidate is state.root else state.changes[candidate.change or 0].place
        members = sorted(map(state.changes.__getitem__, evidence.ids(wanted)), key=lambda each: each.place)
        for change in members:
            if change.place > floor and not (longer := planner.extend(candidate, change)).broken:
                candidate = longer
        if candidate is chain.base:
            return None
        build = planner.start(candidate, "scout", state.position(members[-1]), why, fail_fast=False)
        if again:
            self._unstarted.append((build, subjects))
        return build
