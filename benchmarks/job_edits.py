"""What edits of the jobs file cost a day's queue, in the simulator. Waits are in minutes."""

import json
import random
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click
from msgspec.structs import replace

from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.sim.origin import Patch
from tollgate.lab.sim.workers import Job
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.workload import Workload

FILE = ".tollgate.toml"
KINDS = {
    "server": "The jobs are in the server's file.",
    "none": "They are in a jobs file, which nobody edits.",
    "comment": "Each edit adds a comment.",
    "edit": "Each edit changes the command.",
    "fails-new": "Each edit fails its own command, halfway through.",
    "fails-old": "Each edit fails main's command, halfway through.",
    "push": "Each edit is pushed to main, which voids every build, as a restart does.",
}


class Day(Simulation):
    def __init__(self, workload: Workload, kind: str, edits: int, seed: int) -> None:
        config = sim_config(workload)
        if kind != "server":
            config = replace(config, repo=replace(config.repo, jobs_file=FILE), jobs=())
        self._header, self._kind = workload.header, kind
        super().__init__(workload, config)
        approvals = workload.approvals
        places = sorted(random.Random(seed).sample(range(len(approvals)), edits))
        self._edits = [approvals[place].id for place in places]
        for number, place in enumerate(places if kind not in ("server", "none") else ()):
            text = self._text(0) + f"# {number}\n" if kind == "comment" else self._text(number + 1)
            if kind == "push":
                self._at(approvals[place].at, partial(self._push, f"edit-{number}", text))
            else:
                self.origin.edit_jobs(self.origin.patches[approvals[place].id], text, FILE)
        workers = self.world.workers
        workers.on_job = partial(self._begin_job, workers.on_job)

    def _text(self, version: int) -> str:
        header = self._header
        text = f'[[jobs]]\ncommand = "v{version}"\nshards = {header.shards}\n'
        text += f"timeout_seconds = {header.timeout_seconds}\n" if header.timeout_seconds else ""
        return text + "runs_named_tests = true\n" * bool(header.rerun_minutes)

    def _begin_term(self) -> None:
        self.origin.first_jobs_file = self._text(0)
        super()._begin_term()

    def _push(self, name: str, text: str) -> None:
        self.origin.add(patch := Patch(name))
        self.origin.edit_jobs(patch, text, FILE)
        self.origin.push_from_outside(name)
        self.world.leader.wants_main = True

    def _begin_job(self, as_usual, job: Job) -> None:  # type: ignore[no-untyped-def]
        holds_edit = any(each in self.origin.trees[job.run.tree] for each in self._edits)
        is_old = job.order.job.command == "v0"
        if self._kind == ("fails-old" if is_old else "fails-new") and holds_edit and not job.shard:
            self._at(self.now + (seconds := self._header.run_seconds / 2), partial(self._fail, job, seconds))
        else:
            as_usual(job)

    def _fail(self, job: Job, seconds: float) -> None:
        if job.running:
            self.world.workers.end(job, "failed", seconds, "edited/test" if self._header.test_names else None)


def play(workload: str, seed: int, kind: str, edits: int) -> dict[str, object]:
    began, day = time.process_time(), Day(load_workload(workload, seed), kind, edits, seed)
    report = day.run()
    return {
        "seed": seed,
        "kind": kind,
        "p50": report.wait_p50,
        "p99": report.wait_p99,
        "runs_per_change": report.runs_per_change,
        "violations": day.violations,
        "cpu_seconds": round(time.process_time() - began),
    }


@click.command(help=__doc__, epilog="\n\n".join(f"{kind}: {about}" for kind, about in KINDS.items()))
@click.argument("workload", default="field")
@click.option("--seed", "seeds", type=int, multiple=True, default=[1])
@click.option("--kind", "kinds", type=click.Choice(list(KINDS)), multiple=True, default=list(KINDS))
@click.option("--edits", default=5, help="How many of the day's changes are edits.")
@click.option("--processes", default=4)
def main(workload: str, seeds: list[int], kinds: list[str], edits: int, processes: int) -> None:
    with ProcessPoolExecutor(processes) as pool:
        for run in [pool.submit(play, workload, seed, kind, edits) for seed in seeds for kind in kinds]:
            click.echo(json.dumps(run.result()))


if __name__ == "__main__":
    main()
