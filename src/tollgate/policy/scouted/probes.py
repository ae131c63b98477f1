"""Probes: the scouts of a hunt. They test its likely culprits alone, or where they stand.

If tests are shuffled, one of many probes meets the failing test within minutes. So a hunt is wide and short.
"""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from tollgate.core.model import HUNG
from tollgate.policy.scouted import halving, short_runs
from tollgate.policy.scouted.batches import (
    EARLY_BATCH,
    LONGEST_SCOUT,
    PRIORITY,
    WORK_OF_A_SCOUT,
    ScoutBatches,
)
from tollgate.policy.scouted.blame import CROWD, Hunt
from tollgate.policy.scouted.job import ABORTED, MANY, UNNAMED
from tollgate.policy.scouted.line import Entry
from tollgate.policy.scouted.round import KNOWN_FROM, Round

ALONE, IN_PLACE = "It tests this change alone, and decides nothing", "It settles a doubt about this change"
# A failure that is less likely than this to be a queued change's is left to the builds that run anyway.
WORTH_A_HUNT = 0.1
# A change gets so many times the probes that it may have at once.
ROUNDS_OF_ONE = 8
# A suspect's own build serves as a probe if its prefix is this likely. Any other is soon cancelled.
SETTLED = 0.8


class Probes:
    def __init__(self, batches: ScoutBatches) -> None:
        self._batches = batches
        self._hunts: dict[Hunt, None] = {}

    def send(self, round: Round) -> Iterator[int]:
        """Also cancels those that are no longer wanted. The front of the queue comes first."""
        hunts = round.blame.hunts
        self._hunts |= dict.fromkeys(each for each in hunts.values() if not each.is_over)
        for hunt in sorted(self._hunts, key=lambda each: min(each.finding.chances, default=0)):
            doubts = _doubts(round, hunt) if hunts.get(hunt.anchor) is hunt else {}
            (halving.recall if hunt.is_joint else _recall)(round, hunt, doubts)
            if not doubts:
                del self._hunts[hunt]
            elif not short_runs.serves(round, hunt) and (sum(doubts.values()) >= WORTH_A_HUNT or hunt.probes):
                before = len(hunt.probes)
                if hunt.is_joint:
                    halving.send(round, self._batches, hunt, doubts)
                else:
                    self._widen(round, hunt, doubts)
                yield WORK_OF_A_SCOUT // 4 * (len(hunt.probes) - before)
            yield len(doubts) + len(hunt.probes) + WORK_OF_A_SCOUT // 4
        yield from self._test_crowds_alone(round)

    def _test_crowds_alone(self, round: Round) -> Iterator[int]:
        """Where neighbours break the same test, each hides the others from any build that holds it."""
        named = (columns for sign, columns in round.blame.found.items() if sign not in (UNNAMED, MANY))
        close = sorted(
            second for columns in named for first, second in pairwise(columns) if second - first <= CROWD
        )
        for first, last in pairwise(close):
            for entry in round.line.queued(first - CROWD, last + CROWD) if last - first <= CROWD else ():
                if not (entry.was_alone or entry.unmergeable) and round.has_room_for_scouts(1, ()):
                    entry.was_alone = True
                    self._batches.start(round, EARLY_BATCH, round.planner.state.root, [entry])
                    yield WORK_OF_A_SCOUT // 4

    def _widen(self, round: Round, hunt: Hunt, doubts: dict[Entry, float]) -> None:
        tuning, finding, line = round.tuning, hunt.finding, round.line
        is_quick = round.job.shuffled > 0.5 and not finding.pattern.is_broad and hunt.anchor.sign != HUNG
        # Each try at a tree that can't be run may take a worker down.
        most = 1 if hunt.anchor.sign == ABORTED else tuning.probes_of_one[is_quick]
        # A hunt is worth as much as the queue that waits for it.
        waiting = min(line.end - line.head, round.planner.capacity)
        most, width = min(most, 1 + waiting // 64), min(tuning.probes[is_quick], 4 + waiting // 8)
        is_located = max(finding.culprits.values()) > (0.85 if is_quick else 0.97)
        is_narrow = sum(chance > 0.01 for chance in doubts.values()) < (
            8 if round.evidence.placed[hunt.anchor.row] else 32
        )
        in_place = finding.paired > 0.5 or not is_narrow or is_located
        if not in_place:
            width = min(width, tuning.probes_alone)
        weights = {entry: math.sqrt(min(chance, 1.01 - chance)) for entry, chance in doubts.items()}
        scale = min(2 * most + 4, width * min(1.0, 2 * sum(doubts.values())) / sum(weights.values()))
        due = 0.5
        for entry, weight in weights.items():
            count, due = divmod(due + min(most, scale * weight), 1)
            is_clear = entry.masks <= 2 * round.placed_batch_masks + finding.pattern.stops
            # If an answer takes most of a run, there is no time to ask one question after the other.
            both = not is_quick and doubts[entry] > WORTH_A_HUNT and finding.paired < 0.9 and not is_located
            for place in (True, False) if both else (in_place,):
                running = sum(each.live and (each.why == IN_PLACE) == place for each in entry.probes)
                running += not place and entry.was_alone
                if place and (entry.likely > SETTLED or not entry.suspect) and (own := line.laid(entry)):
                    running += any(each.live for each in round.planner.state.chain_builds(own))
                for _ in range(min(int(count) - running, width - len(hunt.probes))):
                    if (is_clear or not place) and len(entry.probes) < ROUNDS_OF_ONE * most:
                        self._start(round, hunt, entry, place)

    def _start(self, round: Round, hunt: Hunt, entry: Entry, in_place: bool) -> None:
        planner, batches = round.planner, self._batches
        shards = () if (shard := round.shard_of(hunt)) is None else (shard,)
        if entry.change is planner.state.head or not round.has_room_for_scouts(1, shards):
            return
        if in_place and entry.chance > KNOWN_FROM:
            tip = (ahead := batches.ahead_of(round, entry)) and planner.extend(ahead, entry.change)
        elif in_place:
            tip = round.line.laid(entry)
        else:
            along = batches.relatives(round, [entry], planner.state.root, Counter())
            along = [each for each in along if hunt.finding.culprits.get(each.column, 0) < 0.02]
            tip = batches.tree(round, planner.state.root, [entry, *along])
        if tip and not tip.broken and not planner.state.passed(tip):
            build = planner.start(
                tip, "scout", PRIORITY, IN_PLACE if in_place else ALONE, fail_fast=False, only=shards
            )
            entry.probes.append(build)
            hunt.probes.append((build, entry, in_place))


def _doubts(round: Round, hunt: Hunt) -> dict[Entry, float]:
    """The changes of which it is yet to tell whether they fail, in order, each with that chance."""
    columns, sure = round.line.columns, round.tuning.sure
    chances = {
        columns[column]: chance for column, chance in hunt.finding.chances.items() if column in columns
    }
    doubts = {
        entry: chance
        for entry, chance in chances.items()
        if entry.queued and entry.chance < sure and not entry.unmergeable
    }
    return doubts if sum(doubts.values()) > 1 - sure else {}


def _recall(round: Round, hunt: Hunt, doubts: dict[Entry, float]) -> None:
    planner, sign = round.planner, hunt.anchor.sign
    own = sum(
        1 << column - round.evidence.first for column in hunt.finding.culprits if column >= round.line.head
    )
    in_the_way = round.stoppers.get(hunt.anchor.shard, 0) & ~own
    for build, entry, in_place in hunt.probes:
        row = round.evidence.rows.get(build.id)
        is_doomed = row is not None and in_the_way and round.evidence.bits(row) & in_the_way
        is_between = (
            in_place and doubts and next(iter(doubts)).column <= entry.column <= next(reversed(doubts)).column
        )
        is_old = planner.now - (build.began_at or math.inf) > LONGEST_SCOUT * round.job.run
        if (
            is_old
            or is_doomed
            or (sign and build.told_of(UNNAMED if sign == MANY else sign))
            or not (is_between or entry in doubts)
        ):
            planner.cancel(build, "it can tell nothing more")
    hunt.probes = [each for each in hunt.probes if each[0].live]
