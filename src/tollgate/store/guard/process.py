"""One etcd process. It listens only on Unix sockets in the working directory, which is the member's."""

import asyncio
import contextlib
import ctypes
import fcntl
import os
import re
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from pathlib import Path

import msgspec

from tollgate.base.errors import TollgateError
from tollgate.store.backend import MAX_VALUE_BYTES
from tollgate.store.disk import sync
from tollgate.store.guard.rules import Log

DATA = Path("etcd")
SET_ASIDE = Path("etcd.set-aside")
CLIENT_SOCKET = "client:2379"
HEARTBEAT_MS, ELECTION_MS = 70, 700
STOP_SECONDS = 2.0
PR_SET_PDEATHSIG = 1
# Raft logs this once, after etcd has read its log and cut off any torn write.
LOG_END = re.compile(r"newRaft .* lastindex: (\d+), lastterm: (\d+)\]")
# And etcd this, once it has indexed its rows, which takes seconds for each million.
LOADED = "now serving peer"
# Warnings that repeat for as long as a member is away, which the guard reports once.
ROUTINE = re.compile(
    "streaming connection|prober detected|failed to (reach|get version|publish|lock file)|simple token"
)


class Line(msgspec.Struct):
    level: str
    msg: str
    error: str = ""
    cluster: str = msgspec.field(default="", name="cluster-id")


def find_etcd() -> Path:
    wanted = os.environ.get("TOLLGATE_ETCD", "etcd")
    if not (found := shutil.which(wanted)):
        raise TollgateError(f"can't find {wanted}: install etcd, or set TOLLGATE_ETCD to its path")
    said = subprocess.run(
        [found, "--version"], capture_output=True, text=True, errors="replace", timeout=60
    ).stdout
    if not (match := re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", said)):
        raise TollgateError(f"{found} is not etcd")
    version = tuple(map(int, match.groups()))
    # Early 3.4 releases send no reply over 4 MiB, or refuse reads at the quota.
    # Early 3.5 releases can apply a write twice, or not at all, after a crash.
    if version < (3, 4, 20) or (3, 5, 0) <= version < (3, 5, 6):
        raise TollgateError(
            f"{found} is {match[0]}, and the store needs 3.4.20, 3.5.6 or a later release of either"
        )
    return Path(found).absolute()


def check_members(urls: Mapping[str, str]) -> None:
    if len({*map(str.lower, urls)}) < len(urls) or len({*urls.values()}) < len(urls):
        raise TollgateError("the members in cluster.stores need different addresses and names, case aside")


def peer_socket(name: str) -> str:
    """In a member's directory: its own etcd's socket, or the mouth of the tunnel to that other member."""
    return f"{name.lower()}:2380"


def lock_folder(folder: Path) -> None:
    """The lock lasts for the life of this process."""
    try:
        fcntl.flock(os.open(folder, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise TollgateError(f"a store member is running in {folder}") from None


def has_log(folder: Path = Path()) -> bool:
    return any((folder / DATA).glob("member/wal/*.wal"))


def clear_disk() -> None:
    """Leaves an empty data directory that outlasts a power loss. The last one is kept, for diagnosis."""
    if DATA.exists():
        shutil.rmtree(SET_ASIDE, ignore_errors=True)
        DATA.rename(SET_ASIDE)
    DATA.mkdir()
    (DATA / "member").mkdir()
    sync(DATA)
    sync(Path())
    # A parent that can't be read was not changed by this process.
    with contextlib.suppress(PermissionError):
        sync(Path(".."))


def arguments(name: str, names: Sequence[str], quota_bytes: int, founding: str | None = None) -> list[str]:
    settings = {
        "name": name,
        "data-dir": DATA,
        "listen-client-urls": f"unix://{CLIENT_SOCKET}",
        "advertise-client-urls": f"unix://{CLIENT_SOCKET}",
        "listen-peer-urls": f"unix://{peer_socket(name)}",
        "initial-advertise-peer-urls": f"unix://{peer_socket(name)}",
        "initial-cluster": ",".join(f"{member}=unix://{peer_socket(member)}" for member in names),
        "initial-cluster-state": "new" if founding else "existing",
        "initial-cluster-token": founding or "unused",
        "heartbeat-interval": HEARTBEAT_MS,
        "election-timeout": ELECTION_MS,
        # Without it, a member that waits would raise its term, and depose the leader as it rejoins.
        "pre-vote": "true",
        # Entries since the last snapshot stay in memory, and are replayed at a start.
        "snapshot-count": 10_000,
        "max-request-bytes": 2 * MAX_VALUE_BYTES,
        "quota-backend-bytes": quota_bytes,
        # A backup reads one revision, so it has to finish within this time.
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "10m",
        "logger": "zap",
        "log-outputs": "stderr",
    }
    return [f"--{flag}={value}" for flag, value in settings.items()]


class Etcd:
    def __init__(self, process: asyncio.subprocess.Process, warn: Callable[[Line], None]) -> None:
        self._warn = warn
        self._process = process
        self.log_end: asyncio.Future[Log] = asyncio.Future()
        self.last_words = ""
        self.ended = asyncio.create_task(self._follow())

    async def _follow(self) -> int:
        cluster, end = 0, None
        while self._process.stdout and (text := await self._process.stdout.readline()):
            try:
                line = msgspec.json.decode(text, type=Line)
            except msgspec.DecodeError:
                line = Line("error", text.decode(errors="replace").rstrip())
            if line.cluster and not cluster:
                cluster = int(line.cluster, 16)
            end = end or LOG_END.match(line.msg)
            if cluster and end and line.msg.startswith(LOADED) and not self.log_end.done():
                self.log_end.set_result(Log(cluster, term=int(end[2]), index=int(end[1])))
            if line.level in ("panic", "fatal", "error"):
                self.last_words = self.last_words or f"{line.msg} {line.error}".strip()[:300]
            if line.level not in ("debug", "info") and not ROUTINE.search(line.msg):
                self._warn(line)
        return await self._process.wait()

    async def hand_over(self) -> None:
        """Asks etcd to stop, which makes a leader pass its leadership on first."""
        with contextlib.suppress(ProcessLookupError):
            self._process.terminate()
        await asyncio.wait([self.ended], timeout=STOP_SECONDS)


@contextlib.asynccontextmanager
async def run_etcd(
    program: Path, flags: Sequence[str], warn: Callable[[Line], None] = lambda line: None
) -> AsyncIterator[Etcd]:
    prctl, guard = ctypes.CDLL(None).prctl, os.getpid()

    def die_with_guard() -> None:
        prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != guard:
            os._exit(1)

    # etcd does not clear away the socket of one that was killed.
    Path(CLIENT_SOCKET).unlink(missing_ok=True)
    process = await asyncio.create_subprocess_exec(
        program,
        *flags,
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        limit=2**24,
        # etcd takes settings from ETCD_* variables, and honours proxy variables.
        env={name: os.environ[name] for name in ("PATH", "GOMAXPROCS") if name in os.environ},
        preexec_fn=die_with_guard,
    )
    etcd = Etcd(process, warn)
    try:
        yield etcd
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
