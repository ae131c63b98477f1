"""Plays small random days, and names those that never end, crawl or break a promise.

python -m benchmarks.sweep --seeds 1 2000 --jobs 8

A seed draws the pool, every trait of the job and of the defects, stacks, conflicts, withdrawals, faults,
and on half of the days one spell of trouble. No day leaves main red for good.
"""

import json
import random
import sys
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import click

from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.workload import parse_workload

Line = dict[str, Any]
# What a broken change may spend at the head: runs, builds of the whole pool, and minutes if it hangs.
HEAD_RUNS, HEAD_BUILDS, HANG_MINUTES = 10, 30, 6 * 120


class Day:
    def __init__(self, seed: int) -> None:
        self._draw, pick = random.Random(seed), self._pick
        self._builds, shards = pick(1, 2, 3, 5, 8, 16, 30, 39, 40, 60, 99, 100, 200, 750), pick(1, 1, 2, 4, 8)
        self._run = 60 * pick(5, 15, 35, 35, 60)
        header = {"workload": "sweep", "seed": seed, "workers": self._builds * shards, "shards": shards}
        # Some days begin with a few landings, so that the gate knows how long a run takes.
        events = [{"at": 0, "approve": f"w{n}", "edits": [[1000 + n, 0, 0]]} for n in range(pick(0, 3, 3))]
        self._first_at = self._last_at = len(events) * 2 * self._run
        events += self._approvals()
        events += (self._fault() for _ in range(pick(0, 0, 0, 1, 2)))
        self._events = sorted(events + self._trouble(), key=lambda each: each["at"])
        self.workload = parse_workload(map(json.dumps, [header | self._job(), *self._events]))
        self.config = sim_config(self.workload, squash=self._may(0.3), runs_all_tests=self._may(0.5))

    def _pick(self, *choices: Any) -> Any:
        return self._draw.choice(choices)

    def _may(self, chance: float) -> bool:
        return self._draw.random() < chance

    def _some_time(self) -> float:
        return self._draw.uniform(self._first_at, self._last_at + 3 * self._run)

    def _job(self) -> Line:
        pick = self._pick
        return {
            "run_minutes": self._run / 60,
            "run_spread": pick(0, 0.15, 0.15, 0.5),
            "stragglers": pick(0, 0, 0.02, 0.1),
            "flake_rate": pick(0, 0.02, 0.02, 0.05, 0.15),
            "flaky_tests": pick(1, 5, 50, 200),
            "flake_at": pick(None, None, None, 0.05, 1),
            "test_names": self._may(0.85),
            "keep_going": self._may(0.5),
            "order": pick("fixed", "shuffled"),
            "sharding": pick("fixed", "moving"),
            "jitter": pick(0, 0, 0.2, 0.8),
            "startup": pick(0, 0.06, 0.3),
            "processes": pick(1, 1, 4),
            "suite_tests": pick(20, 400, 5000),
            "rerun_minutes": pick(None, self._run / 600),
        }

    def _approvals(self) -> list[Line]:
        draw, count, gap = self._draw, self._pick(2, 5, 12, 25, 50), self._run / self._pick(2, 10, 200)
        broken, events = draw.sample(range(count), min(count, self._pick(1, 1, 1, 2, 3))), []
        for n in range(count):
            at = self._last_at = self._last_at + draw.expovariate(1 / gap)
            defects = [self._defect(n, k) for k in range(self._pick(1, 1, 1, 2, 3) * (n in broken))]
            events.append(event := {"at": at, "approve": f"c{n}", "edits": [[n, 0, 0]], "defects": defects})
            if n and self._may(0.02):
                event["edits"].append([draw.randrange(n), 0, 0])
            if n and self._may(0.08):
                event["after"] = f"c{draw.randrange(max(0, n - 5), n)}"
            if self._may(0.02):
                events.append({"at": at + draw.uniform(1, 2 * self._run), "withdraw": f"c{n}"})
        return events

    def _defect(self, change: int, number: int) -> Line:
        defect = {
            "test": f"c{change}/t{number}",
            "at": self._draw.uniform(0.02, 1),
            "kind": self._pick(*["test"] * 6, "build", "hang"),
            "tests": self._pick(1, 1, 2, 3, 5, 7, 10, 30, 200),
            "length": self._pick(1, 1, 1, 0.5, 0.1),
        }
        if defect["kind"] == "test" and self._may(0.08):
            defect["chance"] = self._pick(0.1, 0.3)
        for condition, chance in (("with", 0.2), ("unless", 0.04)):
            if change and self._may(chance):
                defect[condition] = [f"c{self._draw.randrange(change)}"]
        return defect

    def _fault(self) -> Line:
        of_gate = [("kill", "leader"), ("pause", "leader"), ("kill", "git")]
        of_pool = [("kill", "machine"), ("cut", "machine"), ("slow", "machine"), ("kill", "worker")]
        kind, target = self._pick(*of_gate, *of_pool)
        fault = {"at": self._some_time(), "fault": kind, "target": target, "for": self._pick(30, 600, 1800)}
        return fault | ({"share": self._pick(0.05, 0.3)} if (kind, target) in of_pool else {})

    def _trouble(self) -> list[Line]:
        pick, at, seconds = self._pick, self._some_time(), self._run * self._pick(0.3, 1, 3)
        push = {"at": at, "push": "p", "edits": [[1600, 0, 0]]}
        red = {
            "test": "red",
            "at": 0.5,
            "tests": pick(1, 5, 30),
            "kind": pick("test", "test", "build", "hang"),
        }
        troubles = (
            [push],
            [push | {"defects": [red]}, push | {"at": at + seconds, "push": "revert", "reverts": "p"}],
            [{"at": at, "fault": "sour", "target": "machine", "for": seconds, "share": pick(0.03, 0.3, 1)}],
            [{"at": at, "flake_rate": pick(0.4, 1)}, {"at": at + seconds, "flake_rate": 0.02}],
        )
        return pick(*troubles) if self._may(0.5) else []

    @property
    def allowed_minutes(self) -> float:
        """For the longest wait: the sum of what each change, fault and push may cost."""
        run, events = self._run / 60, self._events
        runs = 6 + 3 * sum("approve" in each for each in events) / self._builds
        runs += sum(2 + each["for"] / self._run for each in events if "fault" in each)
        runs += sum(4 for each in events if "push" in each or "flake_rate" in each)
        broken = list(filter(None, (each.get("defects") for each in events)))
        hanging = sum(any(defect["kind"] == "hang" for defect in each) for each in broken)
        return (runs + len(broken) * (HEAD_RUNS + HEAD_BUILDS / self._builds)) * run + hanging * HANG_MINUTES


def complaint(seed: int) -> str | None:
    day = Day(seed)
    simulation = Simulation(day.workload, day.config)
    report = simulation.run()
    if not report.clean:
        return f"{report.unfinished} unfinished, {report.workers_leaked} leaked, {simulation.violations}"
    if report.wrongly_failed:
        return "a good change was failed"
    if report.wait_max > day.allowed_minutes:
        return f"a change waited for {report.wait_max:.0f} minutes, of {day.allowed_minutes:.0f} allowed"
    return None


@click.command()
@click.option("--seeds", default=(1, 200), nargs=2, help="The first and the last.")
@click.option("--jobs", default=4)
def main(seeds, jobs) -> None:
    seeds, bad = range(seeds[0], seeds[1] + 1), 0
    with ProcessPoolExecutor(jobs) as pool:
        for seed, text in zip(seeds, pool.map(complaint, seeds), strict=True):
            if text:
                bad += 1
                print(f"seed {seed}: {text}", flush=True)
    print(f"{bad} of {len(seeds)} days were bad")
    sys.exit(bool(bad))


if __name__ == "__main__":
    main()
