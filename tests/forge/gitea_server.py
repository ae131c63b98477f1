"""A real Gitea on SQLite, and the people who use it."""

import base64
import contextlib
import json
import os
import pwd
import shutil
import sqlite3
import subprocess
import tempfile
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tests.cluster.harness import until
from tollgate.local.ports import reserve_ports

PASSWORD = "correct-horse-battery"
SETTINGS = """\
WORK_PATH = {folder}
[server]
HTTP_ADDR = 127.0.0.1
HTTP_PORT = {port}
ROOT_URL = http://127.0.0.1:{port}/
DISABLE_SSH = true
OFFLINE_MODE = true
LFS_START_SERVER = true
[database]
DB_TYPE = sqlite3
SQLITE_JOURNAL_MODE = WAL
SQLITE_TIMEOUT = 30000
[security]
INSTALL_LOCK = true
PASSWORD_HASH_ALGO = pbkdf2$1000$50
[webhook]
ALLOWED_HOST_LIST = loopback
; Gitea delivers once, and some tests have only its webhooks to go by.
DELIVER_TIMEOUT = 120
[api]
; Small pages, so that every list is paged.
MAX_RESPONSE_ITEMS = 5
[actions]
ENABLED = {actions}
[cron.update_checker]
ENABLED = false
[log]
LEVEL = Warn
"""
# Each push starts the program again for every hook, and half of such a start goes on collecting garbage.
GO_SETTINGS = {"GOMAXPROCS": "4", "GOGC": "off", "GOMEMLIMIT": "400MiB"}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Account:
    def __init__(self, url: str, name: str) -> None:
        self.url, self.name = url, name
        self._authorization = "Basic " + base64.b64encode(f"{name}:{PASSWORD}".encode()).decode()

    def call(self, method: str, path: str, body: Any = None) -> Any:
        headers = {"Authorization": self._authorization, "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{self.url}/api/v1{path}", data, headers, method=method)
        try:
            with OPENER.open(request, timeout=60) as response:
                return json.loads(response.read() or "null")
        except urllib.error.HTTPError as error:
            raise AssertionError(f"{method} {path}: {error.code} {error.read().decode()}") from None

    def new_token(self, name: str, *scopes: str) -> str:
        return self.call("POST", f"/users/{self.name}/tokens", {"name": name, "scopes": scopes})["sha1"]

    def git_url(self, repo: str) -> str:
        return f"{self.url.replace('://', f'://{self.name}:{PASSWORD}@')}/{repo}.git"


class GiteaServer:
    def __init__(self, folder: Path, program: str, *, actions: bool = False) -> None:
        port = reserve_ports()
        self.url, self._folder = f"http://127.0.0.1:{port}", folder
        self._identity: dict[str, Any] = {}
        self._accounts: set[str] = set()
        self._process: subprocess.Popen | None = None
        (folder / "app.ini").write_text(SETTINGS.format(folder=folder, port=port, actions=actions))
        if os.geteuid() == 0:
            # Gitea does not run as root, and another account may not be able to reach the clone.
            nobody = pwd.getpwnam("nobody")
            self._identity = {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": []}
            program = shutil.copy(program, folder)
            for path in (folder, folder / "app.ini"):
                os.chown(path, nobody.pw_uid, nobody.pw_gid)
        self._command = [program, "--config", str(folder / "app.ini")]
        assert self._spawn("migrate").wait() == 0, self.log
        admin = ("--admin", "--username", "owner", "--password", PASSWORD, "--email", "owner@example.com")
        assert self._spawn("admin", "user", "create", *admin).wait() == 0, self.log
        self.owner = Account(self.url, "owner")

    @property
    def log(self) -> str:
        return (self._folder / "log.txt").read_text()

    def start(self) -> None:
        self._process = self._spawn("web")
        until(self._answers)

    def stop(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()

    def account(self, name: str) -> Account:
        if name in self._accounts:
            return Account(self.url, name)
        self._accounts.add(name)
        details = {"email": f"{name}@example.com", "password": PASSWORD, "must_change_password": False}
        self.owner.call("POST", "/admin/users", {"username": name} | details)
        return Account(self.url, name)

    def run_sql(self, statement: str) -> None:
        """For what only another release of Gitea would have written."""
        with contextlib.closing(sqlite3.connect(self._folder / "data" / "gitea.db", timeout=30)) as db, db:
            db.execute(statement)

    def skip_idle_hook(self, repo: str) -> None:
        """Its update hook starts the whole program for each ref, and then looks only at refs/pull/."""
        hook = self._folder / f"data/gitea-repositories/{repo}.git/hooks/update.d/gitea"
        shebang, rest = hook.read_text().split("\n", 1)
        hook.write_text(f"{shebang}\n[[ $1 == refs/pull/* ]] || exit 0\n{rest}")

    def _answers(self) -> bool:
        assert self._process and self._process.poll() is None, self.log
        with contextlib.suppress(OSError):
            return bool(self.owner.call("GET", "/version"))
        return False

    def _spawn(self, *arguments: str) -> subprocess.Popen:
        with (self._folder / "log.txt").open("ab") as log:
            return subprocess.Popen(
                [*self._command, *arguments],
                cwd=self._folder,
                env={"HOME": str(self._folder), "PATH": os.environ["PATH"], **GO_SETTINGS},
                stdout=log,
                stderr=log,
                **self._identity,
            )


@contextlib.contextmanager
def running_gitea(program: str, *, actions: bool = False) -> Iterator[GiteaServer]:
    with tempfile.TemporaryDirectory(prefix="gitea-") as folder:
        server = GiteaServer(Path(folder), program, actions=actions)
        try:
            server.start()
            yield server
        finally:
            server.stop()
