"""Scouts: hints that test new changes before the chain is built on them.

A batch is split into overlapping pools, so that each change is in a different two. A pool is built on the
chain, as far as that is unlikely to hide a defect that would stop the shard first, and with the queued
changes to its members' projects.
"""

import itertools
import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from hashlib import blake2b

import numpy as np

from tollgate.core.model import Build
from tollgate.core.planner import Planner
from tollgate.policy.scouted.inference.blame import Blame
from tollgate.policy.scouted.inference.evidence import Evidence, Floats, is_test
from tollgate.policy.scouted.inference.hypotheses import Cause
from tollgate.policy.scouted.inference.rates import Rates
from tollgate.policy.scouted.planning.futures import PlannedChange, extend_with
from tollgate.policy.scouted.tuning import BARE, Tuning

# Scouts never hold more of the pool than this.
LARGEST_SHARE = 2 / 3
# They are served before all but the very front of the queue.
PRIORITY = 1
MOST_TRIES = 8


@dataclass(eq=False)
class Scout:
    members: list[int]
    # The whole batch. The others in it are left out, so that the pools can tell them apart.
    batch: frozenset[int]
    # It is built on the changes that have been under test for so many runs.
    age: float
    # The shards for which it has not been sent again.
    shards: set[int]
    # It is dropped if the pool is full.
    is_extra: bool
    tries: int = 1
    build: Build | None = None


def pools(batch: list[int], layer: int) -> list[list[int]]:
    """The fewest pools in which each change can have a pair of its own. Each layer deals them differently."""
    count = next(n for n in itertools.count(2) if math.comb(n, 2) >= len(batch))
    if count >= len(batch):
        return [[id] for id in batch]
    pairs = sorted(
        itertools.combinations(range(count), 2), key=lambda pair: blake2b(bytes([layer, *pair])).digest()
    )
    dealt = [[id for id, pair in zip(batch, pairs, strict=False) if pool in pair] for pool in range(count)]
    return [pool for pool in dealt if pool]


class Scouts:
    def __init__(self, tuning: Tuning, evidence: Evidence, rates: Rates) -> None:
        self._tuning, self._evidence, self._rates = tuning, evidence, rates
        self._sent: list[Scout] = []
        self._unsent: list[Scout] = []

    def send(
        self,
        planner: Planner,
        chain: list[PlannedChange],
        hidden: Floats,
        ages: Floats,
        blame: Blame,
        run: float,
    ) -> None:
        """By position: the dropouts likely `hidden` up to there, and the `ages` in runs under test."""
        links = {link.change.id: link for link in chain if not link.out}
        safe, deepest = np.searchsorted(hidden, self._tuning.hidden_between).tolist()
        self._resend(planner, links, blame, run)
        self._gather(planner, links, run, all_safe=safe >= len(chain))
        reserve = self._tuning.reserve * planner.capacity
        unsent, self._unsent = sorted(self._unsent, key=lambda scout: scout.is_extra), []
        for scout in unsent:
            scout.members = [id for id in scout.members if id in links]
            if not scout.members or (scout.is_extra and planner.room < 0):
                continue
            aged = 1 + int(np.flatnonzero(ages >= scout.age).max(initial=-1))
            depth = 0 if scout.age == BARE else min(max(safe, aged), deepest)
            if (
                planner.room >= -reserve
                and not planner.spent
                and self._start(planner, scout, chain[:depth], links)
            ):
                self._sent.append(scout)
            else:
                self._unsent.append(scout)

    def _gather(
        self, planner: Planner, links: Mapping[int, PlannedChange], run: float, *, all_safe: bool
    ) -> None:
        tuning, rates, tested_at, new = self._tuning, self._rates, self._evidence.tested_at, []
        for id, link in links.items():
            if id in tested_at:
                continue
            # With so little ahead, its own build is its scout.
            if link.likely >= tuning.unscouted_above and link.candidate and link.candidate.builds:
                tested_at[id] = planner.now
            else:
                new.append(id)
        layers = tuning.layers_if_jobs_go_on if rates.jobs_go_on else tuning.layers_if_jobs_stop
        layers = layers if rates.named.value > 0.3 else tuning.layers_without_names
        layers = layers[-1:] if all_safe else layers
        held = sum(scout.build.unfinished for scout in self._sent if scout.build and scout.build.live)
        allowed = LARGEST_SHARE * planner.capacity - held / planner.shards
        while new and len(self._unsent) < tuning.largest_batch:
            waited = abs(planner.now - links[new[0]].change.approved_at)
            if waited < tuning.gather * run and len(new) < tuning.largest_batch:
                break
            batch, new = new[: tuning.largest_batch], new[tuning.largest_batch :]
            scouts = [
                Scout(
                    pool, frozenset(batch), age, set(range(planner.shards)), is_extra=age == 0 and layer > 0
                )
                for layer, age in enumerate(layers)
                for pool in pools(batch, layer)
            ]
            if len(self._unsent) + sum(not scout.is_extra for scout in scouts) > allowed:
                break
            self._unsent += scouts
            tested_at |= dict.fromkeys(batch, planner.now)

    def _start(
        self, planner: Planner, scout: Scout, prefix: list[PlannedChange], links: Mapping[int, PlannedChange]
    ) -> bool:
        first = min(links[id].position for id in scout.batch if id in links)
        base = next((link for link in reversed(prefix[:first]) if not link.out), None)
        wanted = set(scout.members)
        for id in scout.members if scout.age != BARE else ():
            for others in self._evidence.same_project(id):
                ahead = [other for other in others if other in links and links[other].position < first]
                wanted.update(ahead[max(0, len(ahead) - self._tuning.same_project) :])
        if tip := extend_with(planner, base, wanted, links):
            why = "It tests new changes early, and decides nothing"
            scout.build = planner.start(tip, "scout", PRIORITY, why, fail_fast=False, only=scout.shards)
        return bool(tip)

    def _resend(self, planner: Planner, links: Mapping[int, PlannedChange], blame: Blame, run: float) -> None:
        """A defect that stops a shard hides the rest of it. Once that is known, scout without it."""
        masks, landed = [0] * planner.shards, self._evidence.holds(planner.state.root)
        for cause in blame.causes() if self._tuning.resend else ():
            if cause.culprit not in links and cause.culprits[cause.culprit] > 0.5 and not cause.needed:
                for shard in _stopped_shards(cause):
                    masks[shard] |= self._evidence.bit(cause.culprit) & ~landed
        sent, self._sent = self._sent, []
        for scout in sent:
            assert scout.build
            build, trial = scout.build, self._evidence.trials.get(scout.build.id)
            if abs(planner.now - build.planned_at) > 1.25 * run or links.keys().isdisjoint(scout.members):
                planner.cancel(build, "it can tell nothing more")
                continue
            if unused := build.state in ("lost", "cancelled") or build.reason in ("conflict", "parent"):
                again = {
                    shard for shard in scout.shards if all(each.shard != shard for each in build.results)
                }
            else:
                again = {shard for shard in scout.shards if trial and trial.holds & masks[shard]}
            scout.shards -= again
            if again and scout.tries < MOST_TRIES:
                is_extra = scout.is_extra or not (unused or len(again) == planner.shards)
                self._unsent.append(
                    Scout(scout.members, scout.batch, scout.age, again, is_extra, scout.tries + 1)
                )
            if scout.shards:
                self._sent.append(scout)
            else:
                planner.cancel(build, "it holds a change that fails, and is sent again without it")


def _stopped_shards(cause: Cause) -> Iterable[int]:
    failure = cause.failures[0]
    everywhere = is_test(failure.test) and sum(test == failure.test for test, _ in failure.trial.failures) > 1
    if failure.stops and everywhere:
        return range(len(failure.trial.reach))
    return (cause.shard,) if failure.stops and cause.shard is not None else ()
