"""Ties a change to its pull request, and says when the pull request no longer allows it."""

import re
from typing import Protocol

from tollgate.base.config import ForgeSettings
from tollgate.forge.interface import Pull, Ruling
from tollgate.forge.timeline import Signal, Timeline


class Approved(Protocol):
    """A change, from the gate's state or from its API."""

    id: int
    commit: str
    key: str
    pull: int | None
    approved_at: float
    urgent: bool


class Terms:
    def __init__(self, forge: str, settings: ForgeSettings, branch: str) -> None:
        self._forge, self._settings, self.branch = forge, settings, branch

    def timeline(self, pull: Pull) -> Timeline:
        return Timeline(pull, self._settings)

    def key(self, pull: Pull, signal: Signal) -> str:
        return f"{self._forge}/{pull.number}/{signal.event.id}"

    def number_of(self, change: Approved) -> int | None:
        """The pull request that the change was queued for. Format 1 has it only in the key."""
        match = re.fullmatch(rf"{self._forge}/([0-9]{{1,18}})/[^/]+", change.key)
        return change.pull or (int(match[1]) if match else None)

    def is_in_play(self, pull: Pull) -> bool:
        return pull.state == "open" and pull.target == self.branch

    def objection(self, pull: Pull, ruling: Ruling, change: Approved) -> str:
        """Why a queued change must be withdrawn. What is only pending is no reason."""
        if pull.state != "open":
            return "the pull request was closed"
        if pull.target != self.branch:
            return f"the target changed to {pull.target}"
        if pull.head != change.commit:
            return f"{pull.head[:10]} was pushed after the approval"
        timeline = self.timeline(pull)
        signals = timeline.signals(ruling.mergers)
        if any(not signal.void for signal in signals):
            return ruling.refusal
        if not change.key.startswith(f"{self._forge}/"):
            reset = timeline.reset_since(change.approved_at, ruling.mergers)
            return reset or ruling.refusal or self.lacks_merger(pull, ruling)
        own = [signal for signal in signals if self.key(pull, signal) == change.key] or signals
        return own[-1].void if own else "the approval was edited or deleted"

    def lacks_merger(self, pull: Pull, ruling: Ruling) -> str:
        """For an approval by a token, which is nobody on the forge."""
        if ruling.restricted and not self.timeline(pull).is_vouched_for(ruling.mergers):
            return "none of those who may merge into the branch has approved it"
        return ""
