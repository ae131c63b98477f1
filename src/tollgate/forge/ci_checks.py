"""Follows the named checks of the builds that a team's CI runs, by webhook and with polling behind it.

A webhook can start or fail a check. It passes only by a reading of the commit's whole history, which also
shows the failures that the gate never heard of. See journal/checks-from-the-forge.md.
"""

import asyncio
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from tollgate.base.config import Ci
from tollgate.forge.ci_reports import CheckResult, CheckSource, is_by, of_one_job, outcome
from tollgate.forge.jenkins import Jenkins
from tollgate.forge.troubles import Troubles
from tollgate.runtime.tasks import race

READ_AT_ONCE = 4
MOST_STRAYS = 5
# Readings of ended builds are so many times further apart than those of running ones.
SPARE_GAPS = 20
# With no quota to spare, each poll still reads so many of the oldest builds, and the one unread for longest.
ALWAYS_POLLED = 2
# A workflow ends a moment after its last job, and no webhook tells the gate of that.
SECOND_LOOK_SECONDS = 3.0


@dataclass
class _Watch:
    tell: Callable[[list[CheckResult]], None]
    results: dict[str, CheckResult] = field(default_factory=dict)
    # The checks that have passed, by a webhook or a reading.
    said_to_pass: set[str] = field(default_factory=set)
    # The webhooks of its other checks may have gone to the last leader.
    is_adopted: bool = False
    read_at: float = 0.0


class ForgeChecks:
    def __init__(
        self, source: CheckSource, ci: Ci, poll_seconds: float, jenkins: Jenkins | None = None
    ) -> None:
        assert ci.account
        self._jenkins = jenkins
        self._source, self._names, self._account = source, ci.checks, ci.account
        self.poll_seconds = poll_seconds
        self._watched: dict[str, _Watch] = {}
        self._due = asyncio.Queue[str]()
        self._troubles = Troubles()
        # Gets a webhook's news of a named check on any other commit.
        self.on_unwatched: Callable[[str, CheckResult], None] = lambda commit, result: None

    @property
    def notices(self) -> list[str]:
        return self._troubles.notices if self._watched else [*filter(None, [self._troubles.of("passes")])]

    def watch(
        self, commit: str, on_results: Callable[[list[CheckResult]], None], *, is_adopted: bool = False
    ) -> None:
        """`on_results` gets one result for each named check that has shown itself, whenever they change."""
        self._watched.setdefault(commit, _Watch(on_results, is_adopted=is_adopted))

    def forget(self, commit: str) -> None:
        self._watched.pop(commit, None)
        self._source.forget(commit)

    async def cancel(self, commit: str) -> None:
        await self._source.cancel(commit)

    async def read(self, commit: str) -> list[CheckResult]:
        """Asks the forge now. Whoever watches the commit is told too."""
        return self._note(commit, await self._ask(commit, is_last=True))

    async def read_again(self, commit: str) -> list[list[CheckResult]] | None:
        """The history of each named check of a build that has ended. None if the forge fails."""
        histories = None
        with self._troubles.noting("passes"):
            histories = await self._histories(commit)
        self._source.forget(commit)
        return histories

    async def said_to_pass(self, commit: str) -> set[str]:
        """The named checks that have a plain `success`, whatever came later and whether or not it counts."""
        statuses = (each for history in await self._histories(commit) for each in history if not each.run)
        return {each.name for each in statuses if each.said == "success"}

    async def until_spare_turn(self) -> None:
        await asyncio.sleep(SPARE_GAPS * self._source.poll_gap_seconds)
        while not self._source.has_spare_quota:
            await asyncio.sleep(self.poll_seconds)

    async def strays(self, commit: str) -> list[str]:
        """Why some of what was reported on the commit does not count."""
        history = await self._source.history(commit)
        by_others = [
            f"`{each.name}` comes from {each.by or 'a deleted account'}, and ci.account is {self._account}"
            for each in history
            if each.name in self._names and not is_by(each, self._account)
        ]
        unnamed = [
            f"{each.by} reported `{each.name}`, which is not in ci.checks"
            for each in history
            if each.name not in self._names
        ]
        return [*dict.fromkeys(by_others + unnamed)][:MOST_STRAYS]

    def notified(self, body: bytes) -> None:
        """Takes a webhook whose signature has been checked."""
        if not (news := self._source.in_webhook(body)):
            return
        commit, result = news
        if not (result.name in self._names and is_by(result, self._account)):
            return
        if not (watch := self._watched.get(commit)):
            self.on_unwatched(commit, result)
            return
        if result.state == "passed":
            watch.said_to_pass.add(result.name)
            if watch.is_adopted or self._is_said_to_pass(watch):
                self._due.put_nowait(commit)
                asyncio.get_running_loop().call_later(SECOND_LOOK_SECONDS, self._due.put_nowait, commit)
        elif result.doubt and result.rules_out_a_pass:
            self._due.put_nowait(commit)
        if result.doubt or result.state == "passed":
            result = replace(result, state="running", doubt="")
        # Webhooks come in any order.
        if result.rules_out_a_pass or result.name not in watch.results:
            self._note(commit, [result])

    async def run(self) -> None:
        await race(self._poll(), *(self._serve_due() for _ in range(READ_AT_ONCE)))

    async def _serve_due(self) -> None:
        while True:
            await self._refresh(await self._due.get())

    async def _poll(self) -> None:
        while True:
            await asyncio.sleep(self.poll_seconds)
            watched = dict(self._watched)
            stalest = min(watched, key=lambda commit: self._watched[commit].read_at, default=None)
            for place, (commit, watch) in enumerate(watched.items()):
                is_vital = place < ALWAYS_POLLED or commit == stalest or self._is_said_to_pass(watch)
                if commit in self._watched and (is_vital or self._source.has_spare_quota):
                    watch.read_at = time.monotonic()
                    await self._refresh(commit)
                    await asyncio.sleep(self._source.poll_gap_seconds)

    def _is_said_to_pass(self, watch: _Watch) -> bool:
        return watch.said_to_pass.issuperset(self._names)

    async def _refresh(self, commit: str) -> None:
        """If the forge fails, the next poll makes up for it."""
        results = []
        if commit in self._watched:
            with self._troubles.noting("checks"):
                results = await self._ask(commit)
        self._note(commit, results)

    async def _ask(self, commit: str, *, is_last: bool = False) -> list[CheckResult]:
        results = [outcome(of_one_job(each)) for each in await self._histories(commit, is_last=is_last)]
        return [await self._jenkins.confirmed(each) for each in results] if self._jenkins else results

    async def _histories(self, commit: str, *, is_last: bool = False) -> list[list[CheckResult]]:
        history = await self._source.history(commit, is_last=is_last)
        counted = [each for each in history if is_by(each, self._account)]
        return [*filter(None, ([each for each in counted if each.name == name] for name in self._names))]

    def _note(self, commit: str, results: Iterable[CheckResult]) -> list[CheckResult]:
        if not (watch := self._watched.get(commit)):
            return [*results]
        before = dict(watch.results)
        # An App can overwrite a check run, and then the forge keeps no trace of its failure.
        lasting = {name: each for name, each in before.items() if each.rules_out_a_pass}
        watch.results |= {each.name: each for each in results} | lasting
        watch.said_to_pass.update(name for name, each in watch.results.items() if each.state == "passed")
        if watch.results != before:
            watch.tell([*watch.results.values()])
        return [*watch.results.values()]
