"""A team's own CI. It runs the job on each branch that the gate pushes, and reports by `POST /v1/checks`."""

import contextlib
import os
import secrets
import signal
import subprocess
import tempfile
from pathlib import Path

from verification.origin import git
from verification.recorder import Recorder

# This CI has no machines to drain, no time limit, and fills in no LFS content or submodule.
LEFT_OUT = ["drain", "hanging", "slow", "lfs", "missing_lfs", "submodule", "missing_submodule"]
POLL_SECONDS = 0.2


def check_names(shards: int) -> list[str]:
    return [f"shard-{shard}" for shard in range(shards)]


class Ci:
    def __init__(self, recorder: Recorder, job: str) -> None:
        self._recorder, self._job, self._options = recorder, job, recorder.options
        self._branches: dict[str, str] = {}

    def serve(self) -> None:
        begun: set[str] = set()
        while not self._recorder.stop.wait(POLL_SECONDS):
            listing = "for-each-ref", "--format=%(objectname) %(refname)", "refs/heads/tollgate-ci"
            self._branches = dict(map(str.split, git(self._options.origin, *listing).splitlines()))
            for commit in self._branches.keys() - begun:
                begun.add(commit)
                for shard in range(self._options.shards):
                    self._recorder.spawn(self._run, commit, self._branches[commit], shard)
        self._branches = {}

    def _run(self, commit: str, branch: str, shard: int) -> None:
        body = {"commit": commit, "name": check_names(shard + 1)[shard], "run": secrets.token_hex(8)}
        self._report(body | {"state": "running"})
        with tempfile.TemporaryDirectory(dir=self._options.out) as checkout:
            job = self._start(checkout, commit, branch, shard)
            # The gate deletes the branch of a build that it no longer wants.
            while job.poll() is None and commit in self._branches:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    job.wait(POLL_SECONDS)
            if is_cancelled := job.poll() is None:
                os.killpg(job.pid, signal.SIGKILL)
            lines = job.communicate()[0].splitlines()
        tests = [
            line.split()[1] for line in lines if line.startswith("FAILED ") and self._options.named_tests
        ]
        if not is_cancelled:
            self._report(body | {"state": "failed" if job.returncode else "passed", "tests": tests})

    def _report(self, body: dict) -> None:
        self._recorder.gate.settle("POST", "/v1/checks", body, right="ci", expect=(200, 404))

    def _start(self, checkout: str, commit: str, branch: str, shard: int) -> subprocess.Popen:
        """The job gets the variables that a worker would give it."""
        origin, main = self._options.origin, self._options.branch
        git(origin, "init", checkout)
        Path(checkout, ".git/objects/info/alternates").write_text(f"{origin}/objects\n")
        git(checkout, "checkout", "--detach", commit)
        variables = {
            "BUILD": branch.split("/")[-1].partition("-")[0],
            "KIND": branch.split("/")[3],
            "SHARD": shard,
            "SHARDS": self._options.shards,
            "TREE": git(origin, "rev-parse", f"{commit}^{{tree}}"),
            "TRUE_BASE": git(origin, "merge-base", main, commit),
            "WORKER_DIR": f"{checkout}/worker",
        }
        return subprocess.Popen(
            ["sh", "-c", self._job],
            cwd=checkout,
            env=os.environ | {f"TOLLGATE_{name}": str(value) for name, value in variables.items()},
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
