"""Shards that a later leader ordered. This leader stops them as it does any stray, but only after a lease."""

from tollgate.protocol.messages import Held


class Handover:
    def __init__(self, epoch: int, lease_seconds: float) -> None:
        self._epoch, self._lease = epoch, lease_seconds
        # The workers that obey a later leader, and until when they are left alone.
        self._deferred: set[str] = set()
        self._deferring_until: float | None = None

    def spares(self, worker: str, held: Held, now: float) -> bool:
        """Whether to leave the shard alone for now. If so, `expire` returns its worker later."""
        if held.epoch > self._epoch:
            # This leader has most likely been deposed, and is about to find out.
            self._deferring_until = self._deferring_until or now + self._lease
            if now < self._deferring_until:
                self._deferred.add(worker)
                return True
        return False

    def expire(self, now: float) -> list[str]:
        """Returns the workers that are spared no longer."""
        workers: list[str] = []
        if self._deferring_until is not None and self._deferring_until <= now:
            workers += sorted(self._deferred)
            self._deferred.clear()
        return workers
