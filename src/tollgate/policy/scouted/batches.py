"""Scout batches: groups of scouts that test some changes before the chain is built on them.

An *early* batch tests its changes on main, where little else can fail first. A *placed* batch tests them
where they stand, which finds those that fail only together. Each change is in its own few of the scouts, so
the ones that fail point at it. A batch goes on whatever happens to the line, and whatever it could not test
joins another.
"""

import itertools
import math
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from functools import cache, reduce
from hashlib import blake2b
from operator import or_

from tollgate.base.config import Queue
from tollgate.core.model import Build, Candidate
from tollgate.policy.scouted.line import Entry, Line
from tollgate.policy.scouted.relatives import MOST_RELATIVES, Relatives
from tollgate.policy.scouted.round import Round

EARLY_BATCH, PLACED_BATCH = 0, 1
WHY = (
    "It tests changes early, and decides nothing",
    "It tests changes where they stand, and decides nothing",
)
# Scouts are served before all but the very front of the queue.
PRIORITY = 1
# A change whose prefix is this likely needs no scout, since the chain tests it at once.
UNSCOUTED_FROM = 0.6
MOST_SCOUTS = 32
MOST_WANTING = 16_000
# A scout is cancelled after so many runs.
LONGEST_SCOUT = 1.35
# Work is counted in units of reading one build.
WORK_OF_A_SCOUT, PARENTS_A_UNIT = 40, 50
# Some of a build's shards. None stands for all.
Shards = tuple[int, ...]


class ScoutBatches:
    def __init__(self, line: Line, settings: Queue) -> None:
        self._line, self._relatives = line, Relatives(settings)
        # Each kind of batch has the first column that it has not come to, and the changes that wait for it.
        self._fronts = [0, 0]
        self._wanting: tuple[dict[Entry, float], dict[Entry, float]] = ({}, {})
        # Each live scout has its kind of batch, and the changes that it is for.
        self._running: dict[int, tuple[Build, int, Sequence[Entry]]] = {}
        self._doomed: dict[int, set[int]] = {}

    def adopt(self, build: Build, members: Sequence[Entry]) -> None:
        kind = WHY.index(build.why)
        self._running[build.id] = build, kind, members
        for entry in members:
            entry.scouts[kind].append(build)

    def has_news(self, build: Build) -> None:
        if build.id not in self._running:
            return
        _, kind, members = self._running[build.id] if build.live else self._running.pop(build.id)
        if not build.live:
            self._doomed.pop(build.id, None)
        is_cut_short = build.state in ("cancelled", "lost", "failed") or build.failure
        for entry in members:
            if is_cut_short:
                self._wanting[kind].setdefault(entry, -math.inf)
            if build.began_at is not None:
                entry.tested_at = min(entry.tested_at, build.began_at)
                if kind == PLACED_BATCH:
                    entry.placed_at = min(entry.placed_at, build.began_at)

    def ended(self, entry: Entry) -> None:
        self._relatives.remove(entry)

    def recall(self, round: Round) -> Iterator[int]:
        """Cancels those that can tell nothing more, and notes the shards that a known defect will stop."""
        evidence, stoppers = round.evidence, round.stoppers
        for build, kind, members in list(self._running.values()):
            if build.id in evidence.rows and (stoppers or round.unplaced_stoppers):
                bits = evidence.bits(evidence.rows[build.id])
                doomed = {shard for shard, columns in stoppers.items() if bits & columns}
                doomed |= {shard for shard, columns in round.unplaced_stoppers if bits & columns == columns}
                if doomed - self._doomed.get(build.id, set()):
                    self._doomed[build.id] = doomed
                    for entry in members:
                        self._wanting[kind].setdefault(entry, -math.inf)
            is_old = round.planner.now - (build.began_at or math.inf) > LONGEST_SCOUT * round.job.run
            if is_old or not any(each.queued and each.chance < round.tuning.sure for each in members):
                round.planner.cancel(build, "it can tell nothing more")
            yield 1

    def send(self, round: Round, kind: int) -> Iterator[int]:
        line, tuning, wanting, now = self._line, round.tuning, self._wanting[kind], round.planner.now
        for entry in line.queued(self._fronts[kind], round.horizon):
            if len(wanting) >= MOST_WANTING or (
                kind == PLACED_BATCH and entry.masks > round.placed_batch_masks
            ):
                break
            self._fronts[kind] = entry.column + 1
            wanting.setdefault(entry, now if kind == PLACED_BATCH else min(now, entry.change.approved_at))
            if kind == EARLY_BATCH:
                self._relatives.add(entry)
            yield 2
        batches: dict[Shards, list[Entry]] = {}
        for entry in sorted(wanting, key=lambda each: each.column):
            if (
                kind == PLACED_BATCH
                and entry.queued
                and (entry.masks > round.placed_batch_masks or not line.laid(entry))
            ):
                break
            shards, for_parents = (
                self._untested(round, entry, kind),
                len(entry.change.needs) // PARENTS_A_UNIT,
            )
            if shards is None:
                del wanting[entry]
                yield 1 + len(entry.scouts[kind]) // 2 + for_parents
                continue
            batch = batches.setdefault(shards, [])
            if batch and entry.column - batch[0].column >= _largest_batch(round, kind, batch[0]):
                if not self._send(round, kind, batch, shards):
                    return
                yield WORK_OF_A_SCOUT * 8 * (1 + for_parents)
                batch.clear()
            batch.append(entry)
            yield 2 + for_parents
        # Whoever asks for a thin chain would rather save workers.
        run = round.job.run * (1 if tuning.own_builds else 1.5)
        for shards, batch in batches.items():
            is_only_batch = kind == PLACED_BATCH and not batch[0].scouts[EARLY_BATCH]
            gather = tuning.gather[kind and not is_only_batch] * run
            # Larger batches take fewer scouts for each change.
            gather *= 1 if round.settles_late else 2 if round.is_thin else round.patience
            if not 0 <= now - min(map(wanting.__getitem__, batch)) < gather:
                self._send(round, kind, batch, shards)

    def _untested(self, round: Round, entry: Entry, kind: int) -> Shards | None:
        """Returns the shards that it still needs scouts for, or None if there are none."""
        if (
            not entry.queued
            or entry.out
            or len(entry.scouts[kind]) >= MOST_SCOUTS
            or self._line.lacks_parent(entry)
        ):
            return None
        if entry.likely >= UNSCOUTED_FROM and entry.column < round.window_end:
            return None
        # Where tests are shuffled, a placed batch shows a break soon enough for short runs to find it.
        is_needless = (
            round.job.names_vary
            and round.job.has_short_runs
            and not (round.job.is_joint or round.job.is_deep)
        )
        if kind == EARLY_BATCH and (is_needless or entry.masks <= round.tuning.one_batch_masks):
            return None
        evidence, whole = round.evidence, set[int]()
        for build in entry.scouts[kind]:
            if build.id in evidence.rows:
                reach = evidence.reach[evidence.rows[build.id]].tolist()
                shards = {shard for shard, seconds in enumerate(reach) if not seconds < round.job.run}
                whole.update(shards.difference(self._doomed.get(build.id, ())))
            elif build.live:
                whole.update(build.shard_numbers, build.skipped)
        untested = {shard for shard in range(round.planner.shards) if shard not in whole}
        if not whole and entry.scouts[kind]:
            if kind == EARLY_BATCH:
                entry.tested_at = entry.placed_at
            else:
                entry.placed_at = math.inf
        if not untested:
            return None
        return (
            () if len(untested) == round.planner.shards or round.job.moving > 0.5 else tuple(sorted(untested))
        )

    def _send(self, round: Round, kind: int, batch: list[Entry], shards: Shards) -> bool:
        """False: not now."""
        state = round.planner.state
        batch = [each for each in batch if each.queued]
        dealt = pools(batch, len(batch[0].scouts[kind]), _most_each(round, kind, batch[0])) if batch else []
        if kind == EARLY_BATCH and round.job.names_no_tests and len(batch) >= 4:
            dealt = grid(batch)
        base = self._base(round, kind, batch[0]) if batch else state.root
        if not base or not round.has_room_for_scouts(len(dealt), shards):
            return False
        met = Counter[tuple[Entry, int]]()
        for pool in dealt:
            along = self.relatives(round, pool, base, met) if kind == EARLY_BATCH else []
            met.update((member, each.column) for member in pool for each in along)
            self.start(round, kind, base, pool, along, shards)
        for entry in batch:
            del self._wanting[kind][entry]
        return True

    def _base(self, round: Round, kind: int, first: Entry) -> Candidate | None:
        state, clean = round.planner.state, self._line.clean
        if kind == EARLY_BATCH:
            # Shuffled tests let a placed batch find a partner soon enough. Without names, a pair in the base
            # would show too late, and spoil the whole batch.
            if not (clean and self._line.laid(clean)) or round.job.shuffled > 0.5 or round.job.names_no_tests:
                return state.root
            first = min(first, clean, key=lambda each: each.column)
        return self.ahead_of(round, first)

    def ahead_of(self, round: Round, entry: Entry) -> Candidate | None:
        """The line up to it, less the changes of which one is known to stop a shard."""
        line, evidence = self._line, round.evidence
        unclear = reduce(
            or_, (bits for _, bits in round.unplaced_stoppers), 1 << entry.column - evidence.first
        )
        first, *rest = line.queued(evidence.first + (unclear & -unclear).bit_length() - 1, entry.column + 1)
        if not (line.laid(entry) and (laid := line.laid(first))):
            return None
        clear = (each for each in rest if not (each.out or unclear >> each.column - evidence.first & 1))
        tip = round.planner.state.candidates[laid.parent or 0]
        for each in clear:
            tip = tip if (extended := round.planner.extend(tip, each.change)).broken else extended
        return tip

    def start(
        self,
        round: Round,
        kind: int,
        base: Candidate,
        pool: list[Entry],
        along: Sequence[Entry] = (),
        shards: Shards = (),
    ) -> None:
        if tip := self.tree(round, base, [*pool, *along]):
            self.adopt(
                round.planner.start(tip, "scout", PRIORITY, WHY[kind], fail_fast=False, only=shards), pool
            )

    def relatives(
        self, round: Round, members: Sequence[Entry], base: Candidate, met: Counter[tuple[Entry, int]]
    ) -> list[Entry]:
        """The likeliest partners that `base` lacks, for as long as they are unlikely to hide a defect.

        `met` counts the scouts of this batch in which a member is with the change of a column.
        """
        after = last.column if (last := self._line.entries.get(base.change or 0)) else -1
        likeliest = sorted(
            ((chance, column, member) for member in members for column, chance in member.relatives.items()),
            key=lambda each: -each[0],
        )
        lacks_parent = cache(self._line.lacks_parent)
        ahead = (
            each
            for chance, column, member in likeliest
            if chance > round.tuning.close_relative
            or met[member, column] < (2 if round.job.names_no_tests else 1)
            if column > after and (each := self._line.columns.get(column)) and each.queued and not each.out
            if each.chance < round.tuning.cancel_below and not lacks_parent(each)
            # A conflict would cost the whole scout.
            if member.conflicts is False or set(member.change.paths).isdisjoint(each.change.paths)
        )
        found: dict[Entry, float] = {}
        for each in ahead:
            found[each] = round.job.masks[round.job.step(round.planner.now - each.tested_at)]
            if len(found) > MOST_RELATIVES or sum(found.values()) > round.tuning.relative_masks:
                return list(found)[:-1]
        return list(found)

    def tree(self, round: Round, base: Candidate, members: Iterable[Entry]) -> Candidate | None:
        """`base`, and then just these changes and their parents. None if it does not merge."""
        state, tip = round.planner.state, base
        after = -math.inf if base is state.root else state.changes[base.change or 0].place
        for change in state.with_parents(*(member.change for member in members)):
            if change.place > after and (tip := round.planner.extend(tip, change)).broken:
                return None
        return tip


def _most_each(round: Round, kind: int, first: Entry) -> int:
    """How many scouts may hold one change. With more, a batch takes fewer, and each holds more breaks."""
    if kind == PLACED_BATCH and first.scouts[EARLY_BATCH]:
        return 4
    # If a shard names every failed test, only a compile error hides another break.
    return 3 if round.is_thin and round.job.names_all else 2


def _largest_batch(round: Round, kind: int, first: Entry) -> int:
    return round.tuning.dense_batch if _most_each(round, kind, first) == 3 else round.tuning.batch[kind]


def pools(batch: Sequence[Entry], deal: int, most_each: int) -> list[list[Entry]]:
    """The fewest pools in which each change has a set of its own. Each deal is different."""
    dealt: dict[int, list[Entry]] = {}
    for member, word in zip(batch, _words(len(batch), deal, most_each), strict=True):
        for pool in word:
            dealt.setdefault(pool, []).append(member)
    return list(dealt.values())


def grid(batch: Sequence[Entry]) -> list[list[Entry]]:
    """Three pools for each change, of which it shares at most one with any other."""
    side, dealt = math.isqrt(len(batch) - 1) + 1, dict[tuple[int, int], list[Entry]]()
    for place, member in enumerate(batch):
        row, column = divmod(place, side)
        for line in enumerate((row, column, (row + column) % side)):
            dealt.setdefault(line, []).append(member)
    return list(dealt.values())


@cache
def _words(size: int, deal: int, most_each: int) -> list[tuple[int, ...]]:
    count = next(n for n in itertools.count(2) if math.comb(n, min(most_each, n // 2)) >= size)
    if count >= size:
        return [(number,) for number in range(size)]
    words = itertools.combinations(range(count), min(most_each, count // 2))
    return sorted(words, key=lambda word: blake2b(repr((deal, word)).encode()).digest())[:size]
