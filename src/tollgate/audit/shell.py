"""Plain git commands on one bare repository. The gate's own git code is what is under audit."""

import os
import subprocess
from pathlib import Path
from typing import Self

from tollgate.base.errors import TollgateError
from tollgate.runtime.git_auth import SignIn

TIMEOUT_SECONDS = 1800
_ENVIRONMENT = {
    "GIT_TERMINAL_PROMPT": "0",
    "GIT_NO_REPLACE_OBJECTS": "1",
    **{f"GIT_{who}_NAME": "audit" for who in ("AUTHOR", "COMMITTER")},
    **{f"GIT_{who}_EMAIL": "audit@localhost" for who in ("AUTHOR", "COMMITTER")},
}
_NO_SETTINGS = {"GIT_CONFIG_GLOBAL": os.devnull, "GIT_CONFIG_NOSYSTEM": "1", "GIT_ATTR_NOSYSTEM": "1"}
# Variables that say how to reach a host.
_TRANSPORT = ("GIT_SSH", "GIT_SSL", "GIT_ASKPASS", "GIT_PROXY", "GIT_EXEC_PATH", "GIT_CONFIG_")
_OPTIONS = ("-c", "gc.auto=0", "-c", f"core.attributesFile={os.devnull}", "-c", "fetch.fsckObjects=false")


class Git:
    """The account's own settings count only with `access`, for reaching a host. They would change merges."""

    def __init__(self, folder: Path, access: SignIn | None = None, grafts: Path | None = None) -> None:
        self.folder = folder.resolve()
        kept = _TRANSPORT if access else ("GIT_EXEC_PATH",)
        self._environment = {
            **{
                name: value
                for name, value in os.environ.items()
                if name[:4] != "GIT_" or name.startswith(kept)
            },
            **_ENVIRONMENT,
            **(access.environment if access else _NO_SETTINGS),
            **({"GIT_GRAFT_FILE": str(grafts)} if grafts else {}),
        }

    @classmethod
    def create(cls, folder: Path, access: SignIn | None = None) -> Self:
        folder.mkdir(parents=True, exist_ok=True)
        git = cls(folder, access)
        git.run("init", "--quiet", "--bare", "--template=", "--initial-branch=main")
        return git

    def attempt(self, *arguments: str, feed: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        try:
            return subprocess.run(
                ["git", *_OPTIONS, "--git-dir=.", *arguments],
                cwd=self.folder,
                input=feed,
                capture_output=True,
                env=self._environment,
                timeout=TIMEOUT_SECONDS,
            )
        except subprocess.TimeoutExpired:
            raise TollgateError(f"git {arguments[0]} did not end in {TIMEOUT_SECONDS} s") from None

    def run(self, *arguments: str, feed: bytes = b"") -> bytes:
        done = self.attempt(*arguments, feed=feed)
        if done.returncode:
            raise TollgateError(f"git {arguments[0]}: {done.stderr.decode(errors='replace').strip()}")
        return done.stdout

    def line(self, *arguments: str, feed: bytes = b"") -> str:
        return self.run(*arguments, feed=feed).decode(errors="replace").strip()

    def lines(self, *arguments: str, feed: bytes = b"") -> list[str]:
        return self.line(*arguments, feed=feed).splitlines()
