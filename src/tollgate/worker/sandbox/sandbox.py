"""Isolates a job with bubblewrap, in mount and process namespaces of its own.

The gate's files and processes, other checkouts, and the account's credentials are out of the job's reach, and
what it writes in the home or over the programs that the gate runs ends with it. The rest of the machine, and
its network, stay as they are, since jobs keep their caches and services there.
"""

import contextlib
import copy
import os
import pwd
import re
import stat
import subprocess
import tempfile
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from pathlib import Path

import psutil
import structlog
from msgspec import Struct

import tollgate
from tollgate.base.config import CONFIG_FILE, load_config
from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE, Tenant
from tollgate.runtime.logins import login_secrets
from tollgate.runtime.private_paths import (
    declare_private,
    gate_paths,
    private_folder,
    private_paths,
    remember_private,
    token_folders,
)
from tollgate.worker.checkout.leftovers import clear, remove
from tollgate.worker.checkout.slots import SCRATCH, Slot, close_to_others
from tollgate.worker.checkout.threads import to_the_end
from tollgate.worker.sandbox.credentials import HARMLESS_VARIABLES, WITHHELD_VARIABLES, Credentials
from tollgate.worker.sandbox.gate_secrets import gate_secrets, holds_any
from tollgate.worker.sandbox.home import (
    give_own_home,
    holding_caches,
    home_of,
    own_places,
    require_separate_homes,
    swap_caches,
)
from tollgate.worker.sandbox.host_lock import lock_path
from tollgate.worker.sandbox.isolation import (
    WITHOUT_ISOLATION,
    Isolation,
    bubblewrap_command,
    find_bubblewrap,
    root_capabilities,
)
from tollgate.worker.sandbox.job_secrets import is_anothers
from tollgate.worker.sandbox.mounts import Access, Mounts
from tollgate.worker.sandbox.namespaces import Step, furnish, line_to_init
from tollgate.worker.sandbox.programs import account_programs, links_to, own_programs, unshare_own_files
from tollgate.worker.sandbox.sealing import why_unsealed

log = structlog.get_logger()

OWN_FOLDER = re.compile(r"XDG_(\w+_HOME|RUNTIME_DIR)")


class Launch(Struct, frozen=True):
    """How to start one job."""

    # What to put before its command.
    launcher: list[str]
    # Where its checkout is while it runs.
    checkout: Path
    # Empty if it is not isolated.
    steps: list[Step]
    # The parts of the home that the job has its own copy of, and the paths that any copy leaves out.
    own_home: list[str] = []
    not_copied: list[str] = []
    # Whether what the job writes at a path ends with it.
    is_own: Callable[[Path], bool] = lambda _: False
    # The job could switch to another account, and that one could not reach the checkout.
    is_closed: bool = False


class Sandbox:
    """For the jobs of the workers that keep their data in `dir`."""

    def __init__(self, isolation: Isolation, dir: Path, tokens_dir: Path) -> None:
        self.user = isolation.user
        self.host_lock = lock_path()
        self.lets_jobs_signal_worker = not (isolation.enabled or isolation.user)
        self._isolation = isolation
        self._dir = dir = dir.resolve()
        self._hidden = {dir, tokens_dir, tokens_dir.parent / CONFIG_FILE, *isolation.hide}
        # A worker's folder may be a link to another disk.
        self._hidden |= set(filter(os.path.islink, dir.glob("*")))
        # A token that was rotated since may still be in this process's variables.
        self._first_secrets = gate_secrets(tokens_dir)
        # Both `up` and `init` keep the configuration beside the tokens, and the nodes' folders together.
        config_file, origin = tokens_dir.parent / CONFIG_FILE, None
        with contextlib.suppress(TollgateError):
            config = load_config(config_file)
            origin = config.repo.url
            nodes = config.cluster.coordinators | config.cluster.cells | config.cluster.stores
            self._hidden |= {*gate_paths(config_file, config), *(dir.parent / name for name in nodes)}
        self._tokens_dir = tokens_dir
        self._gate, self._tenant = DEFAULT_GATE, Tenant()
        self._own_caches: Path | None = None
        self._credentials: Credentials | None = None
        require_separate_homes(self.user)
        if not isolation.enabled:
            return
        self._credentials = Credentials(origin)
        self._own_programs = own_programs(find_bubblewrap())
        self._programs = None if self.user else account_programs()
        self._disks = list(_open_disks())

    @property
    def why_unsealed(self) -> str | None:
        """The cause and its remedy, if not even a job that asks for a seal gets one here."""
        return why_unsealed(self._isolation)

    def for_gate(self, gate: str, tenant: Tenant, dir: Path, own_caches: Path | None) -> "Sandbox":
        """Both folders are inside this sandbox's own, and so are hidden from jobs."""
        other = copy.copy(self)
        other._gate, other._tenant, other._dir, other._own_caches = gate, tenant, dir.resolve(), own_caches
        return other

    def declare(self) -> None:
        if self._isolation.enabled and not self.user:
            unshare_own_files()
        declare_private(self._hidden)
        remember_private(self._tokens_dir, self._dir, [self._dir, self._tokens_dir])

    def check(self) -> None:
        """Raises unless a job can start on this machine."""
        enabled = self._isolation.enabled
        if (why := self._why_no_start(self._mounts(()).steps() if enabled else [])) is None:
            return
        if not enabled:
            raise TollgateError(f"can't start a job: {why}")
        raise TollgateError(
            f"can't isolate jobs on this machine ({why}). Allow user"
            f" namespaces, as docs/isolation.md describes. {WITHOUT_ISOLATION}"
        )

    def _why_no_start(self, steps: list[Step]) -> str | None:
        ours, theirs = line_to_init()
        with ours, tempfile.TemporaryFile() as errors:
            with theirs:
                command = [*self._launcher(Path("/")), "true"]
                job = subprocess.Popen(command, stdin=theirs.fileno(), stderr=errors)
            if steps:
                furnish(ours, steps, errors.fileno())
            if not job.wait():
                return None
            errors.seek(0)
            return " ".join(os.fsdecode(errors.read()).split())

    def secrets(self, command: str = "") -> set[str]:
        """Every credential that this worker knows of now, for masking in the output of `command`."""
        urls = " ".join([command, *os.environ.values()]).split()
        variables = (name for name in os.environ if name.startswith(WITHHELD_VARIABLES))
        return {
            *(secret for url in urls for secret in login_secrets(url)),
            *(os.environ[name] for name in variables if name.endswith("_TOKEN")),
            *self._gates_secrets(),
        }

    def _gates_secrets(self) -> set[str]:
        """Of all the account's gates."""
        return self._first_secrets.union(*map(gate_secrets, {self._tokens_dir, *token_folders()}))

    def environment(self) -> dict[str, str]:
        """The worker's own, without what holds or leads to a secret."""
        given_to_git = self._credentials.variables if self._credentials else set()
        secrets = self._gates_secrets()
        variables = {
            name: value
            for name, value in os.environ.items()
            if name not in given_to_git
            if not name.startswith(WITHHELD_VARIABLES) or name.startswith(HARMLESS_VARIABLES)
            if not (holds_any(value, secrets) or is_anothers(name, value, self._tenant))
        }
        if self._gate != DEFAULT_GATE:
            variables["TOLLGATE_GATE"] = self._gate
        if self.user:
            account = pwd.getpwnam(self.user)
            # These name the worker's own folders, which that account can't write.
            variables = {name: value for name, value in variables.items() if not OWN_FOLDER.fullmatch(name)}
            variables |= {"HOME": account.pw_dir, "USER": self.user, "LOGNAME": self.user}
        return variables

    @contextlib.asynccontextmanager
    async def launch(
        self, checkout: Path, shared: Iterable[Path], *, other_accounts: bool = False
    ) -> AsyncIterator[Launch]:
        """The job may write `checkout` and read `shared`. It must be gone before the block ends.

        With `other_accounts`, any account in the sandbox can reach the checkout. That makes it a mount of its
        own, so it is only for a job that needs it. See journal/other-accounts.md.
        """
        # The checkout lies there between jobs, and during one if no slot is on its disk.
        close_to_others(checkout.parent, self.user)
        if not self._isolation.enabled:
            checkout.parent.chmod(0o755)
            yield Launch(self._launcher(checkout), checkout, [])
            return
        slot, scratch = Slot(checkout, self.user), checkout.parent.resolve() / SCRATCH
        held = contextlib.ExitStack()

        def enter() -> None:
            if self._own_caches:
                held.enter_context(holding_caches(self._own_caches))
            _delete(scratch)
            scratch.mkdir(mode=0o700)
            slot.enter()

        def leave() -> None:
            held.close()
            slot.leave()
            _delete(scratch)

        try:
            await to_the_end(enter)
            mounts = self._mounts(shared, scratch)
            mounts.allow(Access.HIDDEN, slot.others)
            in_slot = slot.folder != slot.checkout
            if opens := in_slot and other_accounts:
                mounts.allow(Access.OWN, [slot.folder])
            mounts.allow(Access.WRITE, [slot.checkout if opens else slot.folder])
            steps = mounts.steps() + [("open_up", str(slot.folder), "")] * opens
            yield Launch(
                self._launcher(slot.checkout),
                slot.checkout,
                steps,
                own_places(mounts, self.user),
                [*mounts.not_copied(), str(slot.folder)],
                lambda path: mounts.is_own(Path(os.path.realpath(path))),
                in_slot and not opens and not self.user and "SETUID" in root_capabilities(),
            )
        finally:
            await to_the_end(leave)

    def _launcher(self, checkout: Path) -> list[str]:
        command = bubblewrap_command(checkout) if self._isolation.enabled else []
        if self.user:
            account = pwd.getpwnam(self.user)
            command += ["setpriv", f"--reuid={account.pw_uid}", f"--regid={account.pw_gid}"]
            command += ["--init-groups", "--inh-caps=-all"]
        return command

    def _mounts(self, shared: Iterable[Path], scratch: Path | None = None) -> Mounts:
        mounts = Mounts(
            private_folder(), {each.mountpoint for each in psutil.disk_partitions(all=True)}, scratch
        )
        caches = give_own_home(mounts, self.user)
        if self._own_caches:
            swap_caches(mounts, caches, self._own_caches, self.user)
        credentials = self._credentials
        assert credentials, "only isolated jobs have mounts"
        credentials.refresh()
        if programs := self._programs:
            for store in filter(os.path.isfile, credentials.git.stores):
                mounts.freeze_entries(store.resolve().parent)
            mounts.allow(Access.COPY, self._own_programs | programs.installed)
            mounts.guard(programs.linked)
            mounts.fix_links(programs.links)
            mounts.allow(Access.SCRATCH, [*credentials.paths(), *self._disks, *_session_folder()])
            mounts.substitute(credentials.git_file, credentials.git.harmless())
            # Through the control groups, a job could freeze or kill the gate's processes.
            mounts.allow(Access.READ, [Path("/sys/fs/cgroup"), Path(tollgate.__file__).parent])
        else:
            mounts.allow(Access.READ, self._own_programs)
            mounts.allow(Access.HIDDEN, credentials.paths_kept_from(home_of(self.user)))
        mounts.allow(Access.HIDDEN, self._hidden | private_paths())
        mounts.allow(Access.WRITE, self._isolation.shown)
        # A link in place of one would show the next job whatever it leads to.
        mounts.fix_folders(self._isolation.shown)
        mounts.fix_links(link for path in self._isolation.shown for link in links_to(path.absolute()))
        mounts.allow(Access.READ, shared)
        return mounts


def _delete(scratch: Path) -> None:
    try:
        remove(scratch)
    except OSError:
        clear(scratch.parent, [scratch])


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
