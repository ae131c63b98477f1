"""Plays real edits through a real project's test suite, shuffled and on three processes.

    python benchmarks/real_suite.py                      # 400 changes, 120 workers: some 15 cores and 25 GB
    python benchmarks/real_suite.py --policy wide
    python benchmarks/real_suite.py --tollgate OLD/.venv/bin/tollgate
    python benchmarks/real_suite.py --changes 30 --rate 0.3 --workers 16

Among the changes are breaks, import errors, pairs, needs, a hang and a flaky test. A run of the suite takes
some 25 s. Waits are in run times: the median length of this play's passes.
If the gate stalls and the play is given up, a change that is still queued counts with its wait so far.
It prints one line of JSON.
"""

import asyncio
import contextlib
import json
import os
import statistics
import subprocess
from collections import Counter
from pathlib import Path

import click
from real_edits import MOST_CHANGES, PYTEST, Day, Edited, install, read_project

from tollgate.api.client import Client
from tollgate.audit import evidence
from tollgate.audit.findings import Findings
from tollgate.audit.record_checks import replay
from tollgate.cli.bench import run_to_end
from tollgate.cli.output import print_json, say
from tollgate.lab.bench.clock import Clock
from tollgate.lab.bench.driver import Driver
from tollgate.lab.bench.figures import worker_seconds
from tollgate.lab.bench.run import work_folder
from tollgate.lab.workloads.report import percentile
from tollgate.lab.workloads.truth import Truth
from tollgate.lab.workloads.workload import Header

HERE = Path(__file__).resolve().parent
# For a Tollgate that has no presets. It stops the job at the first failed test.
FAILURE_PATTERN = r"^\[gw\d+\] \[ *\d+%\] (?:FAILED|ERROR) (?P<test>\S+)"
NOMINAL_RUN_MINUTES = 0.5
PERCENTILES = {"p50": 0.5, "p95": 0.95, "p99": 0.99, "max": 1}


def job_settings(tollgate: str, python: Path, timeout: float) -> str:
    """What an operator of that release would write. Without a timeout, the hang holds the queue an hour."""
    settings = f"[[jobs]]\ncommand = {json.dumps(f'{python} {PYTEST}')}\ntimeout_seconds = {timeout}\n"
    if "--test-output" in subprocess.check_output([tollgate, "up", "--help"], text=True):
        return f'{settings}test_output = "pytest"\n'
    return f"{settings}failure_pattern = '{FAILURE_PATTERN}'\n"


async def play(repository: Edited, gate: dict, most_seconds: float) -> Driver:
    def connect(urls, patience):
        return Client(urls, gate["token"], None, patience)

    driver = Driver(repository, gate["origin"], gate["api"], connect, lambda text: say(text, err=True))
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(most_seconds):
                await driver.play(Clock(1))
    finally:
        await driver.close()
    return driver


def figures(day: Day, driver: Driver) -> dict:
    history, truth = replay(driver.events, Findings()), Truth(day.workload)
    results = [event["result"] for build in history.builds.values() for event in build.results]
    run = statistics.median(result["seconds"] for result in results if result["outcome"] == "passed")
    changes = {name: history.changes[id] for name, id in driver.ids.items()}
    approved_at = {event["approval"]["id"]: event["at"] for event in driver.events if "approval" in event}
    last = driver.events[-1]
    spans = {name: (approved_at[each.id], (each.ending or last)["at"]) for name, each in changes.items()}
    ended = sorted((each.ending["index"], name) for name, each in changes.items() if each.ending)
    waits = sorted((end - start) / run for start, end in spans.values())
    main, wrongly_failed, wrongly_merged = set(), [], []
    for _, name in ended:
        own = [each.defect for each in truth.firing(main | {name}) if each.involves(name)]
        if changes[name].state == "merged":
            main.add(name)
            wrongly_merged += [name] * any(defect.chance == 1 for defect in own)
        elif not own:
            wrongly_failed.append(name)
    queued = [sum(start <= at < end for start, end in spans.values()) for at, _ in spans.values()]
    return {
        "policy": driver.policy,
        "changes": len(day.splices),
        "planted": Counter(day.kinds.values()),
        **Counter(changes[name].state for _, name in ended),
        "unfinished": len(day.splices) - len(ended),
        "run_seconds": round(run, 1),
        "median_queued": statistics.median(queued),
        **{f"wait_{key}": round(percentile(waits, share), 2) for key, share in PERCENTILES.items()},
        "runs_per_change": round(sum(map(worker_seconds, history.builds.values())) / run / len(changes), 2),
        "wrongly_failed": wrongly_failed,
        "wrongly_merged": wrongly_merged,
        "workers_leaked": driver.busy_workers,
    }


@click.command(help=__doc__)
@click.option("--tollgate", default="tollgate", help="The program of the installation to measure.")
@click.option("--policy", help="Default: that installation's.")
@click.option("--changes", type=click.IntRange(20, MOST_CHANGES), default=400)
@click.option("--rate", type=click.FloatRange(0.01), default=2.0, help="Approvals a second.")
@click.option("--workers", type=click.IntRange(1), default=120)
@click.option("--seed", default=1)
@click.option("--timeout", default=75.0, help="The job's, in seconds.")
@click.option("--give-up", default=1800.0, help="End the play after so many seconds.")
@click.option("--cache", type=Path, default=HERE.parent / ".tools/real-suite", help="Keeps the downloads.")
@click.option("--out", type=Path, help="Keep the gate, its logs and its record here.")
def main(tollgate, policy, changes, rate, workers, seed, timeout, give_up, cache, out) -> None:
    python, files = install(cache.resolve()), read_project(cache)
    header = Header(workload="real-suite", seed=seed, shards=1, run_minutes=NOMINAL_RUN_MINUTES)
    day = Day(files, changes, rate, header)
    with work_folder(out) as folder:
        repository, where = Edited(folder / "origin.git", files, day), ["--dir", folder / "gate"]
        (folder / "job.toml").write_text(job_settings(tollgate, python, timeout))
        options = ["--repo", folder / "origin.git", "--config", folder / "job.toml", f"--workers={workers}"]
        options += [f"--policy={policy}"] * bool(policy)
        # A sealed job would not see its Python in a clone under /tmp.
        shown = os.environ | {"TOLLGATE_SHOW": str(cache.resolve())}
        subprocess.run([tollgate, "up", *where, *options], check=True, stdout=subprocess.DEVNULL, env=shown)
        try:
            gate = json.loads((folder / "gate/cluster.json").read_text())
            driver = run_to_end(play(repository, gate, give_up))
            audit = subprocess.run([tollgate, "audit", *where], stdout=subprocess.DEVNULL, check=False)
        finally:
            subprocess.run([tollgate, "down", *where], check=True, stdout=subprocess.DEVNULL)
        evidence.write_lines(folder / evidence.EVENTS, driver.events)
    print_json(figures(day, driver) | {"audit_passed": not audit.returncode})


if __name__ == "__main__":
    main()
