"""The keeper's one loop. It has no thread for a connection, so their number is bound by memory alone."""

import errno
import io
import select
import socket
from collections.abc import Callable

End = socket.socket | io.FileIO
# It gets the events that have occurred, and returns whether it may have more to do at once.
Handler = Callable[[int], bool | None]
# So many packets or calls are taken from one source before anything else is looked at.
BURST = 64
RETRY_SECONDS = 0.005


class Loop:
    def __init__(self) -> None:
        # Every descriptor that lasts is here, so that they can be counted.
        self.ends: dict[int, tuple[End, int, Handler | None]] = {}
        # It is called before each handler, which may then open a few descriptors.
        self.make_room: Callable[[], None] = lambda: None
        self._ready = select.epoll()
        self._retries: list[Callable[[], None]] = []

    def watch(self, end: End, handler: Handler | None = None, events: int = select.EPOLLIN) -> None:
        """Without a handler or events, the loop only holds it."""
        number, events = end.fileno(), events if handler else 0
        before = self.ends[number][1] if number in self.ends else 0
        self.ends[number] = end, events, handler
        if events != before:
            if before and events:
                self._ready.modify(number, events)
            elif events:
                self._ready.register(number, events)
            else:
                self._ready.unregister(number)

    def close(self, end: End) -> None:
        self.watch(end)
        del self.ends[end.fileno()]
        end.close()

    def keep_only(self, kept: set[End]) -> None:
        """For a new process, which shares its parent's epoll and so must not change it."""
        ends, self.ends, self._retries = self.ends, {}, []
        self._ready.close()
        self._ready, self.make_room = select.epoll(), lambda: None
        for end, events, handler in ends.values():
            if end in kept:
                self.watch(end, handler, events)
            else:
                end.close()

    def turn(self, seconds: float) -> bool:
        """Waits that long at most. Returns whether anything was ready."""
        found = self._ready.poll(min(seconds, RETRY_SECONDS) if self._retries else seconds)
        for end, number, events in [(self.ends[number][0], number, events) for number, events in found]:
            for _ in range(BURST):
                self.make_room()
                # An earlier handler may have closed it, and another socket may have its number by now.
                present, wanted, handler = self.ends.get(number, (None, 0, None))
                try:
                    if not (present is end and wanted and handler and handler(events)):
                        break
                except BlockingIOError:
                    break
        retries, self._retries = self._retries, []
        for retry in retries:
            retry()
        return bool(found)

    def connect(self, client: socket.socket, address: object, then: Callable[[int], None]) -> None:
        """`then` gets the error's number, or 0."""

        def finish(_: int) -> None:
            self.watch(client)
            then(client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))

        client.setblocking(False)
        self.watch(client)
        error = client.connect_ex(address)  # type: ignore[arg-type]
        if error == errno.EINPROGRESS:
            self.watch(client, finish, select.EPOLLOUT)
        elif error == errno.EAGAIN:
            # A Unix socket's backlog is full, and no event tells when it has room.
            self._retries.append(lambda: self.connect(client, address, then))
        else:
            then(error)
