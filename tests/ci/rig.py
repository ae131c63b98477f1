"""A real leader with `[ci]`, and a CI that looks at the origin's branches and reports on them."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from typing import Any, NamedTuple

from msgspec.structs import replace

from tests.coordinator.rig import Site, until
from tollgate.api.schemas import BuildView, CheckReceipt, CheckReport
from tollgate.base.config import Ci
from tollgate.base.errors import NotFound

FOLDER = "refs/heads/tollgate-ci/"
# In the branches of a gate that a test only plays.
NEIGHBOUR = "/neighbour/"


class Pushed(NamedTuple):
    branch: str
    commit: str
    is_repeat: bool = False

    @property
    def kind(self) -> str:
        """The build's, which the branch of a control's second run does not show."""
        return "main" if self.is_repeat else self.branch.split("/")[1]

    @property
    def build(self) -> int:
        return int(self.branch.rpartition("/")[2].partition("-")[0])


# Takes a branch and its files. Returns the state of every check, or None to say nothing.
Judge = Callable[[Pushed, str], str | None]


def honest(pushed: Pushed, files: str) -> str:
    return "failed" if "broken" in files else "error" if "unrunnable" in files else "passed"


class FakeCi:
    def __init__(self, site: Site) -> None:
        self.site, self.host = site, site.host
        self.judge: Judge = honest
        # Those whose builds a restore may have lost. The gate must know every other that it has pushed.
        self.restored_over: list[Pushed] = []
        self._controls = set[int]()
        site.config = replace(site.config, jobs=(), ci=Ci(checks=("test",), max_builds=2))

    def branches(self) -> list[Pushed]:
        listed = self.host.git("for-each-ref", "--format=%(refname:lstrip=2) %(objectname)", FOLDER)
        found = [Pushed(*line.split()) for line in listed.splitlines() if NEIGHBOUR not in line]
        self._controls.update(
            each.build
            for each in found
            if each.branch.startswith("tollgate-ci/main/") and "check" not in each.branch
        )
        return [
            each._replace(is_repeat=each.kind == "chain" and each.build in self._controls) for each in found
        ]

    async def next(self, after: Pushed | None = None, kind: str | None = "chain") -> Pushed:
        found: list[Pushed] = []

        def look() -> list[Pushed]:
            later = (each for each in self.branches() if not after or each.build > after.build)
            found.extend(each for each in later if kind in (None, each.kind))
            return found

        await until(look)
        return min(found, key=lambda each: each.build)

    async def begin(self, **settings: Any) -> Pushed:
        """Starts a leader, approves change 1, and returns its first build."""
        self.site.configure("ci", **settings)
        await self.site.elect()
        await self.site.approve(self.host.change("a"))
        return await self.next()

    async def report(self, pushed: Pushed, state: str, name: str = "test", **more: Any) -> CheckReceipt:
        """As the manual's script does: with a `run`, whose start precedes its pass."""
        more = {"run": "1"} | more
        if state == "passed":
            await self.post(pushed, "running", name, run=more["run"])
        return await self.post(pushed, state, name, **more)

    async def post(self, pushed: Pushed, state: str, name: str = "test", **more: Any) -> CheckReceipt:
        report = CheckReport(commit=pushed.commit, name=name, state=state, **more)
        return await self.site.ask(lambda service: service.leader.service.require_inbox().report(report))

    async def build(self, pushed: Pushed) -> BuildView:
        return await self.site.ask(lambda service: service.build(pushed.build))

    async def ended(self, pushed: Pushed) -> BuildView:
        await until(lambda: pushed not in self.branches())
        return await self.build(pushed)

    @contextlib.asynccontextmanager
    async def serving(self) -> AsyncIterator[None]:
        async with asyncio.TaskGroup() as group:
            task = group.create_task(self._serve())
            yield
            task.cancel()

    async def _serve(self) -> None:
        seen = set[Pushed]()
        while True:
            await asyncio.sleep(0.02)
            for pushed in sorted(set(self.branches()) - seen, key=lambda each: each.build):
                seen.add(pushed)
                if state := self.judge(pushed, self.host.git("ls-tree", "-r", "--name-only", pushed.commit)):
                    for name in self.site.config.ci.checks:
                        try:
                            await self.report(pushed, state, name)
                        except NotFound:
                            if pushed not in self.restored_over:
                                raise
                            await until(lambda pushed=pushed: pushed not in self.branches())

    async def finish(self, *changes: int) -> list[str]:
        """Serves until those have ended, no branch is left, and the audit has passed."""
        async with self.serving():
            ended = [await self.site.verdict(id) for id in changes]
            await self.site.check()
            await until(lambda: not self.branches())
        return [each.reason or each.state for each in ended]
