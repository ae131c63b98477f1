"""A real job for a workload: a shell script that looks for its defects in the checkout. It never flakes."""

import shlex
import zlib
from collections.abc import Iterator

import click

from tollgate.base.config import Job
from tollgate.lab.workloads.workload import Defect, Workload, marker_path


def shell_job(workload: Workload, speed: float) -> Job:
    command = "\n".join(_lines(workload, workload.header.run_seconds / speed))
    return Job(command=command, shards=workload.header.shards, test_pattern=r"^FAILED (?P<test>.+)")


def _lines(workload: Workload, run_seconds: float) -> Iterator[str]:
    defects = [(name, each) for name, commit in workload.commits.items() for each in commit.defects]
    reached = 0.0
    for name, defect in sorted(defects, key=lambda each: each[1].at):
        if defect.kind == "hang" or defect.chance < 1:
            raise click.UsageError(f"a real job can't play {name}, which hangs or fails only sometimes")
        yield f"sleep {(defect.at - reached) * run_seconds:.3f}; echo ."
        yield f"if {_shows(workload, name, defect)}; then echo FAILED {shlex.quote(defect.test)}; exit 1; fi"
        reached = defect.at
    yield f"sleep {(1 - reached) * run_seconds:.3f}"


def _shows(workload: Workload, name: str, defect: Defect) -> str:
    def marker(id: str) -> str:
        return shlex.quote(marker_path(workload.commits[id]))

    # A day that was cut short may lack the other change.
    known = workload.commits.keys()
    tests = [f"[ -e {marker(id)} ]" if id in known else "false" for id in (name, *defect.with_)]
    tests += [f"[ ! -e {marker(id)} ]" for id in defect.unless if id in known]
    if defect.kind == "test":
        tests.append(f"[ $TOLLGATE_SHARD = {zlib.crc32(defect.test.encode()) % workload.header.shards} ]")
    return " && ".join(tests)
