"""Connects a sealed job's network to the outside, through pasta, and to the machine's services.

One process, the keeper, starts pasta and runs the relay. Both stay outside the sandbox, where the job can
neither see nor signal them. The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import gc
import os
import resource
import select
import signal
import socket
import subprocess
import time
from collections.abc import Iterable, Sequence
from concurrent.futures.thread import ThreadPoolExecutor
from pathlib import Path

from tollgate.worker.sandbox.mounter import check, libc
from tollgate.worker.sandbox.namespaces import in_child, join, owner_unless_ours
from tollgate.worker.sandbox.relay import Relay, listen_as
from tollgate.worker.sandbox.services import abstract_services, port_services

START_SECONDS = 60
# A service that starts during a job is reached this much later at most.
LOOK_SECONDS = 0.25
READY = b"ready"
PR_SET_PDEATHSIG, CLONE_NEWIPC = 1, 0x08000000
# A new network would have the kernel's defaults. A container lets any account bind any port.
COPIED_SETTINGS = ("ipv4/ip_unprivileged_port_start", "ipv4/ip_local_port_range", "core/somaxconn")


class Network:
    """For the sandbox whose first process is `init`. The caller must always call `close`.

    A service on an abstract socket sees the worker's account, so those are only for a job `as_worker`.
    """

    def __init__(self, init: int, pasta: Sequence[str], *, as_worker: bool) -> None:
        self._line, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._keeper = os.fork()
            if not self._keeper:
                _keep_until_closed(theirs, init, pasta, as_worker=as_worker)

    def why_not_ready(self) -> str | None:
        """Waits until it is ready, or has failed."""
        if not select.select([self._line], [], [], START_SECONDS)[0]:
            return f"pasta did not start within {START_SECONDS} s"
        answer = self._line.recv(4096)
        return None if answer == READY else answer.decode(errors="replace") or "its keeper died"

    @property
    def has_failed(self) -> bool:
        """Since it was ready."""
        return bool(select.select([self._line], [], [], 0)[0])

    def close(self) -> None:
        self._line.close()
        # A keeper that the caller has reaped has no id any more, and its pasta has died with it.
        with contextlib.suppress(ChildProcessError):
            if not os.waitpid(self._keeper, os.WNOHANG)[0]:
                os.kill(self._keeper, signal.SIGKILL)
                os.waitpid(self._keeper, 0)


def _keep_until_closed(line: socket.socket, init: int, pasta: Sequence[str], *, as_worker: bool) -> None:
    """In a new process, which it ends."""
    try:
        os.setsid()
        signal.set_wakeup_fd(-1)
        for number in (signal.SIGCHLD, signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
            signal.signal(number, signal.SIG_DFL)
        # The caller's pipes and locks must end with the caller. None of its objects may close a new file.
        gc.freeze()
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        nothing = os.open(os.devnull, os.O_RDWR)
        for descriptor in map(int, os.listdir("/proc/self/fd")):  # noqa: PTH208
            if descriptor not in (line.fileno(), nothing):
                os.dup2(nothing, descriptor, inheritable=False)
        _keep(line, init, pasta, as_worker=as_worker)
    except Exception as error:
        line.send(str(error).encode(errors="replace")[:4096])
    finally:
        os._exit(1)


def _keep(line: socket.socket, init: int, command: Sequence[str], *, as_worker: bool) -> None:
    network = os.open(f"/proc/{init}/ns/net", os.O_RDONLY)
    owner = owner_unless_ours(network)
    in_child(lambda: _adjust(owner, network), line.fileno())
    # Pasta drops the capability to open a root process's namespace, and closes any further descriptor.
    pasta = subprocess.Popen(
        [*command, "--netns", "/proc/self/fd/0", "--pid", "/proc/self/fd/1"]
        + ([] if owner is None else ["--userns", f"/proc/{init}/ns/user"]),
        stdin=network,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        bufsize=0,
        preexec_fn=lambda: libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
    )
    if owner is not None:
        join(owner)
    # By that, the git server of `up` knows a job's connection. Pasta does the same by itself.
    check(libc.unshare(CLONE_NEWIPC), "unshare")
    # Only this thread is in the job's network.
    inside = ThreadPoolExecutor(1)
    inside.submit(join, network).result()
    relay = Relay(lambda services: inside.submit(listen_as, services).result())
    lasting = abstract_services() if as_worker else set()
    relay.offer(lasting | port_services())

    assert pasta.stdout
    _wait_until_ready(pasta.stdout)
    line.send(READY)

    events, look_at = select.poll(), time.monotonic() + LOOK_SECONDS
    for each in (line, pasta.stdout, relay):
        events.register(each, select.POLLIN)
    while True:
        ready = dict(events.poll(LOOK_SECONDS * 1000))
        if line.fileno() in ready or (pasta.stdout.fileno() in ready and not pasta.stdout.read(4096)):
            return
        relay.serve()
        if time.monotonic() >= look_at:
            relay.offer(lasting | port_services())
            look_at = time.monotonic() + LOOK_SECONDS


def _wait_until_ready(output: Iterable[bytes]) -> None:
    """Pasta writes its id once the network is set up."""
    said = []
    for line in output:
        if line.strip().isdigit():
            return
        if b"syslog" not in line:
            said.append(line.decode(errors="replace").strip())
    raise OSError("pasta ended: " + "; ".join(said))


def _adjust(owner: int | None, network: int) -> bool:
    folder = Path("/proc/sys/net")
    settings = {name: (folder / name).read_bytes() for name in COPIED_SETTINGS}
    # Or else nothing could bind the link's own IPv6 address for the first two seconds.
    settings["ipv6/conf/default/accept_dad"] = b"0"
    if owner is not None:
        join(owner)
    join(network)
    for name, value in settings.items():
        # A container's /proc/sys is read-only.
        with contextlib.suppress(OSError):
            (folder / name).write_bytes(value)
    return True
