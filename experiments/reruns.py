"""Reruns of named tests as hints for `scouted`. They exist only in the simulator.

    python -m experiments.reruns real-rerun off one-scout --seeds 1-10

While blame is in doubt about a failed test, that test alone is run on the chain just before and just after
each likely culprit. The results join the other evidence. The figures are in journal/reruns.md.
"""

# Some of these modules are gone, so their order can no longer be worked out.
# isort: skip_file
import copy
import math
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

import click
import numpy as np
from msgspec.structs import replace
from tollgate.policy.scouted.inference.evidence import Failure, Observation, is_test
from tollgate.policy.scouted.inference.hypotheses import Cause, explain
from tollgate.policy.scouted.planning.futures import PlannedChange

from benchmarks.plays import Case, Played, print_table, run_bounded, seed_range, simulation_of
from tollgate.core.model import Build
from tollgate.core.planner import Planner
from tollgate.lab.sim import Simulation
from tollgate.lab.workloads.truth import Fate
from tollgate.policy.scouted.inference import blame as infer
from tollgate.policy.scouted.planning import scouts
from tollgate.policy.scouted.policy import Scouted

# A cause is searched while it is this likely to fail a change, and until one change has this much of it.
WORTH_A_SEARCH, FOUND = 0.03, 0.98
# Only a round's first failures tell where the test begins to fail.
FAILURES_KEPT = 2


class Variant(NamedTuple):
    # The most cuts of the chain that one round tries. 0: no reruns.
    cuts: int = 16
    # How many scouts a batch is dealt into. None: the policy's own overlapping pools.
    pools: int | None = 1
    # Whether a failure that a known culprit explains is rerun without it, in case it hides another.
    confirms: bool = False
    settings: tuple = ()


def _scouting(gather: float, age: float) -> tuple:
    return ("gather", gather), ("layers_if_jobs_go_on", (age,))


VARIANTS = {
    "off": Variant(cuts=0, pools=None),
    "beside-pools": Variant(pools=None),
    "one-scout": Variant(),
    "one-scout-no-reruns": Variant(cuts=0),
    "whole-queue": Variant(settings=_scouting(0.07, 0.0)),
    "confirmed": Variant(confirms=True, settings=_scouting(0.07, 0.0)),
    "often-and-patient": Variant(settings=(*_scouting(0.045, 0.0), ("build_at", 0.3))),
}


@dataclass
class Round:
    """Reruns of one test on prefixes of the chain, the shortest first."""

    prompt: Failure
    builds: list[Build] = field(default_factory=list)


class Rerunning(Scouted):
    """A rerun is a scout on one worker. `asked` stands for the names that its order would carry."""

    def __init__(self, config, state, memory, *, tuning, variant: Variant, asked: dict[int, str]) -> None:
        super().__init__(config, state, memory, tuning)
        self._variant, self._asked = variant, asked
        self._rounds: dict[str, Round] = {}
        self._tried: set[tuple[str, int]] = set()
        self._confirmed: set[Failure] = set()
        # By test: the reruns in which it passed.
        self.cleared: dict[str, list[Observation]] = {}
        read = self.evidence.read
        self.evidence.read = lambda id: None if id in asked else read(id)

    def observe(self, record) -> None:
        super().observe(record)
        self._urgent |= getattr(record, "build", None) in self._asked and hasattr(record, "state")

    def _pass(self, planner: Planner) -> Iterator[int]:
        for test, round in list(self._rounds.items()):
            if not any(build.live for build in round.builds):
                self._read_round(self._rounds.pop(test))
        yield from super()._pass(planner)
        links = {link.change.id: link for link in self.futures[0] if not link.unmergeable}
        for cause in self.blame.causes():
            in_doubt = sum(cause.chances.values()) > WORTH_A_SEARCH and max(cause.chances.values()) < FOUND
            for prompt in cause.failures[:1] if in_doubt else ():
                if is_test(prompt.test) and prompt.test not in self._rounds:
                    self._start_round(planner, prompt, self._prefixes(cause, links))
        if self._variant.confirms:
            self._confirm(planner, [link for link in links.values() if not link.out][-1:])

    def _confirm(self, planner: Planner, tip: list[PlannedChange]) -> None:
        for cause in self.blame.causes():
            news = (each for each in cause.failures if each not in self._confirmed)
            for prompt in (each for each in news if each.trial.build.id not in self._asked):
                if is_test(prompt.test) and prompt.test not in self._rounds:
                    self._confirmed.update(each for each in cause.failures if each.test == prompt.test)
                    self._start_round(planner, prompt, tip)

    def _prefixes(self, cause: Cause, links: dict[int, PlannedChange]) -> list[PlannedChange]:
        """They split the suspects into stretches that are about equally likely."""
        suspects = sorted((links[id] for id in cause.chances if id in links), key=lambda link: link.position)
        if not suspects:
            return []
        shares = np.cumsum([cause.chances[link.change.id] + 1e-9 for link in suspects])
        marks = shares[-1] * np.linspace(0.005, 0.995, self._variant.cuts)
        chosen = [suspects[n] for n in np.unique(np.searchsorted(shares, marks))]
        prefixes = {each for link in chosen for each in (link.ahead, link) if each}
        return sorted(prefixes, key=lambda link: link.position)

    def _start_round(self, planner: Planner, prompt: Failure, prefixes: list[PlannedChange]) -> None:
        tips = [tip for link in prefixes if (tip := link.realize(planner)) and not (tip.broken or tip.void)]
        tips = [tip for tip in tips if (prompt.test, tip.id) not in self._tried]
        if not tips or planner.spent:
            return
        round = self._rounds[prompt.test] = Round(prompt)
        # No longer prefix can show that the last one only flaked, so it runs twice.
        for tip in (*tips, tips[-1]):
            build = planner.start(tip, "scout", 0, f"It reruns {prompt.test}", only=(0,))
            self._asked[build.id] = prompt.test
            self._tried.add((prompt.test, tip.id))
            round.builds.append(build)

    def _read_round(self, round: Round) -> None:
        evidence, prompt, test = self.evidence, round.prompt, round.prompt.test
        passed = [self._trial(build) for build in round.builds if build.state == "passed"]
        self.cleared[test] = [each for each in self.cleared.get(test, ()) if each.build.id in evidence.trials]
        self.cleared[test] += passed
        # A rerun that failed under another name met a compile error, and says nothing of this test.
        failed = [build for build in round.builds if build.failure and build.failure.test == test]
        holds = {build.id: evidence.holds(self._state.candidates[build.candidate]) for build in failed}
        real = [each for each in failed if all(holds[each.id] & ~trial.holds for trial in passed)]
        for build in real[:FAILURES_KEPT]:
            # Blame weighs failures by time and shard, so a rerun's takes those of the one that it repeats.
            evidence._fail(self._trial(build), test, prompt.shard, prompt.seconds)
        for cause in self.blame.causes():
            if any(failure.test == test for failure in cause.failures):
                cause.weighed_at = -math.inf

    def _trial(self, build: Build) -> Observation:
        """It ran no other test, so it reaches nowhere. Its kind keeps it out of the learnt rates."""
        evidence = self.evidence
        holds = evidence.holds(self._state.candidates[build.candidate])
        head = evidence._columns[self._state.queue[0]] if self._state.queue else evidence._offset
        trial = Observation(replace(build, kind="rerun"), build.started_at, holds, head, [0.0] * build.shards)
        trial.ended, evidence.trials[build.id] = True, trial
        return trial


def explain_with_reruns(simulation: Simulation, failures, unexplained, seed, flake_rate, table, *rest):
    """To the search for one test's cause, a rerun in which it passed is a whole build that passed."""
    cleared = simulation.gate.policy.cleared.get(seed.test, ())
    if rows := [table.rows[trial] for trial in cleared if trial in table.rows]:
        reach, is_probe, table = table.reach.copy(), table.is_probe.copy(), copy.copy(table)
        reach[rows], is_probe[rows] = math.inf, True
        table.reach, table.is_probe = reach, is_probe
    return explain(failures, unexplained, seed, flake_rate, table, *rest)


def answer_reruns(simulation: Simulation, asked: dict[int, str]) -> None:
    """The workers' side, which alone sees the truth."""
    origin, fates = simulation.origin, simulation.jobs._fates

    def fates_with_reruns(run) -> list[Fate]:
        if run.build not in asked:
            return fates(run)
        firing = origin.firing(origin.trees[run.tree])
        seconds, failed = simulation.truth.rerun(firing, run.tree, run.attempt, [asked[run.build]])
        test = asked[run.build] if asked[run.build] in failed else next(iter(failed), None)
        return [Fate(not failed, seconds, test)]

    simulation.jobs._fates = fates_with_reruns


def play_variant(job: tuple[Variant, Case]) -> Played:
    variant, case = job[0], job[1]._replace(settings=job[0].settings)
    asked: dict[int, str] = {}
    policy = partial(Rerunning, tuning=case.tuning, variant=variant, asked=asked)
    simulation = simulation_of(case, policy if variant.cuts else None)
    with ExitStack() as patches:
        if variant.cuts:
            answer_reruns(simulation, asked)
            patches.enter_context(patch.object(infer, "explain", partial(explain_with_reruns, simulation)))
        if count := variant.pools:

            def deal(batch: list[int], *_) -> list[list[int]]:
                return [batch[first::count] for first in range(min(count, len(batch)))]

            patches.enter_context(patch.object(scouts, "pools", deal))
        return run_bounded(simulation, case.limit)


@click.command()
@click.argument("workload")
@click.argument("variants", nargs=-1, type=click.Choice(list(VARIANTS)))
@click.option("--seeds", default="1-10", callback=seed_range)
@click.option("--each-seed", is_flag=True, help="Add a row for each seed.")
@click.option("--jobs", default=8)
def main(workload, variants, seeds, each_seed, jobs) -> None:
    """Plays WORKLOAD under these variants, or under all. Reruns need its `rerun_minutes`."""
    variants = variants or list(VARIANTS)
    with ProcessPoolExecutor(jobs) as pool:
        cases = [(VARIANTS[name], Case(workload, seed)) for name in variants for seed in seeds]
        plays = pool.map(play_variant, cases)
        print_table(((f"`{name}`", [next(plays) for _ in seeds]) for name in variants), each_seed=each_seed)


if __name__ == "__main__":
    main()
