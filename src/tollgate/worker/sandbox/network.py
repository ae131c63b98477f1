"""Connects a sealed job's network to the outside, and to the machine's services.

One process, the keeper, does both. It stays outside the sandbox, where the job can neither see nor signal it.
The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import gc
import os
import resource
import select
import signal
import socket
import threading
import time
from concurrent.futures.thread import ThreadPoolExecutor

from tollgate.worker.sandbox.interface import Uplink
from tollgate.worker.sandbox.mounter import check, libc
from tollgate.worker.sandbox.namespaces import join, owner_unless_ours
from tollgate.worker.sandbox.outbound import Outbound, open_listener
from tollgate.worker.sandbox.relay import Relay, is_sending, listen_as
from tollgate.worker.sandbox.services import Ports, abstract_services, port_services

ANSWER_SECONDS = 60
# A service that starts during a job is reached this much later at most.
LOOK_SECONDS = 0.25
# What a job has sent just before its end gets this long to leave.
DRAIN_SECONDS, DRAIN_POLL_SECONDS = 2.0, 0.002
STACK_BYTES = 2**18
READY, ENDING = b"ready", b"ending"
CLONE_NEWIPC = 0x08000000


class Network:
    """For the sandbox whose first process is `init`. The caller must always call `close`.

    `account` has the ids of the job's user and group, if that is not the worker's account. A try has
    `only_ports`: it reaches no other service of the machine, but for its name server.
    """

    def __init__(self, init: int, account: tuple[int, int] | None = None, only_ports: Ports = None) -> None:
        self._line, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._keeper = os.fork()
            if not self._keeper:
                _keep_until_closed(theirs, init, account, only_ports)

    def why_not_ready(self) -> str | None:
        """Waits until it is ready, or has failed."""
        if not select.select([self._line], [], [], ANSWER_SECONDS)[0]:
            return f"it was not ready within {ANSWER_SECONDS} s"
        answer = self._line.recv(4096)
        return None if answer == READY else answer.decode(errors="replace") or "its keeper died"

    def close(self) -> bool:
        """Returns whether the keeper has served until now."""
        has_lasted = False
        with self._line, contextlib.suppress(OSError):
            self._line.shutdown(socket.SHUT_WR)
            if select.select([self._line], [], [], ANSWER_SECONDS)[0]:
                has_lasted = self._line.recv(4096) == ENDING
                select.select([self._line], [], [], DRAIN_SECONDS)
        # A keeper that the caller has reaped has no id any more.
        with contextlib.suppress(ChildProcessError):
            if not os.waitpid(self._keeper, os.WNOHANG)[0]:
                os.kill(self._keeper, signal.SIGKILL)
                os.waitpid(self._keeper, 0)
        return has_lasted


def _keep_until_closed(
    line: socket.socket, init: int, account: tuple[int, int] | None, only_ports: Ports
) -> None:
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
        threading.stack_size(STACK_BYTES)
        # A connection that went unserved would pass for the job's own failure.
        threading.excepthook = lambda _: os._exit(1)
        _keep(line, init, account, only_ports)
    except Exception as error:
        line.send(str(error).encode(errors="replace")[:4096])
    finally:
        os._exit(1)


def _keep(line: socket.socket, init: int, account: tuple[int, int] | None, only_ports: Ports) -> None:
    network, uplink = os.open(f"/proc/{init}/ns/net", os.O_RDONLY), Uplink()
    if (owner := owner_unless_ours(network)) is not None:
        join(owner)
    # By that, the git server of `up` knows a job's connection.
    check(libc.unshare(CLONE_NEWIPC), "unshare")
    # Only this thread is in the job's network.
    inside = ThreadPoolExecutor(1)
    inside.submit(join, network).result()
    relay = Relay(lambda services: inside.submit(listen_as, services).result())
    # Such a service would take the job for the worker.
    lasting = set() if account or only_ports is not None else abstract_services()
    tap = inside.submit(uplink.imitate).result()
    relay.offer(lasting | port_services(only_ports))
    outbound = Outbound(tap, uplink.mac, inside.submit(open_listener).result(), only_ports)
    if account:
        # The machine's sockets are then the job's own to a firewall.
        libc.setfsgid(account[1])
        libc.setfsuid(account[0])
    line.send(READY)

    events, look_at = select.poll(), time.monotonic() + LOOK_SECONDS
    for each in (line, relay, outbound):
        events.register(each, select.POLLIN)
    while line.fileno() not in (ready := dict(events.poll(LOOK_SECONDS * 1000))):
        for part in (relay, outbound):
            if part.fileno() in ready:
                part.serve()
        if time.monotonic() >= look_at:
            relay.offer(lasting | port_services(only_ports))
            look_at = time.monotonic() + LOOK_SECONDS

    events.unregister(line)
    line.send(ENDING)
    give_up_at = time.monotonic() + DRAIN_SECONDS
    while (events.poll(0) or is_sending()) and time.monotonic() < give_up_at:
        relay.serve()
        outbound.serve()
        events.poll(DRAIN_POLL_SECONDS * 1000)
