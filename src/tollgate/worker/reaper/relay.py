"""Answers in a job's network at exactly the addresses of the machine's services, and passes the traffic on.

A client of `localhost` is thus refused on ::1 where it would be on the machine, and tries 127.0.0.1.
"""

import contextlib
import select
import socket
import struct
import threading
from collections.abc import Callable

from tollgate.worker.reaper.services import Service

CHUNK_BYTES, BURST_BYTES = 2**17, 2**23
# A client of a service for datagrams is forgotten after such a silence.
IDLE_SECONDS = 120
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
# The ends of the job's connections on which it has not yet said all.
_sending: set[socket.socket] = set()


def make_room_for_bursts(receiver: socket.socket) -> None:
    """It gets as much as the machine allows any socket."""
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BURST_BYTES)


def listen_as(services: list[Service]) -> dict[Service, socket.socket]:
    """Listens at the services' addresses, in the calling thread's network.

    It leaves out an address that the job has taken, or does not have.
    """
    listeners = {}
    for service in services:
        listener = socket.socket(service.family, service.kind)
        try:
            if service.kind == socket.SOCK_STREAM:
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            else:
                make_room_for_bursts(listener)
            if service.family == socket.AF_INET6:
                listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, service.is_ipv6_only)
            listener.bind(service.address)
            if service.kind == socket.SOCK_STREAM:
                listener.listen(socket.SOMAXCONN)
            listener.setblocking(False)
            listeners[service] = listener
        except OSError:
            listener.close()
    return listeners


class Relay:
    """Its thread must be in the machine's network. `listen` is `listen_as`, run in the job's."""

    def __init__(self, listen: Callable[[list[Service]], dict[Service, socket.socket]]) -> None:
        self._listen = listen
        self._offered: set[Service] = set()
        self._listeners: dict[int, tuple[Service, socket.socket]] = {}
        self._senders: dict[tuple[Service, object], socket.socket] = {}
        self._ready = select.epoll()

    def fileno(self) -> int:
        """It is readable when `serve` has work."""
        return self._ready.fileno()

    def offer(self, services: set[Service]) -> None:
        """Exactly these, from now on."""
        for descriptor, (service, listener) in list(self._listeners.items()):
            if service not in services:
                del self._listeners[descriptor]
                self._ready.unregister(descriptor)
                listener.close()
        # A service on every address comes before one on a single address, which it covers.
        new = sorted(services - self._offered, key=lambda each: each.address[0] not in ("0.0.0.0", "::"))
        for service, listener in self._listen(new).items():
            self._listeners[listener.fileno()] = service, listener
            self._ready.register(listener, select.EPOLLIN)
        self._offered = services

    def serve(self) -> None:
        for descriptor, _ in self._ready.poll(0):
            service, listener = self._listeners[descriptor]
            if service.kind == socket.SOCK_STREAM:
                with contextlib.suppress(ConnectionError, BlockingIOError):
                    in_background(_connect, still_sending(listener.accept()[0]))
            else:
                with contextlib.suppress(OSError):
                    self._pass_datagram(service, listener)

    def _pass_datagram(self, service: Service, listener: socket.socket) -> None:
        data, client = listener.recvfrom(CHUNK_BYTES)
        if not (sender := self._senders.get((service, client))):
            sender = socket.socket(service.family, socket.SOCK_DGRAM)
            host, port = listener.getsockname()[:2]
            # A local client's own address is the one that it called.
            sender.connect((client[0] if host in ("0.0.0.0", "::") else host, port))
            sender.settimeout(IDLE_SECONDS)
            make_room_for_bursts(sender)
            self._senders[service, client] = sender
            in_background(self._return_datagrams, service, listener, client)
        sender.send(data)

    def _return_datagrams(self, service: Service, listener: socket.socket, client: tuple[str, int]) -> None:
        with self._senders[service, client] as sender:
            with contextlib.suppress(OSError):
                while True:
                    listener.sendto(sender.recv(CHUNK_BYTES), client)
            del self._senders[service, client]


def still_sending(client: socket.socket) -> socket.socket:
    _sending.add(client)
    return client


def is_sending() -> bool:
    return bool(_sending)


def in_background(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def _connect(client: socket.socket) -> None:
    with client, socket.socket(client.family) as server:
        if server.connect_ex(client.getsockname()):
            _sending.discard(client)
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
        else:
            join_ends(client, server)


def join_ends(client: socket.socket, server: socket.socket) -> None:
    """Returns once both have said all."""
    if client.family != socket.AF_UNIX:
        for end in (client, server):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    replies = threading.Thread(target=_copy, args=(server, client), daemon=True)
    replies.start()
    _copy(client, server)
    _sending.discard(client)
    replies.join()


def _copy(source: socket.socket, target: socket.socket) -> None:
    """Passes on the end of the data, and a reset, as the one or the other."""
    while True:
        try:
            data = source.recv(CHUNK_BYTES)
        except OSError:
            target.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            # That wakes the other thread, and sends nothing.
            with contextlib.suppress(OSError):
                target.shutdown(socket.SHUT_RD)
            return
        try:
            if not data:
                target.shutdown(socket.SHUT_WR)
                return
            target.sendall(data)
        except OSError:
            # The other thread still passes on what the target said before it left.
            return
