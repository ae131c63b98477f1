"""A real gate, driven as a user would: through the command, plain HTTP and git."""

import asyncio
import http.client
import json
import os
import shlex
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tollgate.local.cluster import LocalCluster
from tollgate.worker.reaper.host_lock import HOST_LOCK_VARIABLE

ROOT = Path(__file__).parent.parent.parent
DEADLINE_SECONDS = 120
# Keeps the settings of whoever runs the tests away from git and from the command.
ENVIRONMENT = {
    **{name: value for name, value in os.environ.items() if name not in ("TOLLGATE_URL", "TOLLGATE_TOKEN")},
    "GIT_CONFIG_GLOBAL": os.devnull,
    "GIT_AUTHOR_NAME": "Author",
    "GIT_AUTHOR_EMAIL": "author@example.com",
    "GIT_COMMITTER_NAME": "Author",
    "GIT_COMMITTER_EMAIL": "author@example.com",
}
TOLLGATE = [sys.executable, "-m", "tollgate"]


def until(condition: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + DEADLINE_SECONDS
    while not (result := condition()):
        # An expected failure accepts an AssertionError, and must not accept a set-up that is stuck.
        if time.monotonic() > deadline:
            raise TimeoutError("the condition never held")
        time.sleep(0.05)
    return result


def run(
    command: list, cwd: Path | None = None, status: int | None = 0, **env: str
) -> subprocess.CompletedProcess:
    # These are the test's own, and are set after the import.
    own = {name: os.environ[name] for name in ("TOLLGATE_SHOW", HOST_LOCK_VARIABLE) if name in os.environ}
    env = {"TMPDIR": tempfile.gettempdir()} | own | env
    done = subprocess.run(
        list(map(str, command)), cwd=cwd, env=ENVIRONMENT | env, capture_output=True, text=True, timeout=280
    )
    assert status in (None, done.returncode), f"{command}:\n{done.stdout}\n{done.stderr}"
    return done


def tollgate(*arguments: object, **options: Any) -> subprocess.CompletedProcess:
    return run([*TOLLGATE, *arguments], **options)


def refusal(*arguments: object, **options: Any) -> str:
    """The one line with which the command refuses."""
    done = tollgate(*arguments, status=1, **options)
    line = done.stderr.splitlines()[-1]
    assert line.startswith("Error: ") and "Traceback" not in done.stderr, done.stderr
    return line


class Project:
    """A bare origin, and a developer's clone of it."""

    def __init__(self, folder: Path, files: dict[str, str] | None = None) -> None:
        self.origin, self.clone = folder / "origin.git", folder / "clone"
        run(["git", "init", "--quiet", "--bare", "--initial-branch=main", self.origin])
        run(["git", "clone", "--quiet", self.origin, self.clone])
        self.root = self._commit(files or {"README": "start\n"}, "Start")
        self.git("push", "origin", "HEAD:refs/heads/main")

    def git(self, *arguments: str) -> str:
        return run(["git", *arguments], self.clone).stdout.strip()

    def origin_git(self, *arguments: str) -> str:
        return run(["git", *arguments], self.origin).stdout.strip()

    def branch(
        self,
        name: str,
        files: dict[str, str] | None = None,
        on: str | None = None,
        title: str = "",
        push: bool = True,
    ) -> str:
        """One commit on the first, or on `on`. By default it adds the file `name`."""
        self.git("checkout", "--quiet", "-B", name, on or self.root)
        commit = self._commit(files or {name: f"{name}\n"}, title or f"Add {name}")
        if push:
            self.git("push", "--force", "origin", name)
        return commit

    def many_commits(self, count: int) -> list[str]:
        stream = "".join(
            f"commit refs/heads/many/{number}\ncommitter Author <author@example.com> 0 +0000\ndata 0\n"
            f"from {self.root}\nM 100644 inline file-{number}\ndata 0\n\n"
            for number in range(count)
        )
        command = ["git", "fast-import", "--quiet"]
        subprocess.run(command, cwd=self.origin, env=ENVIRONMENT, input=stream, text=True, check=True)
        return self.origin_git("for-each-ref", "--format=%(objectname)", "refs/heads/many").split()

    @property
    def main(self) -> str:
        return self.origin_git("rev-parse", "main")

    def files(self) -> set[str]:
        return set(self.origin_git("ls-tree", "--name-only", "-r", "main").split("\n")) - {"README"}

    def refuse_pushes_to_main(self, message: str) -> Path:
        """Returns the hook. Deleting it ends the refusals."""
        hook = self.origin / "hooks" / "pre-receive"
        hook.parent.mkdir(exist_ok=True)
        hook.write_text(f"#!/bin/sh\nif grep -q ' refs/heads/main$'; then echo {message} >&2; exit 1; fi\n")
        hook.chmod(0o755)
        return hook

    def _commit(self, files: dict[str, str], title: str) -> str:
        for name, text in files.items():
            (self.clone / name).parent.mkdir(parents=True, exist_ok=True)
            (self.clone / name).write_text(text)
        self.git("add", "--all")
        self.git("commit", "--quiet", "--message", title)
        return self.git("rev-parse", "HEAD")


class Api:
    def __init__(self, urls: list[str], token: str, tls_ca: str | None = None) -> None:
        self.urls, self.token = urls, token
        context = ssl.create_default_context(cafile=tls_ca) if tls_ca else None
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

    def send(
        self, method: str, path: str, body: Any = None, token: str | None = None, seen: float | None = None
    ) -> tuple[int, Any]:
        """The first answer from any coordinator. The status is 0 if there is none."""
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token if token is None else token}"}
        if seen is not None:
            headers["Tollgate-Seen"] = str(seen)
        for url in self.urls:
            try:
                response = self._opener.open(
                    urllib.request.Request(url + path, data, headers, method=method), timeout=90
                )
            except urllib.error.HTTPError as error:
                response = error
            except (OSError, http.client.HTTPException):
                continue
            with response:
                text = response.read().decode()
                return response.status, json.loads(text) if "json" in response.headers[
                    "Content-Type"
                ] else text
        return 0, None

    def ask(self, method: str, path: str, body: Any = None, token: str | None = None) -> tuple[int, Any]:
        """The first definite answer. It dates the request only if the gate asks for that."""
        seen = None

        def attempt() -> tuple[int, Any] | None:
            nonlocal seen
            status, answer = self.send(method, path, body, token, seen)
            if status == 428:
                seen = answer["index"]
            return None if status in (0, 428, 503) else (status, answer)

        return until(attempt)

    def get(self, path: str) -> Any:
        status, body = self.ask("GET", path)
        assert status == 200, body
        return body

    def status(self) -> dict:
        return self.get("/v1/status")

    def approve(self, commit: str, **fields: Any) -> int:
        status, change = self.ask("POST", "/v1/changes", {"commit": commit, "key": uuid.uuid4().hex} | fields)
        assert status in (200, 201), change
        return change["id"]

    def change(self, number: int) -> dict:
        return self.get(f"/v1/changes/{number}")

    def verdict(self, number: int) -> dict:
        return until(lambda: (change := self.change(number))["state"] != "queued" and change)

    def endings(self, *numbers: int) -> list[str]:
        return [self.verdict(number)["state"] for number in numbers]


class Gate:
    """Its job fails in a tree with a file named `broken`, and does not end while the test holds it."""

    def __init__(self, folder: Path, project: Project) -> None:
        self.folder, self.project = folder / "gate", project
        self._hold, self._runs = folder / "hold", folder / "runs"
        self._runs.touch()
        self.job = (
            f"echo $TOLLGATE_BUILD >>{shlex.quote(str(self._runs))}; echo testing; "
            f"while [ -e {shlex.quote(str(self._hold))} ]; do sleep 0.1; done; "
            "if [ -e broken ]; then cat broken; exit 1; fi; echo passed"
        )

    def up(self, *options: object, settings: str = "") -> Api:
        """`settings` is TOML, without the repository's URL and the job's command."""
        if settings:
            (self.folder.parent / "settings.toml").write_text(settings)
            options += ("--config", self.folder.parent / "settings.toml")
        self.cli("up", "--repo", self.project.origin, "--job", self.job, *options)
        return self.api

    def cli(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess:
        return tollgate(*arguments, "--dir", self.folder, cwd=self.project.clone, **options)

    def json(self, *arguments: object, **options: Any) -> Any:
        return json.loads(self.cli(*arguments, "--json", **options).stdout)

    def refusal(self, *arguments: object) -> str:
        return refusal(*arguments, "--dir", self.folder, cwd=self.project.clone)

    @property
    def cluster(self) -> LocalCluster:
        return LocalCluster.open(self.folder)

    @property
    def api(self) -> Api:
        manifest = self.cluster.manifest
        return Api(manifest.api, manifest.token, manifest.tls_ca)

    def kill(self, *names: str) -> None:
        cluster = self.cluster
        asyncio.run(cluster.kill(map(cluster.node, names)))

    def pids(self) -> dict[str, int]:
        return {
            node["name"]: node["pid"]
            for node in json.loads((self.folder / "cluster.json").read_text())["nodes"]
        }

    def hold(self) -> None:
        self._hold.touch()

    def release(self) -> None:
        self._hold.unlink(missing_ok=True)

    def runs(self) -> list[int]:
        """The build of each job that has begun, by the jobs' own account."""
        return [int(line) for line in self._runs.read_text().split()]

    def change_runs(self) -> list[int]:
        """The same, in order of id, without the build of bare main. That one must not restart either."""
        kinds = [(build, self.api.get(f"/v1/builds/{build}")["kind"]) for build in sorted(self.runs())]
        assert sum(kind == "main" for _, kind in kinds) <= 1, kinds
        return [build for build, kind in kinds if kind != "main"]

    def chain_builds(self, count: int) -> dict[int, int]:
        """Waits until that many changes have a chain build running. Returns the builds, by change."""
        api = self.api

        def running() -> dict[int, int] | None:
            builds = [api.get(f"/v1/builds/{build}") for build in set(self.runs())]
            found = {b["change"]: b["id"] for b in builds if b["kind"] == "chain" and b["state"] == "running"}
            return found if len(found) >= count else None

        return until(running)

    def check_promises(self) -> None:
        api = self.api
        until(lambda: (status := api.status())["queued"] == 0 and status["workers"]["busy"] == 0)
        self.cli("audit")

    def down(self) -> None:
        self.release()
        if (self.folder / "cluster.json").exists():
            asyncio.run(self.cluster.down())
