"""The probes of a joint hunt. Each holds its own half of the changes in doubt.

A shuffled test takes many minutes to show, so there is time for few questions in turn. Each failed probe
halves the doubt whatever the others hold, while failed prefixes would only point at the first of them.
"""

from collections.abc import Iterator
from hashlib import blake2b
from itertools import accumulate, cycle, islice

from tollgate.core.model import Candidate
from tollgate.policy.scouted.batches import LONGEST_SCOUT, PRIORITY, ScoutBatches
from tollgate.policy.scouted.blame import Hunt
from tollgate.policy.scouted.line import Entry
from tollgate.policy.scouted.round import Round

ON_MAIN, IN_PLACE = (
    "It tests some changes in doubt by themselves, and decides nothing",
    "It tests some changes in doubt where they stand, and decides nothing",
)
# A wave is aimed at this share of the doubt.
AIMED_AT = 0.95
# So many probes share a tree, which saves merges.
PER_TREE = 4
# Doubts that spread over more places get plain prefixes, which need no merge.
WIDEST = 160
# A probe that holds less of the doubt than this is cancelled.
USELESS_BELOW = 0.04
# At least this share of them are in place, since the culprit may only have lacked another change.
LEAST_IN_PLACE = 0.25
# A new wave waits until this share of the last one is left.
REFILLED_AT = 0.7


def recall(round: Round, hunt: Hunt, doubts: dict[Entry, float]) -> None:
    evidence, now, least = round.evidence, round.planner.now, USELESS_BELOW * sum(doubts.values())
    for build, _, _ in hunt.probes:
        bits = evidence.bits(evidence.rows[build.id]) if build.id in evidence.rows else -1
        held = sum(chance for each, chance in doubts.items() if bits >> each.column - evidence.first & 1)
        if held <= least or now - (build.began_at or now) > LONGEST_SCOUT * round.job.run:
            round.planner.cancel(build, "it can tell nothing more")
    hunt.probes = [each for each in hunt.probes if each[0].live]


def send(round: Round, batches: ScoutBatches, hunt: Hunt, doubts: dict[Entry, float]) -> None:
    planner, total = round.planner, sum(doubts.values())
    waiting = min(round.line.end - round.line.head, planner.capacity)
    width = min(round.tuning.halving_probes, 4 + waiting // 4) * min(total, 1)
    trees = int(width - len(hunt.probes)) // PER_TREE
    if trees < 1 or len(hunt.probes) > REFILLED_AT * width:
        return
    ranked = sorted(doubts, key=lambda each: -doubts[each])
    count = sum(
        before < AIMED_AT * total for before in accumulate(map(doubts.__getitem__, ranked), initial=0)
    )
    aimed = sorted(ranked[:count], key=lambda each: each.column)
    shards = cycle(each.shard for each in reversed(hunt.failures))
    in_place = max(hunt.finding.paired / hunt.finding.real, 1 - total / hunt.finding.real, LEAST_IN_PLACE)
    prefixes, deal = _evenly(doubts, trees), planner.state.next_build
    for number, prefix in zip(range(trees), prefixes, strict=False):
        is_placed = int((number + 1) * in_place + 0.5) > int(number * in_place + 0.5)
        half = _half(aimed, deal + number // 2, number % 2) or aimed
        if not is_placed:
            tip = batches.tree(round, planner.state.root, half)
        elif aimed[-1].column - aimed[0].column > WIDEST:
            tip = round.line.laid(prefix)
        else:
            tip = _in_place(round, aimed, half)
        for shard in islice(shards, PER_TREE if round.job.moving < 0.5 else 1):
            only = (shard,) if round.job.moving < 0.5 else ()
            if (
                tip
                and not tip.broken
                and tip is not planner.state.root
                and round.has_room_for_scouts(1, only)
            ):
                why = IN_PLACE if is_placed else ON_MAIN
                build = planner.start(tip, "scout", PRIORITY, why, fail_fast=False, only=only)
                hunt.probes.append((build, prefix, is_placed))


def _evenly(doubts: dict[Entry, float], count: int) -> Iterator[Entry]:
    """So many, with as much doubt between each and the next."""
    due, scale = 0.5, count / sum(doubts.values())
    for entry, chance in doubts.items():
        times, due = divmod(due + chance * scale, 1)
        yield from [entry] * int(times)


def _half(entries: list[Entry], deal: int, side: int) -> list[Entry]:
    dealt = sorted(entries, key=lambda each: blake2b(repr((deal, each.column)).encode()).digest())
    return dealt[side::2]


def _in_place(round: Round, aimed: list[Entry], half: list[Entry]) -> Candidate | None:
    """The line as far as the last of `half`, without the others that are aimed at."""
    line, planner, kept = round.line, round.planner, set(half)
    if not (laid := line.laid(aimed[0])):
        return None
    tip, left_out = planner.state.candidates[laid.parent or 0], set(aimed) - kept
    for entry in line.queued(aimed[0].column, max(each.column for each in half) + 1):
        if entry in kept or not (entry.out or entry in left_out):
            tip = tip if (extended := planner.extend(tip, entry.change)).broken else extended
    return tip
