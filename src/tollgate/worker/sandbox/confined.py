"""Keeps from a try what other jobs get: variables, secrets, listed paths, and the machine's services.

Each rule only takes away. So a leader can give a try nothing that the worker would not give any job.
"""

import os
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from tollgate.base.config import Job
from tollgate.protocol.messages import Confinement, NamedSecrets
from tollgate.worker.sandbox.mounts import OF_THE_KERNEL, Access, Mounts
from tollgate.worker.secrets.files import files_of_secrets, is_public, is_the_systems, is_within
from tollgate.worker.secrets.variables import SHORTEST_SECRET, assignments_in, is_secret, passwords_in_command

# Services keep their sockets there, and container engines their secrets.
RUN = Path("/run")
DEVICES = Path("/dev")
NAME_SERVERS = Path("/etc/resolv.conf")
# A try gets these, and those that the operator names. Each holds only paths, a name or a locale. Proxies,
# registries and tools' options are left out, since they may hold a login.
# See journal/allow-list-for-tries.md.
TOOLCHAIN_VARIABLES = frozenset(
    (
        *("PATH", "HOME", "USER", "LOGNAME", "SHELL", "TERM", "TZ", "TMPDIR", "CI", "TOLLGATE_GATE"),
        *("LANG", "LANGUAGE", "LC_ALL", "LC_CTYPE", "XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_DATA_HOME"),
        *("SSL_CERT_FILE", "SSL_CERT_DIR", "CURL_CA_BUNDLE", "REQUESTS_CA_BUNDLE", "NODE_EXTRA_CA_CERTS"),
        *("CC", "CXX", "LD_LIBRARY_PATH", "PKG_CONFIG_PATH", "DOTNET_ROOT", "GEM_HOME", "GEM_PATH"),
        *("PYTHONPATH", "VIRTUAL_ENV", "CONDA_PREFIX", "PYENV_ROOT", "NODE_PATH", "NVM_DIR", "PNPM_HOME"),
        *("JAVA_HOME", "GRADLE_USER_HOME", "ANDROID_HOME", "CARGO_HOME", "RUSTUP_HOME"),
        *("GOROOT", "GOPATH", "GOCACHE", "GOMODCACHE"),
    )
)


class Confined:
    """What one job of a try is denied. `shown` are the paths that the worker lists for all others."""

    def __init__(
        self, confinement: Confinement, job: Job, secrets: NamedSecrets, shown: Iterable[Path]
    ) -> None:
        self._named, self._job, self.ports = confinement, job, confinement.ports
        self._secrets = secrets.with_those_of(job)
        self._allowed = TOOLCHAIN_VARIABLES.difference(self._secrets.listed).union(confinement.variables)
        self._for_others = [Path(os.path.realpath(path)) for path in shown]
        self.shown = [path for path in map(Path, confinement.show) if is_within(path, self._for_others)]

    @property
    def refusal(self) -> str | None:
        """A shell would hand the value to the code under test, whatever the worker withholds."""
        command = "" if self._named.is_command_public else self._job.command
        for name, value in assignments_in(command):
            if name in self._named.variables:
                command = command.replace(value, "")
            elif is_secret(name, self._secrets.listed) and len(value) >= SHORTEST_SECRET:
                return (
                    f"the command of job {self._job.name} spells out the secret {name}, which a try must not"
                    " get: give it to the workers as a variable, or name it in tries.secrets"
                )
        if passwords_in_command(command):
            return (
                f"the command of job {self._job.name} spells out a password, which a try must not get:"
                " give it to the workers as a variable"
            )
        return None

    def notes(self, variables: Mapping[str, str]) -> Iterator[str]:
        """Yields lines for the top of the job's log, since a job that lacks something seldom says so."""
        if withheld := sorted(variables.keys() - self.environment(variables).keys()):
            yield f"a try does not get these variables, unless [tries] names them: {', '.join(withheld)}"
        if hidden := [str(path) for path in self._for_others if not is_within(path, self.shown)]:
            yield f"a try does not get the listed paths {', '.join(hidden)}"
        for path in {*map(Path, self._named.show)}.difference(self.shown):
            yield f"tries.show names {path}, but this worker does not list that for any job"

    def environment(self, variables: Mapping[str, str]) -> dict[str, str]:
        return {name: value for name, value in variables.items() if name in self._allowed}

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
        """A variable with any name may name a file of secrets, so the file goes with its variable."""
        withheld = {name: value for name, value in os.environ.items() if name not in self._named.variables}
        files = files_of_secrets(self._secrets, withheld)
        in_use = {*self.environment(os.environ).values(), *self._job.command.split()}
        files |= {Path(value) for value in {*withheld.values()} - in_use if _is_private_file(value)}
        named = (Path(os.environ.get(name, "")) for name in self._named.variables)
        allowed = [path for path in named if path.is_absolute()]
        files = {file for file in files if file.is_absolute() and not is_within(file, allowed)}
        mounts.allow(Access.SCRATCH, files)
        # An agent may write such a file later, or lead its link to a new one beside it.
        for file in (file for file in files if os.path.islink(file) or not os.path.lexists(file)):  # noqa: PTH114
            if not is_within(file.parent, [*self.shown, *map(Path, OF_THE_KERNEL)]):
                mounts.freeze_entries(file.parent)


def _is_private_file(name: str) -> bool:
    """Any job may need a program, a library, or the system's settings."""
    real = Path(os.path.realpath(name))
    return os.path.isfile(name) and not (is_public(real) or is_the_systems(real))  # noqa: PTH113
