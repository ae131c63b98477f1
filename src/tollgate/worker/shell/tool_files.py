"""Shell commands that add a setting to Bazel's or Gradle's own files. A failure to write fails nothing."""

import shlex
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path

from tollgate.worker.sandbox.sandbox import Launch
from tollgate.worker.sandbox.ssh_settings import account_homes

# Other jobs may be reading the file.
_PUT = 'put() { mkdir -p "${1%/*}" && printf "%s\\n" "$2" >"$1.$$" && mv -f "$1.$$" "$1"; }'


def quietly(edits: Iterable[str]) -> str:
    """They may call `put FILE TEXT`."""
    return "\n".join(["(", _PUT, *edits, ") 2>/dev/null", ""])


def quote(path: Path) -> str:
    return shlex.quote(str(path))


@dataclass(frozen=True)
class ToolFiles:
    launch: Launch
    environment: Mapping[str, str]
    user: str | None
    # Where the worker finds it. The job finds it where `launch` says.
    checkout: Path

    @property
    def home(self) -> Path:
        return Path(self.environment.get("HOME") or Path.home())

    def for_bazel(self, line: str) -> str:
        write = f"printf '\\n%s\\n' {shlex.quote(line)}"
        if self.launch.is_own(settings := self.home / ".bazelrc"):
            return quietly([f"{write} >>{quote(settings)}"])
        # Bazel reads this variable only from release 9.
        return (
            quietly([f"{write} >>.git/bazelrc"]) + 'export BAZELRC="${BAZELRC:+$BAZELRC,}$PWD/.git/bazelrc"\n'
        )

    def for_gradle(self, name: str, script: str) -> str:
        """The script may outlast the job, so it must act only on a file in the checkout."""
        homes = {self.home} if self.user else account_homes()
        chosen = filter(None, [self.environment.get("GRADLE_USER_HOME")])
        edits = []
        for folder in {*(home / ".gradle" for home in homes), *map(Path, chosen)}:
            if folder.is_absolute():
                write = f"put {quote(folder / 'init.d' / name)} {shlex.quote(script)}"
                edits.append(write if self.launch.is_own(folder) else f"test -d {quote(folder)} && {write}")
        return quietly(edits)
