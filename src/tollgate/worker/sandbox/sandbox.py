"""Isolates a job with bubblewrap, in mount and process namespaces of its own.

The gate's files and processes, other checkouts, and the account's credentials are out of the job's reach, and
the programs that the gate runs are read-only. The rest of the machine, and its network, stay as they are,
since jobs keep their tools and caches there.
"""

import contextlib
import os
import pwd
import re
import shutil
import stat
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from urllib.parse import urlsplit

from msgspec import Struct

from tollgate.base.config import CONFIG_FILE, Config, load_config
from tollgate.base.errors import TollgateError
from tollgate.runtime.private_paths import declare_private, gate_paths, private_paths
from tollgate.runtime.tokens import Tokens
from tollgate.worker.sandbox.credentials import WITHHELD_VARIABLES, Credentials
from tollgate.worker.sandbox.mounts import Access, Mounts
from tollgate.worker.sandbox.programs import account_programs, own_programs

# What root needs to own files and switch accounts. It can't mount, trace, make devices or read the wire.
ROOT_CAPABILITIES = (
    *("CHOWN", "DAC_OVERRIDE", "FOWNER", "FSETID", "KILL", "SETGID", "SETUID", "SETFCAP"),
    *("NET_BIND_SERVICE", "AUDIT_WRITE"),
)
WITHOUT_ISOLATION = (
    "To run jobs without isolation, where they can read the gate's tokens, pass --no-isolation to"
    " `tollgate up` or `tollgate worker` (for `up`, that sets security.isolate_jobs = false)"
)
# In a URL, a name this long with no password is a token.
SHORTEST_TOKEN = 16
# A start fails if a folder that it hides, such as another gate's, is deleted at that moment.
CHECK_TRIES = 5


class Isolation(Struct, frozen=True, kw_only=True):
    """What the operator has asked for."""

    enabled: bool = True
    # The account that jobs run as. Unset: the worker's.
    user: str | None = None
    hide: tuple[Path, ...] = ()
    show: tuple[Path, ...] = ()


class Sandbox:
    """For the jobs of the workers that keep their data in `dir`."""

    def __init__(self, isolation: Isolation, dir: Path, tokens_dir: Path) -> None:
        self.user = isolation.user
        self._isolation = isolation
        dir = dir.resolve()
        self._hidden = {dir, tokens_dir, tokens_dir.parent / CONFIG_FILE, *isolation.hide}
        self._secrets = set(_tokens_in(tokens_dir))
        # Both `up` and `init` keep the configuration beside the tokens, and the nodes' folders together.
        config_file = tokens_dir.parent / CONFIG_FILE
        with contextlib.suppress(TollgateError):
            config = load_config(config_file)
            nodes = config.cluster.coordinators | config.cluster.cells | config.cluster.stores
            self._hidden |= {*gate_paths(config_file, config), *(dir.parent / name for name in nodes)}
            self._secrets.update(filter(None, [origin_secret(config)]))
        if not isolation.enabled:
            return
        self._bwrap = _find_bubblewrap()
        self._credentials = Credentials()
        self._credentials.reserve_names()
        self._programs = own_programs(self._bwrap) | (set() if self.user else account_programs())
        self._disks = list(_open_disks())
        self._git_settings, self._scratch = dir / ".sandbox/gitconfig", dir / ".sandbox/scratch"
        self._scratch.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=dir, delete=False) as draft:
            draft.write(os.fsencode(self._credentials.harmless_git_settings()))
        Path(draft.name).replace(self._git_settings)

    def declare(self) -> None:
        declare_private(self._hidden)

    def check(self) -> None:
        """Raises unless a job can start on this machine."""
        for _ in range(CHECK_TRIES):
            done = subprocess.run([*self.launcher(None, ()), "true"], capture_output=True, text=True)
            if not done.returncode:
                return
        if not self._isolation.enabled:
            raise TollgateError(f"can't start a job: {done.stderr.strip()}")
        raise TollgateError(
            f"can't isolate jobs on this machine ({' '.join(done.stderr.split())}). Allow user"
            f" namespaces, as docs/isolation.md describes. {WITHOUT_ISOLATION}"
        )

    def environment(self) -> dict[str, str]:
        """The worker's own, without what holds or leads to a secret."""
        variables = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(WITHHELD_VARIABLES)
            and self._secrets.isdisjoint([value, *re.split(r"[\s=@:]|//", value)])
        }
        if self.user:
            variables |= {"HOME": pwd.getpwnam(self.user).pw_dir, "USER": self.user, "LOGNAME": self.user}
        elif self._isolation.enabled:
            variables["GIT_CONFIG_SYSTEM"] = str(self._git_settings)
            variables["GIT_CONFIG_GLOBAL"] = str(self._scratch / "gitconfig")
        return variables

    def launcher(self, checkout: Path | None, shared: Iterable[Path]) -> list[str]:
        """What to put before a job's command. The job may write `checkout` and read `shared`."""
        command = []
        if self._isolation.enabled:
            command += [self._bwrap, "--unshare-pid", "--die-with-parent", "--cap-drop", "ALL"]
            if os.geteuid() == 0:
                command += [word for name in ROOT_CAPABILITIES for word in ("--cap-add", f"CAP_{name}")]
            command += [*self._mounts(checkout, shared).options(), "--proc", "/proc"]
            # In a session of its own, the job can't signal bubblewrap through their process group.
            command += ["--chdir", str(checkout.resolve() if checkout else "/"), "setsid"]
        if self.user:
            account = pwd.getpwnam(self.user)
            command += ["setpriv", f"--reuid={account.pw_uid}", f"--regid={account.pw_gid}"]
            command += ["--init-groups", "--inh-caps=-all"]
        return command

    def _mounts(self, checkout: Path | None, shared: Iterable[Path]) -> Mounts:
        mounts = Mounts()
        if not self.user:
            for store in self._credentials.stores:
                if store.exists() and store.resolve().parent == Path.home().resolve():
                    # Jobs can't add to the folder for good, and this is where most would.
                    (Path.home() / ".cache").mkdir(exist_ok=True)
                if store.exists():
                    mounts.freeze_entries(store.resolve().parent)
            mounts.allow(Access.HIDDEN, [*self._credentials.paths(), *self._disks])
            # Through the control groups, a job could freeze or kill the gate's processes.
            mounts.allow(Access.READ, [self._git_settings.parent, Path("/sys/fs/cgroup")])
            mounts.allow(Access.SCRATCH, [self._scratch, *_session_folder()])
        mounts.allow(Access.READ, self._programs)
        mounts.allow(Access.HIDDEN, self._hidden | private_paths())
        mounts.allow(Access.WRITE, self._isolation.show)
        mounts.allow(Access.READ, shared)
        mounts.allow(Access.WRITE, filter(None, [checkout]))
        return mounts


def origin_secret(config: Config) -> str | None:
    """The password or token in the origin's URL."""
    with contextlib.suppress(ValueError):
        url = urlsplit(config.repo.url)
        return url.password or (url.username if len(url.username or "") >= SHORTEST_TOKEN else None)
    return None


def _tokens_in(folder: Path) -> Iterable[str]:
    tokens = Tokens(folder)
    for path in folder.glob("*"):
        with contextlib.suppress(OSError, ValueError):
            yield from (line.split()[0] for line in tokens.lines(path.name))


def _find_bubblewrap() -> str:
    if found := shutil.which("bwrap"):
        return str(Path(found).resolve())
    raise TollgateError(
        f"can't isolate jobs without bubblewrap: install it, as with `apt-get install bubblewrap`."
        f" {WITHOUT_ISOLATION}"
    )


def _open_disks() -> Iterator[Path]:
    """Whoever can open a disk can read every file on it."""
    for size in Path("/sys/class/block").glob("*/size"):
        if int(size.read_text()) and os.access(device := Path("/dev", size.parent.name), os.R_OK):
            yield device


def _session_folder() -> Iterator[Path]:
    """It holds the sockets of the account's session. In containers, the variable may name all of /tmp."""
    folder = Path(os.environ.get("XDG_RUNTIME_DIR") or f"/run/user/{os.getuid()}")
    with contextlib.suppress(OSError):
        if not folder.stat().st_mode & stat.S_IRWXO:
            yield folder
