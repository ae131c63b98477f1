"""Runs the jobs of docs/operate/recipes.md, as they are printed there, on small projects."""

import re
import shutil
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

import pytest

from tests.cluster.harness import Gate, Project
from tests.worker.jobs import run_to_the_end, shell_runner

PAGE = Path(__file__).parent.parent / "docs/operate/recipes.md"
# Test N of each project fails if this file holds the digit N. It is valid Starlark, for Bazel.
SWITCH = "switch/off.bzl"
NUMBERS = range(4)


def block(tool: str, language: str = "toml") -> str:
    return re.search(rf"(?s)\n## {tool}\n.*?```{language}\n(.*?)```", PAGE.read_text())[1]


def job_of(tool: str) -> dict:
    (job,) = tomllib.loads(block(tool))["jobs"]
    return job


def in_shard(tool: str, shard: int = 0, shards: int = 1) -> str:
    return f"set -e; export TOLLGATE_SHARD={shard} TOLLGATE_SHARDS={shards}\n{job_of(tool)['command']}"


def breaking(*numbers: int) -> dict[str, str]:
    return {SWITCH: f'OFF = "{"".join(map(str, numbers))}"\n'}


@dataclass(frozen=True)
class Sample:
    """A project with four tests. In `each_test`, and in `test_name`, % stands for the test's number."""

    tool: str
    program: str
    test_name: str
    each_test: tuple[str, str]
    other_files: dict[str, str] = field(default_factory=dict)

    def name(self, number: int) -> str:
        return self.test_name.replace("%", str(number))

    def path(self, number: int) -> str:
        return self.each_test[0].replace("%", str(number))

    def files(self) -> dict[str, str]:
        shutil.which(self.program) or pytest.skip(f"{self.program} is not on PATH")
        tests = {self.path(number): self.each_test[1].replace("%", str(number)) for number in NUMBERS}
        return tests | self.other_files | breaking()


async def check_on_a_worker(folder: Path, sample: Sample) -> None:
    """Each test runs in exactly one shard, and the worker learns how the quarantined ones have fared."""
    job = {key: value for key, value in job_of(sample.tool).items() if key not in ("command", "shards")}
    names = [sample.name(number) for number in NUMBERS]

    async def run(shard: int, broken: list[int], quarantined: list[str]):
        runner = shell_runner(folder, in_shard(sample.tool, shard, 2), quarantined=quarantined, **job)
        named = set()
        runner.report_failure = named.add
        (runner.workspace.checkout / ".git").mkdir(exist_ok=True)
        for name, text in (sample.files() | breaking(*broken)).items():
            (path := runner.workspace.checkout / name).parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
        return *await run_to_the_end(runner), named

    failed = []
    for shard in range(2):
        verdict, output, named = await run(shard, [*NUMBERS], ["$(false) .*", "("])
        assert not verdict.passed and verdict.test in named, output
        failed += named
    assert sorted(failed) == names, failed

    passed, excused = [], []
    for shard in range(2):
        verdict, output, named = await run(shard, [0, 1], names[:3])
        assert verdict.passed and not named, output
        passed += verdict.quarantined_passes
        excused += verdict.quarantined_failures
    assert (passed, sorted(excused)) == ([2], [0, 1])


def check_on_a_gate(folder: Path, sample: Sample) -> None:
    """A good change lands. A broken one fails by its test's name, and lands once that is quarantined."""
    gate = Gate(folder, project := Project(folder, sample.files()))
    (settings := folder / "settings.toml").write_text(block(sample.tool))
    try:
        gate.cli("up", "--repo", project.origin, "--config", settings, "--workers", 2)
        gate.cli("approve", project.branch("good"), "--wait")
        failure = gate.json("approve", project.branch("broken", breaking(1)), "--wait", status=1)
        assert (failure["state"], failure["reason"]) == ("failed", "tests")
        assert sample.name(1) in gate.cli("show", failure["id"]).stdout

        gate.cli("quarantine", "add", sample.name(1), "--file", sample.path(1), "--reason", "It is flaky.")
        gate.cli("approve", project.branch("excused", breaking(1) | {"more": ""}), "--wait")
        assert project.files() >= {"good", "more"}
        gate.check_promises()
    finally:
        gate.down()
