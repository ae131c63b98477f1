"""When main lost which commits. A request from before that must not bring them back."""

import asyncio
import time
from collections.abc import Sequence

from msgspec import Struct

from tollgate.forge.interface import Commits, Forge
from tollgate.forge.memory import Memory
from tollgate.forge.ownership import FIRST_LOG_SECONDS, covers_if_known


class _Main(Struct, frozen=True):
    commit: str = ""
    # By the forge's clock, up to when its log of pushes has been read.
    at: int = 0


class _Lost(Struct, frozen=True):
    # By the forge's clock: when that happened, or else when the gate noticed.
    at: int = 0
    is_as_noticed: bool = False


class Rewinds:
    def __init__(self, forge: Forge, commits: Commits, memory: Memory) -> None:
        self._forge, self._commits, self._memory = forge, commits, memory
        self._lock = asyncio.Lock()
        self._main = _Main()
        self._log_read_at = 0.0

    async def follow_main(self) -> str:
        """Returns main's commit."""
        async with self._lock:
            if not self._main.commit:
                (self._main,) = (await self._memory.recall("progress", ["main"], _Main)).values()
            if (main := self._commits.main()) != (earlier := self._main.commit):
                if earlier:
                    await self._note_lost(earlier, _Lost(self._now(), is_as_noticed=True))
                await self._keep(_Main(main, self._main.at or self._now() - FIRST_LOG_SECONDS))
            return main

    async def obstacle(self, covers: Sequence[str], asked_at: float) -> str:
        await self.follow_main()
        await self._read_log()
        return await self.known_obstacle(covers, asked_at)

    async def known_obstacle(self, covers: Sequence[str], asked_at: float) -> str:
        """For a landing, during which main can't be read."""
        await self.follow_main()
        for commit, lost in (await self._memory.recall("lost", covers, _Lost)).items():
            # One that would bring in nothing is back on main.
            if lost.at >= asked_at and await covers_if_known(self._commits, commit) != ():
                return (
                    f"it would bring back commit {commit[:10]}, which was taken off main since it was asked"
                    " for: rebase it, or ask again if that commit is to land"
                )
        return ""

    async def _read_log(self) -> None:
        """A commit may have come and gone between two readings of main. Callers share a reading."""
        asked_at = time.monotonic()
        async with self._lock:
            if self._log_read_at > asked_at:
                return
            began, now = time.monotonic(), self._now()
            pushes = await self._forge.pushes_to_main(self._main.at)
            # By commit, when it last stopped being main's tip. The log may lack the push that replaced it.
            tips = dict[str, int]()
            for push in pushes:
                tips |= {push.before: int(push.at), push.after: now}
            if lost := await self._commits.lost_from([*filter(None, tips)]):
                # The log may be ahead of the gate.
                await self._commits.confirm_main()
                for tip in tips.keys() & lost:
                    await self._note_lost(tip, _Lost(tips[tip]))
            await self._keep(_Main(self._main.commit, now))
            self._log_read_at = began

    async def _note_lost(self, tip: str, loss: _Lost) -> None:
        known = await self._memory.recall("lost", await self._commits.lost_from([tip]), _Lost)
        outdated = (commit for commit, each in known.items() if each.at < loss.at or each.is_as_noticed)
        await self._memory.keep("lost", dict.fromkeys(outdated, loss))

    async def _keep(self, main: _Main) -> None:
        await self._memory.keep("progress", {"main": main})
        self._main = main

    def _now(self) -> int:
        return int(self._forge.clock.earliest(time.time()))
