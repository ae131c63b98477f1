"""Spends a few spare workers to find which earlier change a failing one fails with, and tells its author."""

from tollgate.core.model import Build, Change
from tollgate.core.planner import Planner
from tollgate.policy.scouted.inference.blame import SETTLED, Blame
from tollgate.policy.scouted.inference.evidence import Evidence
from tollgate.policy.scouted.inference.hypotheses import Cause
from tollgate.policy.scouted.planning import verdicts
from tollgate.policy.scouted.planning.futures import PlannedChange, extend_with

MOST_ROUNDS, FEW_CANDIDATES, MOST_CANDIDATES = 3, 15, 255
WELL_PAST = 1.8


class PartnerSearch:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        # By change: the builds of each round.
        self._rounds: dict[int, list[list[Build]]] = {}

    def search(self, planner: Planner, chain: list[PlannedChange], blame: Blame) -> None:
        state = planner.state
        self._rounds = {id: rounds for id, rounds in self._rounds.items() if id in state.changes}
        for id, rounds in list(self._rounds.items()):
            # The last builds may end after the verdict.
            if state.changes[id].state == "failed" and verdicts.partners(blame.against(id), id):
                self.tell(planner, state.changes[id], blame)
            elif state.changes[id].state in ("merged", "withdrawn"):
                for build in self._rounds.pop(id)[-1] if rounds else ():
                    planner.cancel(build, "its change has ended")
        for link in chain:
            if link.out and not link.unmergeable and link.position:
                causes = [
                    each for each in blame.against(link.change.id) if each.chances[link.change.id] > SETTLED
                ]
                rounds = self._rounds.setdefault(link.change.id, [])
                if not causes:
                    continue
                quickest = min(causes, key=lambda cause: cause.failures[0].seconds)
                if rounds and self._is_running(planner, rounds[-1], quickest):
                    continue
                if len(rounds) < MOST_ROUNDS:
                    rounds += filter(
                        None, [self._start_round(planner, chain, link, quickest, first=not rounds)]
                    )

    def _is_running(self, planner: Planner, builds: list[Build], cause: Cause) -> bool:
        """Until blame has heard them run well past the time of the failure."""
        long_enough = cause.weighed_at - WELL_PAST * cause.failures[0].seconds
        for build in builds if cause.shuffled < 0.5 else ():
            if build.started_at is not None and build.started_at < long_enough:
                planner.cancel(build, "it has run past the time of the failure")
        return any(build.live for build in builds)

    def _start_round(
        self, planner: Planner, chain: list[PlannedChange], link: PlannedChange, cause: Cause, *, first: bool
    ) -> list[Build]:
        """The change alone, and with each candidate in its own pattern if that is cheap or called for."""
        if sum(cause.partners.values()) < 1 - SETTLED or cause.partners.get(cause.partner, 0) >= SETTLED:
            return []
        ahead = {each.change.id: each for each in chain[: link.position] if not each.out}
        candidates = sorted(ahead.keys() & cause.partners.keys(), key=lambda id: -cause.partners[id])
        if not candidates or not (first or cause.partner):
            return []
        candidates = (
            candidates[:MOST_CANDIDATES] if cause.partner or len(candidates) <= FEW_CANDIDATES else []
        )
        pools = [
            [id for code, id in enumerate(candidates, 1) if code >> digit & 1]
            for digit in range(len(candidates).bit_length() + 1)
        ]
        only = () if cause.shard is None else (cause.shard,)
        if planner.free_workers < 2 * len(pools) * (len(only) or planner.shards):
            return []
        tips = (
            extend_with(planner, None, [*pool, link.change.id], ahead | {link.change.id: link})
            for pool in pools
        )
        why = f"It looks for an earlier change that change {link.change.id} fails with"
        return [planner.start(tip, "scout", link.position, why, only=only) for tip in tips if tip]

    def tell(self, planner: Planner, change: Change, blame: Blame) -> None:
        # The builds that lack a promoted fix failed for main's own reason, so they say nothing of a pair.
        causes = [each for each in blame.against(change.id) if each.partner not in self._evidence.promoted]
        planner.explain(change, verdicts.partners(causes, change.id), verdicts.sentences(causes, change.id))
