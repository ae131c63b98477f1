"""Where `tollgate check` finds the CI's reports on its own builds: on the forge, and at the running gate."""

import contextlib
from collections.abc import AsyncIterator
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from tollgate.api.client import Client
from tollgate.base.config import Ci, Config
from tollgate.base.errors import Unavailable
from tollgate.ci.branches import Branch
from tollgate.ci.cancels import run_command
from tollgate.ci.one_run import AFTER_A_PASS
from tollgate.core.ci_runs import Check
from tollgate.forge.ci_checks import ForgeChecks
from tollgate.forge.ci_reports import NO_START, CheckResult, outcome
from tollgate.forge.registry import open_checks
from tollgate.runtime.net import client_session
from tollgate.runtime.tokens import Tokens

PATIENCE_SECONDS = 3.0


@dataclass
class TrialReports:
    _ci: Ci
    _forge: ForgeChecks | None
    _gate: Client | None

    async def expect(self, commit: str) -> bool:
        try:
            await self._posted(commit)
        except Unavailable:
            self._gate = None
        return bool(self._gate or self._forge)

    async def read(self, commit: str) -> list[CheckResult]:
        results = await self._posted(commit) + await self._on_the_forge(commit)
        by_check = ([each for each in results if each.name == name] for name in self._ci.checks)
        outcomes = (outcome(each) for each in by_check if each)
        return [each.as_no_pass(NO_START) if each.doubt == NO_START else each for each in outcomes]

    async def strays(self, commit: str) -> list[str]:
        if self._forge:
            return await self._forge.strays(commit)
        return ["Without ci.account, only reports by `POST /v1/checks` count"]

    async def cancel(self, commit: str, branch: str) -> None:
        if self._ci.cancel_command:
            await run_command(self._ci.cancel_command, Branch(branch, commit))
        if self._forge:
            await self._forge.cancel(commit)

    async def _on_the_forge(self, commit: str) -> list[CheckResult]:
        if not self._forge:
            return []
        results = await self._forge.read(commit)
        failed = {each.name for each in results if each.state == "failed"}
        early = failed & await self._forge.said_to_pass(commit) if failed else set()
        return [replace(each, said=AFTER_A_PASS) if each.name in early else each for each in results]

    async def _posted(self, commit: str) -> list[CheckResult]:
        shown = (await self._gate.call("PUT", f"/v1/checks/{commit}"))["checks"] if self._gate else []
        return [
            CheckResult(name=each.name, state=each.state, url=each.url, said=each.said)
            for each in msgspec.convert(shown, list[Check])
            if each.state != "expected"
        ]


@contextlib.asynccontextmanager
async def open_reports(config: Config, ci: Ci) -> AsyncIterator[TrialReports]:
    tokens, urls = Tokens(config.security.tokens_dir), [*config.cluster.coordinators.values()]
    async with (
        Client(urls, tokens.own("admin"), config.security.tls_ca, PATIENCE_SECONDS) as gate,
        client_session() as session,
    ):
        yield TrialReports(ci, open_checks(config, tokens, session), gate if urls else None)
