"""The machines that a cell has lately refused for their protocol, for each gate's status to name."""

import structlog

from tollgate.protocol.connection import BEATS_PER_LEASE
from tollgate.protocol.messages import Refused

log = structlog.get_logger()

# A refused machine dials again at about every beat.
KEPT_BEATS = BEATS_PER_LEASE
MOST_KEPT = 1000


class Refusals:
    def __init__(self) -> None:
        # By the peer: why, and the beat at which it is forgotten.
        self._machines: dict[str, tuple[str, int]] = {}
        self._leaders: dict[str, tuple[str, int]] = {}
        self._beats = 0
        self.told = Refused(reasons=())

    def note_machine(self, name: str, why: str) -> None:
        self._note(self._machines, name, why)

    def forget_machine(self, name: str) -> None:
        self._machines.pop(name, None)

    def note_leader(self, url: str, why: str) -> None:
        self._note(self._leaders, url, why)

    def beat(self) -> Refused | None:
        """Returns what the leaders must hear, if that has changed."""
        self._beats += 1
        for peers in (self._machines, self._leaders):
            for name in [name for name, (_, until) in peers.items() if until < self._beats]:
                del peers[name]
        news = Refused(reasons=tuple(sorted(why for why, _ in self._machines.values())))
        if news == self.told:
            return None
        self.told = news
        return news

    def _note(self, peers: dict[str, tuple[str, int]], name: str, why: str) -> None:
        if name not in peers:
            if len(peers) >= MOST_KEPT:
                return
            log.warning("refused a peer", error=why)
        peers[name] = why, self._beats + KEPT_BEATS
