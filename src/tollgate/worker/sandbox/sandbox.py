"""Isolates a job with bubblewrap, in mount and process namespaces of its own.

The gate's files and processes, other checkouts, and the account's credentials are out of the job's reach, and
what it writes in the home or over the programs that the gate runs ends with it. A sealed job also has a root
folder and a network of its own. See journal/sealed-jobs.md.
"""

import contextlib
import copy
import functools
import os
import pwd
import re
import stat
import subprocess
import tempfile
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from pathlib import Path

import structlog
from msgspec import Struct

import tollgate
from tollgate.base.config import CONFIG_FILE, Job
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE, Tenant
from tollgate.packs.faults import MachineFault
from tollgate.protocol.messages import Confinement, NamedSecrets
from tollgate.runtime.logins import login_secrets
from tollgate.runtime.private_paths import (
    declare_private,
    gate_paths,
    private_folder,
    private_paths,
    remember_private,
    token_folders,
)
from tollgate.worker.checkout.files import clear, remove, to_the_end
from tollgate.worker.checkout.slots import SCRATCH, Slot, close_to_others
from tollgate.worker.reaper.host_lock import HOST_LOCK_VARIABLE, host_id, lock_path
from tollgate.worker.reaper.mounter import Step
from tollgate.worker.reaper.namespaces import line_to_init, next_sender, set_up_sandbox
from tollgate.worker.reaper.services import socket_files
from tollgate.worker.reaper.silent_mounts import silent_mount_of
from tollgate.worker.sandbox.confined import Confined
from tollgate.worker.sandbox.engines import Decoys, engine_sockets, engines_among
from tollgate.worker.sandbox.isolation import (
    WITHOUT_ISOLATION,
    Isolation,
    bubblewrap_command,
    engine_in_reach,
    find_bubblewrap,
    root_capabilities,
    why_unsealed,
)
from tollgate.worker.sandbox.late_sockets import Found, LateSockets, identified
from tollgate.worker.sandbox.mounts import Access, Mounts
from tollgate.worker.sandbox.own_folders import (
    JOB_FOLDER,
    give_own_home,
    give_own_root,
    home_of,
    homes_of,
    keep_from_machines_tools,
    mount_points,
    require_separate_homes,
)
from tollgate.worker.sandbox.planning import unless_stuck
from tollgate.worker.sandbox.programs import account_programs, links_to, own_programs, unshare_own_files
from tollgate.worker.sandbox.working_copies import (
    OwnTree,
    paths_named_by,
    paths_reached,
    redirect_working_copies,
)
from tollgate.worker.secrets.credentials import HARMLESS_VARIABLES, WITHHELD_VARIABLES, Credentials
from tollgate.worker.secrets.files import is_within
from tollgate.worker.secrets.registry_logins import settings_without_logins
from tollgate.worker.secrets.variables import gate_secrets, holds_any, is_anothers

log = structlog.get_logger()

# A sealed job's root has this name in the scratch folder.
ROOT = "root"
OWN_FOLDER = re.compile(r"XDG_(\w+_HOME|RUNTIME_DIR)")


class Launch(Struct, frozen=True):
    """How to start one job."""

    # What to put before its command.
    launcher: list[str]
    # Where it finds its checkout.
    checkout: Path
    # Empty if it is not isolated.
    steps: list[Step]
    has_own_network: bool = False
    # The ids of its user and group, if that is not the worker's account.
    account: tuple[int, int] | None = None
    # Whether what the job writes at a path ends with it.
    is_own: Callable[[Path], bool] = lambda _: False
    late_sockets: LateSockets | None = None
    # A try may reach only these ports of the machine.
    only_ports: tuple[int, ...] | None = None
    decoys: Decoys | None = None
    # The machine's other working copies of the repository, in which the job finds its own tree.
    working_copies: Sequence[Path] = ()
    # The machine's mounts that did not answer, and that the job can't write even if they come back.
    silent_mounts: Sequence[str] = ()


class Sandbox:
    """Isolates the jobs of the workers that keep their data in `dir`."""

    def __init__(self, isolation: Isolation, dir: Path, tokens_dir: Path) -> None:
        self.user = isolation.user
        self.host_lock = lock_path()
        try:
            self.host_id = host_id(self.host_lock)
        except OSError as error:
            raise TollgateError(
                f"can't lock {self.host_lock}: {error.strerror}. Correct {HOST_LOCK_VARIABLE}"
            ) from None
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
        self._tokens_dir, self._origin = tokens_dir, origin
        self._gate, self._tenant = DEFAULT_GATE, Tenant()
        # This is set for a try.
        self.confined: Confined | None = None
        self._credentials: Credentials | None = None
        require_separate_homes(self.user)
        if not isolation.enabled:
            return
        self._own_programs = own_programs(find_bubblewrap())
        self._credentials = Credentials(origin)
        self._programs = None if self.user else account_programs()
        self._disks = list(_open_disks())

    @functools.cached_property
    def _has_engine(self) -> bool:
        return engine_in_reach(self._isolation) is not None

    @functools.cached_property
    def why_unsealed(self) -> str | None:
        """The cause and its remedy, if not even a job that asks for a seal gets one here."""
        return why_unsealed(self._isolation)

    def gives_own_root(self, *, sealed: bool) -> bool:
        """Whether a job gets a root of its own, given whether it asks for a seal.

        That needs no network of its own.
        """
        return sealed and self._isolation.enabled and not self._has_engine

    def keeps_files(self, *, sealed: bool) -> bool:
        """Whether such a job can leave files for a later one."""
        return bool(self._isolation.shown) or not self.gives_own_root(sealed=sealed)

    def for_gate(self, gate: str, tenant: Tenant, dir: Path) -> "Sandbox":
        """The folder is inside this sandbox's own, and so is hidden from jobs."""
        other = copy.copy(self)
        other._gate, other._tenant, other._dir = gate, tenant, dir.resolve()
        return other

    def for_try(self, confinement: Confinement, job: Job, secrets: NamedSecrets) -> "Sandbox":
        other = copy.copy(self)
        other.confined = Confined(confinement, job, secrets, self._isolation.shown)
        return other

    def declare(self) -> None:
        if self._isolation.enabled and not self.user:
            unshare_own_files()
        declare_private(self._hidden)
        remember_private(self._tokens_dir, self._dir, [self._dir, self._tokens_dir])

    def check(self) -> None:
        """Raises unless a job can start on this machine."""
        if not self._isolation.enabled:
            if (why := _why_no_start(self._as_user(), [])) is not None:
                raise TollgateError(f"can't start a job: {why}")
            return
        scratch = Path(tempfile.mkdtemp(prefix="tollgate-check-")).resolve()
        try:
            (scratch / ROOT).mkdir()
            steps = self._mounts((), scratch, _machines_sockets(), has_own_root=True).steps()
            why = _why_no_start([*bubblewrap_command(Path("/"), own_ipc=True), *self._as_user()], steps)
        finally:
            _delete(scratch)
        if why is not None:
            raise TollgateError(
                f"can't isolate jobs on this machine ({why}). Allow user"
                f" namespaces, as docs/reference/isolation.md describes. {WITHOUT_ISOLATION}"
            )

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
        """The secrets of all the account's gates."""
        return self._first_secrets.union(*map(gate_secrets, {self._tokens_dir, *token_folders()}))

    def environment(self) -> dict[str, str]:
        variables = self.others_environment()
        return self.confined.environment(variables) if self.confined else variables

    def others_environment(self) -> dict[str, str]:
        """The worker's own, without what holds or leads to a secret. A try gets less."""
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
        self, checkout: Path, shared: Sequence[Path], *, sealed: bool, command: str = ""
    ) -> AsyncIterator[Launch]:
        """The job may write `checkout` and read `shared`. It must be gone before the block ends.

        `sealed` is what it asks for.
        """
        # The checkout lies there between jobs, and during one if no slot is on its disk.
        close_to_others(checkout.parent, self.user)
        if not self._isolation.enabled:
            checkout.parent.chmod(0o755)
            yield Launch(self._as_user(), checkout, [])
            return
        slot, scratch = Slot(checkout, self.user), checkout.parent.resolve() / SCRATCH
        has_own_root = self.gives_own_root(sealed=sealed)
        has_own_network = sealed and not self.why_unsealed

        def enter() -> None:
            _delete(scratch)
            scratch.mkdir(mode=0o700)
            if has_own_root:
                (folder := scratch / ROOT / JOB_FOLDER.name).mkdir(parents=True)
                folder.chmod(0o755)
                slot.enter_at(folder)
            else:
                slot.enter()

        def leave() -> None:
            slot.leave()
            _delete(scratch)

        def mounts_for(sockets: set[Path]) -> Mounts:
            mounts = self._mounts(shared, scratch, sockets, has_own_root=has_own_root)
            mounts.allow(Access.HIDDEN, slot.others)
            return mounts

        def survey() -> tuple[Found, Mounts, set[Path]]:
            sockets = identified(_machines_sockets())
            return sockets, mounts_for({*sockets}), self._usable_engines(sockets)

        def plan() -> tuple[list[Path], list[Step]]:
            copies = self._redirect(mounts, checkout, seen_at, shared, command)
            return copies, mounts.steps() if has_own_root else self._steps_in_slot(mounts, slot)

        held = contextlib.ExitStack()
        try:
            await to_the_end(enter)
            sockets, mounts, engines = await unless_stuck(survey)
            decoys = held.enter_context(contextlib.closing(Decoys(scratch, engines)))
            mounts.swap(decoys.files)
            seen_at = JOB_FOLDER / slot.checkout.name if has_own_root else slot.checkout
            working_copies, steps = await unless_stuck(plan)
            steps += [("show_own_network", "/sys", "")] if has_own_root and has_own_network else []
            launcher = bubblewrap_command(seen_at, own_network=has_own_network, own_ipc=has_own_root)
            yield Launch(
                [*launcher, *self._as_user()],
                seen_at,
                steps,
                has_own_network,
                self._account_ids(),
                lambda path: mounts.is_own(Path(os.path.realpath(path))),
                LateSockets(sockets, mounts, mounts_for),
                self.confined.ports if self.confined else None,
                decoys,
                working_copies,
                sorted(mounts.silent),
            )
        finally:
            held.close()
            await to_the_end(leave)

    def _usable_engines(self, sockets: Iterable[Path]) -> set[Path]:
        """Those that the job could call in a clone. Another account keeps the engines that it may use."""
        found = {path.resolve() for path in engines_among(sockets)} | engine_sockets()
        wanted = (path for path in found if not (self.user or is_within(path, self._isolation.hide)))
        return {path for path in wanted if path.is_socket() and os.access(path, os.W_OK)}

    def _redirect(
        self, mounts: Mounts, checkout: Path, seen_at: Path, shared: Iterable[Path], command: str
    ) -> list[Path]:
        home, origin = home_of(self.user), None if self._tenant.id else self._origin
        named = paths_named_by(command, self.environment(), home) | {*shared}
        tools = self._programs.linked if self._programs else set()
        listed = {path.resolve() for path in self._isolation.shown}
        own = OwnTree(checkout.resolve(), seen_at, origin)
        return redirect_working_copies(mounts, own, paths_reached(named, home), listed, tools)

    def _steps_in_slot(self, mounts: Mounts, slot: Slot) -> list[Step]:
        """A root job may switch accounts, so the slot is open inside it. See journal/other-accounts.md."""
        if slot.folder == slot.checkout or self.user or "SETUID" not in root_capabilities():
            mounts.allow(Access.WRITE, [slot.folder])
            return mounts.steps()
        mounts.allow(Access.OWN, [slot.folder])
        mounts.allow(Access.WRITE, [slot.checkout])
        return [*mounts.steps(), ("open_up", str(slot.folder), "")]

    def _account_ids(self) -> tuple[int, int] | None:
        account = pwd.getpwnam(self.user) if self.user else None
        return account and (account.pw_uid, account.pw_gid)

    def _as_user(self) -> list[str]:
        if not self.user:
            return []
        account = pwd.getpwnam(self.user)
        command = ["setpriv", f"--reuid={account.pw_uid}", f"--regid={account.pw_gid}"]
        return [*command, "--init-groups", "--inh-caps=-all"]

    def _mounts(
        self, shared: Sequence[Path], scratch: Path, sockets: set[Path], *, has_own_root: bool
    ) -> Mounts:
        mounts = Mounts(private_folder(), mount_points(), scratch)
        if confined := self.confined:
            confined.withhold_paths(mounts, sockets, shared)
            sockets = confined.sockets(sockets)
        environment = self.environment()
        give_own_home(mounts, self.user)
        keep_from_machines_tools(mounts, self.user, environment)
        if has_own_root:
            give_own_root(mounts, scratch / ROOT, environment)
        elif Path(tempfile.gettempdir()).resolve() not in homes_of(self.user):
            mounts.exempt([Path(tempfile.gettempdir())])
        if has_own_root:
            sockets = sockets - engines_among(sockets)
            mounts.fix_links(link for path in sockets for link in links_to(path))
        mounts.connect(sockets)
        self._protect_account(mounts)
        mounts.allow(Access.HIDDEN, [*self._hidden, *private_paths()])
        if confined:
            confined.withhold_secret_files(mounts)
        shown = confined.shown if confined else self._isolation.shown
        for path in shown:
            if point := silent_mount_of(path, mounts.silent):
                raise MachineFault(f"{path} is listed for jobs, but the mount at {point} does not answer")
        if missing := [path for path in shown if not os.path.exists(path)]:  # noqa: PTH110
            # A job would make its own, and a lock in that would keep nobody out.
            raise MachineFault(
                f"{missing[0]} is listed for jobs, but does not exist: make it, or drop it from the list"
            )
        mounts.allow(Access.WRITE, shown)
        # A link in place of one would show the next job whatever it leads to.
        mounts.fix_folders(shown)
        mounts.fix_links(link for path in shown for link in links_to(path.absolute()))
        mounts.allow(Access.READ, shared)
        return mounts

    def _protect_account(self, mounts: Mounts) -> None:
        credentials = self._credentials
        assert credentials, "only isolated jobs have mounts"
        credentials.refresh()
        if not (programs := self._programs):
            mounts.allow(Access.READ, self._own_programs)
            mounts.allow(Access.HIDDEN, credentials.paths_kept_from(home_of(self.user)))
            return
        for store in filter(os.path.isfile, credentials.git.stores):
            mounts.freeze_entries(store.resolve().parent)
        mounts.allow(Access.COPY, self._own_programs | programs.installed)
        if os.geteuid():
            # Root's files are nobody's in a user namespace, and ssh refuses to include such a one.
            mounts.allow(Access.COPY, credentials.public_ssh_files())
        mounts.guard(programs.linked)
        mounts.fix_links(programs.links)
        mounts.allow(Access.SCRATCH, [*credentials.paths(), *self._disks, *_session_folder()])
        mounts.allow(Access.SCRATCH, engine_sockets())
        mounts.substitute(credentials.git_file, credentials.git.harmless())
        for file, text in settings_without_logins():
            mounts.substitute(file, text)
        # Through the control groups, a job could freeze or kill the gate's processes.
        mounts.allow(Access.READ, [Path("/sys/fs/cgroup"), Path(tollgate.__file__).parent])


def _machines_sockets() -> set[Path]:
    # The search must first know which mounts to stay out of.
    mount_points()
    return socket_files()


def _why_no_start(launcher: list[str], steps: list[Step]) -> str | None:
    ours, theirs = line_to_init()
    with tempfile.TemporaryFile() as errors:
        with ours, theirs:
            job = subprocess.Popen([*launcher, "true"], stdin=theirs.fileno(), stderr=errors)
            theirs.close()
            if steps and (init := next_sender(ours)) and set_up_sandbox(init, steps, errors.fileno()):
                ours.send(b"\n")
        if not job.wait():
            return None
        errors.seek(0)
        return " ".join(os.fsdecode(errors.read()).split())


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
