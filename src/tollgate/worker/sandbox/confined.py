"""Keeps from a try what other jobs get: secrets, listed paths, and the machine's services.

Each rule only takes away. So a leader can give a try nothing that the worker would not give any job.
"""

import os
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from tollgate.base.config import Job
from tollgate.protocol.messages import Confinement
from tollgate.runtime.logins import login_secrets
from tollgate.worker.sandbox.mounts import Access, Mounts
from tollgate.worker.secrets.files import files_of_secrets, is_within
from tollgate.worker.secrets.variables import SHORTEST_SECRET, assignments_in, is_secret

# Services keep their sockets there, and container engines their secrets.
RUN = Path("/run")
DEVICES = Path("/dev")
NAME_SERVERS = Path("/etc/resolv.conf")


class Confined:
    """What one job of a try is denied. `shown` are the paths that the worker lists for all others."""

    def __init__(self, confinement: Confinement, job: Job, shown: Iterable[Path]) -> None:
        self._named, self._job, self.ports = confinement, job, confinement.ports
        self._is_public = confinement.is_command_public
        self._listed = {*confinement.listed, *job.secrets}
        self._for_others = [Path(os.path.realpath(path)) for path in shown]
        self.shown = [path for path in map(Path, confinement.show) if is_within(path, self._for_others)]

    @property
    def refusal(self) -> str | None:
        """A shell would hand the value to the code under test, whatever the worker withholds."""
        for name, value in () if self._is_public else assignments_in(self._job.command):
            if self._is_withheld(name, value) and len(value) >= SHORTEST_SECRET:
                return (
                    f"the command of job {self._job.name} spells out the secret {name}, which a try must not"
                    " get: give it to the workers as a variable, or name it in tries.secrets"
                )
        if not self._is_public and _has_login(self._without_named(self._job.command)):
            return (
                f"the command of job {self._job.name} has a URL with a password, which a try must not get:"
                " give it to the workers as a variable"
            )
        return None

    def _without_named(self, command: str) -> str:
        for name, value in assignments_in(command):
            command = command.replace(value, "") if name in self._named.secrets else command
        return command

    def notes(self, variables: Mapping[str, str]) -> Iterator[str]:
        """Yields lines for the top of the job's log, since a job that lacks something seldom says so."""
        if withheld := sorted(variables.keys() - self.environment(variables).keys()):
            yield f"a try does not get the secret variables {', '.join(withheld)}"
        if hidden := [str(path) for path in self._for_others if not is_within(path, self.shown)]:
            yield f"a try does not get the listed paths {', '.join(hidden)}"
        for path in {*map(Path, self._named.show)}.difference(self.shown):
            yield f"tries.show names {path}, but this worker does not list that for any job"

    def environment(self, variables: Mapping[str, str]) -> dict[str, str]:
        return {name: value for name, value in variables.items() if not self._is_withheld(name, value)}

    def _is_withheld(self, name: str, value: str) -> bool:
        return name not in self._named.secrets and (is_secret(name, self._listed) or _has_login(value))

    def sockets(self, found: Iterable[Path]) -> set[Path]:
        """Returns the sockets that the try may reach."""
        return {path for path in found if is_within(path, self.shown)}

    def withhold_paths(self, mounts: Mounts, sockets: Iterable[Path], shared: Iterable[Path]) -> None:
        """Call it before any path is allowed. A listed folder is empty, so a lock in it still works."""
        mounts.allow(Access.SCRATCH, [RUN])
        on_path = map(Path, os.environ.get("PATH", "").split(os.pathsep))
        mounts.allow(Access.READ, [path for path in (NAME_SERVERS, *on_path) if is_within(path, [RUN])])
        mounts.allow(Access.FRESH, self._for_others)
        mounts.bar_sockets(spared=shared)
        # Devices don't work through an overlay, so the sockets among them are hidden one by one.
        found = {*sockets, *filter(Path.is_socket, DEVICES.iterdir())}
        mounts.disconnect(found - self.sockets(found))

    def withhold_secret_files(self, mounts: Mounts) -> None:
        variables = {name: value for name, value in os.environ.items() if name not in self._named.secrets}
        files = files_of_secrets(self._job, variables, self._listed)
        named = (Path(os.environ.get(name, "")) for name in self._named.secrets)
        allowed = [path for path in named if path.is_absolute()]
        mounts.allow(Access.SCRATCH, (f for f in files if f.is_absolute() and not is_within(f, allowed)))


def _has_login(text: str) -> bool:
    return any(any(login_secrets(word)) for word in text.split())
