"""Scouts: hints that test changes before the chain is built on them.

A first look tests a change in a tree that is unlikely to hide another defect, which would stop the shard
first. A second look tests it where it stands, once that is worth trying. A probe settles a doubt. None is
tracked: whatever the builds so far and under way will leave untested is scouted, shard by shard.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import numpy as np

from experiments.whole_queue_blame.inference.findings import Finding
from experiments.whole_queue_blame.inference.hypotheses import Kind
from experiments.whole_queue_blame.inference.table import Flags
from experiments.whole_queue_blame.planning.futures import PlannedChange, extend_with
from experiments.whole_queue_blame.planning.pools import pools
from experiments.whole_queue_blame.planning.round import Round
from tollgate.core.model import Build

# They are served before all but the very front of the queue.
PRIORITY = 1
# Some of a build's shards. None stands for all.
Shards = tuple[int, ...]


@dataclass
class Looks:
    """What the scouts remember from round to round. Losing it costs a few builds."""

    counts: Counter[int] = field(default_factory=Counter)
    tested_alone: set[int] = field(default_factory=set)
    gathered_at: float = -math.inf


def is_scout(build: Build) -> bool:
    """Whether the policy started it as one."""
    return build.kind == "scout" and build.purpose == "queue"


class Scouts:
    def __init__(self, round: Round, looks: Looks) -> None:
        self._round, self._looks = round, looks
        self._planner, self._tuning, self._chain = planner, tuning, chain = (
            round.planner,
            round.tuning,
            round.chain,
        )
        self._links = {link.change.id: link for link in chain}
        for id in (looks.counts.keys() | looks.tested_alone) - self._links.keys():
            del looks.counts[id]
            looks.tested_alone.discard(id)
        self._accused = {each.culprit for each in round.beliefs.all_findings() if each.blame > 0.5}
        # By position: the defects that the chain is expected to hide in one shard, up to there.
        inside = np.array([not link.out for link in chain])
        doubts = np.array([link.chance for link in chain])
        self._masks = np.cumsum(inside * (round.coverage.masks + doubts * round.odds.unseen_masks[0]))
        if round.odds.moves and round.odds.blindness > tuning.blind_above:
            # With no name and no fixed shard, a failure in any shard hides the others.
            self._masks *= tuning.moving_masks
        defects = np.cumsum(inside * (round.coverage.defects + doubts)) / planner.shards
        # The depths up to which a base is unlikely to stop a shard, and to fail at all.
        self._safe = int(np.searchsorted(self._masks, tuning.base_masks))
        self._clean = min(self._safe, int(np.searchsorted(defects, tuning.base_masks)))
        # With so little ahead, a change's own build is its scout.
        self._wanted = inside & [
            link.likely < tuning.unscouted_above and looks.counts[link.change.id] < tuning.most_looks
            for link in chain
        ]
        # While earlier scouts still wait for their merges, a batch may as well grow.
        unmerged = (each.planned_at for each in planner.state.live() if not each.attempt and is_scout(each))
        gather, oldest = tuning.gather * round.table.run, min(unmerged, default=math.inf)
        self._is_gathered = (
            not 0 <= planner.now - looks.gathered_at < gather and planner.now - oldest < gather
        )
        # It had to leave something unsent.
        self.starved = False

    def recall(self) -> None:
        """Cancels those that can tell nothing more."""
        planner, table = self._planner, self._round.table
        queued = table.columns.bits(self._links)
        for build in filter(is_scout, planner.state.live()):
            overdue = (
                table.ages[table.rows[build.id]] > self._tuning.scout_life
                if build.id in table.rows
                else False
            )
            is_settled = build.fail_fast and build.change not in self._round.beliefs.against
            if (
                overdue
                or is_settled
                or not table.columns.holds(planner.state.candidates[build.candidate]) & queued
            ):
                planner.cancel(build, "it can tell nothing more")

    def look_first(self) -> None:
        planner, tuning, round = self._planner, self._tuning, self._round
        self._test_crowd_alone()
        innocent = self._wanted & [link.change.id not in self._accused for link in self._chain]
        # A pool's failure is worth little if it has no name, comes at the end, and hides all else.
        is_blind = round.odds.blindness > tuning.blind_above or not round.odds.trusts_blame
        for batch, shards in self._batches(round.coverage.untested & innocent[:, None], at_once=is_blind):
            first = batch[0].position
            alone = (is_blind or shards) and planner.room > tuning.reserve * planner.capacity
            depth = min(first, self._clean if shards else self._safe)
            if not self._send(batch, depth, shards, "It tests changes early", alone=bool(alone)):
                return
            # If that is deep enough, it is the second look too.
            if round.coverage.is_in_place(depth, batch[-1].position, tuning):
                self._wanted[[link.position for link in batch]] &= bool(shards)

    def look_again(self) -> None:
        tuning = self._tuning
        self._probe()
        if not self._is_gathered:
            return
        unplaced = self._round.coverage.unplaced & self._wanted[:, None]
        for batch, shards in self._batches(unplaced & (self._masks <= tuning.second_look_masks)[:, None]):
            if not self._send(batch, batch[0].position, shards, "It tests changes where they stand"):
                return

    def _batches(
        self, wanted: Flags, *, at_once: bool = False
    ) -> Iterator[tuple[list[PlannedChange], Shards]]:
        """Front first. Neighbours that need all shards go together, and the others shard by shard."""
        tuning, batches = self._tuning, []
        size = max(1, min(tuning.largest_batch, int(tuning.breaks_per_batch / self._round.coverage.breaks)))
        whole = wanted.all(axis=1)
        for flags, shards in (
            (whole, ()),
            *((each & ~whole, (shard,)) for shard, each in enumerate(wanted.T)),
        ):
            positions = np.flatnonzero(flags)
            while len(positions):
                count = min(size, int(np.searchsorted(positions, positions[0] + tuning.largest_batch)))
                batch, positions = [self._chain[n] for n in positions[:count].tolist()], positions[count:]
                is_growing = (
                    count < size and not len(positions) and not self._looks.counts[batch[0].change.id]
                )
                if self._is_gathered:
                    self._looks.gathered_at = self._planner.now
                if at_once or self._is_gathered or not is_growing:
                    batches.append((batch, shards))
        yield from sorted(batches, key=lambda each: each[0][0].position)

    def _has_room(self, builds: int, shards: Shards) -> bool:
        planner = self._planner
        spare = planner.free_workers - int(self._tuning.scouts_reserve * planner.capacity) * planner.shards
        self.starved |= (is_short := planner.spent or spare < builds * (len(shards) or planner.shards))
        return not is_short

    def _send(
        self, batch: list[PlannedChange], depth: int, shards: Shards, why: str, *, alone: bool = False
    ) -> bool:
        """Builds the batch's pools on the chain up to `depth`. False: not now."""
        first, base = batch[0], self._chain[depth].ahead
        dealt = [[link] for link in batch] if alone else pools(batch, self._looks.counts[first.change.id])
        if not self._has_room(len(dealt), shards) or (base and not base.realize(self._planner)):
            return False
        for pool in dealt:
            ids = [link.change.id for link in pool]
            ids += self._relatives(ids, range(depth, first.position))
            if tip := extend_with(self._planner, base, ids, self._links):
                self._planner.start(
                    tip, "scout", PRIORITY, f"{why}, and decides nothing", fail_fast=False, only=shards
                )
        self._looks.counts.update(link.change.id for link in batch)
        return True

    def _relatives(self, members: Sequence[int], positions: range) -> list[int]:
        """Changes in these positions to the members' projects. A partner is likeliest in a quiet project."""
        tuning, links, coverage = self._tuning, self._links, self._round.coverage
        projects = [
            [links[id] for id in ids if id in links and links[id].position in positions]
            for member in (members if positions else ())
            for ids in self._round.table.columns.same_project(member)
        ]
        found: dict[int, float] = {}
        for ahead in sorted(projects, key=len):
            for link in reversed(ahead):
                if not (link.out or link.change.id in self._accused or coverage.crowded[link.position]):
                    found[link.change.id] = coverage.masks[link.position]
                    if sum(found.values()) > tuning.relative_masks or len(found) > tuning.most_relatives:
                        return list(found)[:-1]
        return list(found)

    def _test_crowd_alone(self) -> None:
        """The plain plan, for where breaks are too dense for pools."""
        crowd = [self._chain[n] for n in np.flatnonzero(self._round.coverage.crowded).tolist()]
        for link in crowd:
            if link.change.id in self._looks.tested_alone or link.unmergeable or link.known:
                continue
            base = self._chain[min(crowd[0].position, self._clean)].ahead
            if self._has_room(1, ()) and (
                tip := extend_with(self._planner, base, [link.change.id], self._links)
            ):
                why = "It tests this change alone, and decides nothing"
                self._planner.start(tip, "scout", PRIORITY, why, fail_fast=False)
                self._looks.tested_alone.add(link.change.id)
                self._wanted[link.position] = False

    def _probe(self) -> None:
        """Tries each change that is in doubt where it stands, and alone if it may just be broken."""
        planner, tuning, beliefs = self._planner, self._tuning, self._round.beliefs
        doubted = {id: cause.lead for cause in beliefs.causes[::-1] for id in self._doubted(cause.lead)}
        for link in (link for link in self._chain if link.change.id in doubted):
            id, finding = link.change.id, doubted[link.change.id]
            if link.unmergeable or link.known or self._looks.counts[id] >= tuning.most_looks:
                continue
            if link.candidate and link.candidate.id in planner.state.ladders:
                continue
            if beliefs.chance(id) >= tuning.probe_until and self._failed_in_place(id):
                continue
            depths = [link.position]
            if finding.culprits[id] < tuning.settled and finding.likeliest.kind not in (
                Kind.PAIR,
                Kind.IN_PLACE,
            ):
                depths.append(min(link.position, self._clean))
            probes = (
                each for each in planner.state.builds_of(link.change) if is_scout(each) and each.fail_fast
            )
            if sum(each.live for each in probes) < len(depths):
                for depth in depths:
                    self._send_probe(id, depth, () if self._round.odds.moves else (finding.pattern.shard,))

    def _doubted(self, finding: Finding) -> Iterator[int]:
        """The likely culprits, and where many are each unlikely, those that divide them evenly."""
        since = 0.0
        for id, chance in finding.chances.items():
            if (since := since + chance) * self._tuning.probes_per_cause >= 1:
                since = 0.0
                yield id

    def _failed_in_place(self, id: int) -> bool:
        """If not, it may only have needed a change that its scouts lacked."""
        table, column = self._round.table, self._round.table.columns.of(id) or 0
        findings = (each for cause in self._round.beliefs.against[id] for each in cause.findings)
        rows = (table.rows.get(failure.build) for each in findings for failure in each.failures)
        return any(row is not None and table.prefixes[row] >= column for row in rows)

    def _send_probe(self, id: int, depth: int, shards: Shards) -> None:
        planner = self._planner
        if not self._has_room(1, shards):
            return
        tip = extend_with(planner, self._chain[depth].ahead, [id], self._links)
        if tip is None or tip.broken:
            return
        earlier = (each for each in planner.state.builds_of(tip) if each.state not in ("cancelled", "lost"))
        if (
            sum(each.only in ((), shards) and not each.is_of_ladder for each in earlier)
            < self._tuning.probes_per_tree
        ):
            planner.start(tip, "scout", PRIORITY, "It settles a doubt about this change", only=shards)
            self._looks.counts[id] += 1
