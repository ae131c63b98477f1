"""Every reason for merging to pause. A new leader works out again all that are not in the state."""

from tollgate.base.config import Config
from tollgate.core.model import PauseKind
from tollgate.core.state import State

MAX_BACKOFF_SECONDS = 30.0


class Pauses:
    def __init__(self, config: Config, state: State) -> None:
        self._config, self._state = config, state
        self.min_workers = max(config.queue.min_workers or 0, config.shards)
        self.workers = 0
        self.machines = 0
        self.pool_counted = False
        # Until the origin was read in this term, main may not be what the state says.
        self.origin_down: str | None = "the origin has not been read yet"
        self.main_seen = False
        self.refusal: str | None = None
        self.retry_at = 0.0
        self._refusals = 0
        self._refused_head = 0

    def push_refused(self, now: float, message: str) -> None:
        self.refusal, self._refused_head = message, self._state.queue[0]
        self.retry_at = now + min(2.0 ** min(self._refusals, 10), MAX_BACKOFF_SECONDS)
        self._refusals += 1

    def forget_stale_refusal(self, now: float) -> None:
        """The refused change has landed, or is no longer first, or main is another."""
        state = self._state
        # The clock may have gone back.
        self.retry_at = min(self.retry_at, now + MAX_BACKOFF_SECONDS)
        refused = state.child(state.root, self._refused_head) if self.refusal else None
        if not (refused and state.queue[0] == self._refused_head and state.passed(refused)):
            self.refusal, self._refusals, self.retry_at = None, 0, 0.0

    @property
    def may_build(self) -> bool:
        return self.main_seen and self.workers >= self.min_workers and self._state.paused_over is None

    def may_decide(self, *, urgent: bool) -> bool:
        held = self._state.restore_pause or (self._state.paused is not None and not urgent)
        return self.may_build and not (held or self.origin_down or self._config.repo.dry_run)

    @property
    def reason(self) -> str | None:
        return pause[1] if (pause := self.pause) else None

    @property
    def pause(self) -> tuple[PauseKind, str] | None:
        """The most pressing of the pauses that hold, with its reason in words."""
        state = self._state
        if state.restore_pause:
            also = "" if state.paused is None else f" It is also paused for this: {state.paused}"
            return "restored", state.restore_pause + also
        if state.paused is not None:
            return "admin" if state.paused_over is None else "deadly_builds", state.paused
        if self.origin_down:
            return "origin", self.origin_down
        if not self.pool_counted:
            return "counting_workers", "the new leader is counting the workers"
        if self.workers < self.min_workers:
            return "too_few_workers", f"too few workers: {self.workers} live, {self.min_workers} needed"
        if self.refusal:
            return "push_refused", f"the origin refused to take change {self._refused_head}: {self.refusal}"
        if state.health == "red":
            return "red_main", "main itself fails its tests: promote a fix, or push one"
        if self._config.repo.dry_run:
            return "dry_run", "dry run: changes are built, and none is landed or failed"
        return None
