"""Measures what a simulated day costs, and prints a digest of its records, which a speed-up must not change.

python -m benchmarks.sim_speed field
python -m benchmarks.sim_speed target --policy foresight
"""

import hashlib
import json
import resource
import time
from collections import Counter

import click

from benchmarks.foresight import Foresight
from benchmarks.plays import Case, run_bounded, simulation_of
from tollgate.cli.options import declared_option
from tollgate.core.gate import Gate, Ready
from tollgate.core.records import Record, encode_record


class Meter:
    def __init__(self) -> None:
        self.digest, self.records = hashlib.sha1(), Counter[type]()
        self.steps: list[float] = []
        self.most_queued = self.most_candidates = 0
        step = Gate.step

        def timed(gate: Gate, now: float) -> Ready:
            began = time.thread_time()
            ready = step(gate, now)
            self.steps.append(time.thread_time() - began)
            self.most_queued = max(self.most_queued, len(gate.state.queue))
            self.most_candidates = max(self.most_candidates, len(gate.state.candidates))
            return ready

        Gate.step = timed

    def note(self, record: Record) -> None:
        self.digest.update(encode_record(record))
        self.records[type(record)] += 1


@click.command()
@click.argument("workload")
@click.option("--seed", default=1)
@click.option("--policy", default="scouted", help="Or `foresight`, which is told the truth.")
@declared_option
@click.option("--limit", default=600.0, help="Processor seconds after which the day is given up.")
def main(workload, seed, policy, declared, limit) -> None:
    is_told = policy == "foresight"
    case = Case(workload, seed, "wide" if is_told else policy, declared=declared)
    simulation = simulation_of(case, (lambda *_: Foresight(simulation)) if is_told else None)
    meter = Meter()
    simulation.on_record = meter.note
    report, seconds, hours = run_bounded(simulation, limit)
    records = {kind.__name__: count for kind, count in meter.records.items()}
    figures = {
        "processor_seconds": round(seconds, 1),
        "in_steps": round(sum(meter.steps), 1),
        "longest_step": round(max(meter.steps), 3),
        "megabytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024,
        "hours": round(hours, 2),
        "unfinished": report.unfinished,
        "violations": simulation.violations,
        "wait_p99": report.wait_p99,
        "steps": len(meter.steps),
        "builds": records.get("Planned"),
        "candidates": records.get("Extended"),
        "most_queued": meter.most_queued,
        "most_candidates": meter.most_candidates,
        "records": meter.records.total(),
        "digest": meter.digest.hexdigest()[:12],
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
