"""Tries a team's CI with three or four builds, for `tollgate check`. See journal/trying-a-ci.md."""

import asyncio
import contextlib
import re
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Protocol

import msgspec
from msgspec.structs import replace

from tollgate.api.client import Client
from tollgate.base.config import Ci, Config, is_undeclared
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.base.wording import own_changes
from tollgate.ci.branches import Branch, trial_branch
from tollgate.ci.cancels import run_command
from tollgate.ci.one_run import AFTER_A_PASS
from tollgate.core.ci_runs import Check
from tollgate.core.model import BuildKind
from tollgate.forge.ci_checks import ForgeChecks
from tollgate.forge.ci_reports import NO_START, CheckResult, State, outcome
from tollgate.forge.registry import open_checks
from tollgate.git.every_file import EveryFile
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.origin.push import PushRefused, push
from tollgate.runtime.net import client_session
from tollgate.runtime.tokens import Tokens

POLL_SECONDS = 1.0
# Polls grow further apart, up to this, as a build takes longer.
LONGEST_POLL_SECONDS = 20.0
# A second job of one name may start only once the first has passed.
LAST_POLLS = 10
# Unless `ci.start_seconds` is set.
START_SECONDS = 120.0
_TEST_SOURCE = re.compile(
    rb"(?!\.)(.*/)?((tests?|specs?|__tests__)/.*|test_[^/]*|[^/]*([_.](test|spec)|Tests?))"
    rb"\.(py|go|rs|rb|php|java|kt|scala|swift|cs|c|cc|cpp|exs|[cm]?[jt]sx?)"
)
# An error in every one of those languages.
_GARBLED = b")}] Tollgate's check garbled this file, to see that the CI notices.\n"
_PARENT_CHANGES_ALL = (
    "With sees_every_file, each build's parent changes every file. If the host has a rule on paths or sizes,"
    " exempt the gate from it, or declare runs_all_tests or selects_tests instead"
)
_REPORT_LAST = (
    "A pass must be the last word of the only job of its name, or a broken change can land."
    " For Jenkins, set ci.jenkins_url, or don't set currentBuild.result before the last checkout"
)

# Each finding has a name. It says what held, or raises with what did not.
Findings = dict[str, Callable[[], Awaitable[str]]]

PATIENCE_SECONDS = 3.0


class Reports(Protocol):
    async def expect(self, commit: str) -> bool:
        """Called before its push. False if no report on it could arrive."""

    async def read(self, commit: str) -> list[CheckResult]:
        """The named checks that have shown themselves."""

    async def strays(self, commit: str) -> list[str]: ...

    async def cancel(self, commit: str, branch: str) -> None: ...


@dataclass
class _Build:
    branch: str
    commit: str
    must_fail: bool = False
    results: list[CheckResult] = field(default_factory=list)
    # The checks that any reading has shown as passed.
    passes: set[str] = field(default_factory=set)

    def note(self, results: list[CheckResult]) -> None:
        self.results = results
        self.passes.update(each.name for each in results if each.state == "passed")

    def first(self, state: State) -> CheckResult | None:
        return next((each for each in self.results if each.state == state), None)


class CiTrial:
    def __init__(self, ci: Ci, mirror: Mirror, main: Main, reports: Reports) -> None:
        self._ci, self._mirror, self._main, self._reports = ci, mirror, main, reports
        self._start_seconds = ci.start_seconds or min(START_SECONDS, ci.timeout_seconds)

    async def run(self) -> Findings:
        main = self._main
        edited = await self._with({b"tollgate-check.txt": b"100644"}, b"Tollgate's check of the CI\n")
        change, control = (
            self._build("chain", edited, main.commit),
            self._build("main", main.tree, main.commit),
        )
        garbled = None
        if tests := await self._test_sources():
            tree = await self._with(tests, _GARBLED)
            garbled = self._build("main", tree, self._commit(tree, main.commit))
            garbled.must_fail = True
        builds = [change, control, *filter(None, [garbled])]
        for build in builds:
            if not await self._reports.expect(build.commit):
                return {"builds": _not_tried}
        await self._play(builds)
        findings: Findings = {"builds": lambda: self._judge_change(change)}
        if change.results:
            findings["controls"] = lambda: self._judge_control(control)
        if self._has_passed(control):
            findings["failures"] = lambda: self._judge_garbled(garbled, len(tests))
        if is_undeclared(self._ci) and self._has_ended(change):
            shown = self._build("chain", edited, self._showing_every_file(edited))
            await self._reports.expect(shown.commit)
            try:
                await self._play([shown])
            except TollgateError as error:
                raise TollgateError(f"{error}. {_PARENT_CHANGES_ALL}") from None
            if failed := change.first("failed"):
                findings["rules"] = lambda: self._judge_rule(failed, shown)
        return findings

    def _showing_every_file(self, tree: str) -> str:
        """The parent that the gate would give a build of that tree."""
        writer = EveryFile(self._mirror.objects, {})
        for _ in writer.write(self._main.tree, tree):
            pass
        return self._commit(writer.tree, self._main.commit)

    async def _play(self, builds: Sequence[_Build]) -> None:
        size, pushed = self._ci.branches_per_push, list[_Build]()
        try:
            for first in range(0, len(builds), size):
                pushed += (batch := builds[first : first + size])
                try:
                    await push(self._mirror, [f"{each.commit}:refs/heads/{each.branch}" for each in batch])
                except PushRefused as error:
                    del pushed[first:]
                    raise TollgateError(f"let the gate push branches under tollgate-ci/: {error}") from None
            await self._wait_for(builds)
            await asyncio.sleep(LAST_POLLS * POLL_SECONDS)
            for build in filter(self._has_passed, builds):
                build.note(await self._reports.read(build.commit))
        finally:
            await self._clear_away(pushed)

    async def _wait_for(self, builds: Sequence[_Build]) -> None:
        """A CI may run one build at a time, so a silent one is waited for while another runs."""
        began = active_at = time.monotonic()
        while waiting := [each for each in builds if not self._has_ended(each)]:
            waited = time.monotonic() - began
            await asyncio.sleep(min(POLL_SECONDS + waited / 20, LONGEST_POLL_SECONDS))
            outage = None
            try:
                for build in waiting:
                    before = build.results
                    build.note(await self._reports.read(build.commit))
                    if build.results != before or build.first("running"):
                        active_at = time.monotonic()
            except Unavailable as error:
                outage = error
            if time.monotonic() > min(active_at + self._start_seconds, began + self._ci.timeout_seconds):
                if outage:
                    raise outage
                return

    async def _clear_away(self, builds: Sequence[_Build]) -> None:
        for build in builds:
            if build.first("running") or len(build.results) < len(self._ci.checks):
                with contextlib.suppress(TollgateError):
                    await self._reports.cancel(build.commit, build.branch)
        try:
            if builds:
                await push(self._mirror, [f":refs/heads/{each.branch}" for each in builds])
        except PushRefused as error:
            raise TollgateError(
                f"let the gate delete branches under tollgate-ci/, even if they must go unprotected: {error}"
            ) from None

    async def _judge_change(self, build: _Build) -> str:
        """It may fail, since a new file can break a rule."""
        _require_no_early_pass(build)
        await self._require_verdict(
            build, "Have the CI build every push to a branch under tollgate-ci/, with no path filter"
        )
        return (
            f"the CI builds the gate's branches, and reports {', '.join(each.name for each in build.results)}"
        )

    async def _judge_control(self, build: _Build) -> str:
        await self._require_verdict(build, "A control changes no file, so remove the CI's path filter")
        if failed := build.first("failed"):
            raise TollgateError(
                f"`{failed.name}` fails on the tree of {self._mirror.repo.branch}{_link(failed)}"
            )
        return "a build that changes no file runs, and passes"

    async def _judge_rule(self, failed: CheckResult, shown: _Build) -> str:
        """One tree was built twice, and only the diff differed."""
        if failed.name in shown.passes:
            raise TollgateError(
                f"`{failed.name}` fails a change{_link(failed)}, but passes it once every file shows in the"
                f" diff from HEAD^, as in the gate's builds, where it always passes."
                f" {own_changes(['[ci]'])}. If it only flaked, check again"
            )
        await self._require_verdict(shown, "The CI must build a commit that changes every file")
        return f"`{failed.name}` fails a new file, and does not pass it when every file shows in the diff"

    async def _judge_garbled(self, build: _Build | None, count: int) -> str:
        if not build:
            return "not tried, as no file looks like a test: see that a control runs every test"
        if self._has_passed(build):
            raise TollgateError(
                f"a control passed with all {count:,} test file(s) garbled{_link(build.results[0])}. On the"
                " branches under tollgate-ci/main/, the CI must run all tests, not select them by the diff."
                f" Or that pass came before the tests had ended. {_REPORT_LAST}"
            )
        _require_no_early_pass(build)
        await self._require_verdict(build, "A failed test must fail one of ci.checks")
        return (
            f"a control fails once the {count:,} test file(s) are garbled."
            " That can't rule out a selection by the diff from main"
        )

    async def _require_verdict(self, build: _Build, remedy: str) -> None:
        if self._has_passed(build) or build.first("failed"):
            return
        if error := build.first("error"):
            if error.said == "error":
                remedy = "If that is how the CI reports a failure, set ci.error_is_failure"
            problem = f"`{error.name}` ended as {error.said or 'error'} on {build.branch}{_link(error)}"
            # More than one word is the gate's own objection, which names its remedy.
            if " " in error.said:
                raise TollgateError(f"`{error.name}` can't count{_link(error)}: {error.said}")
            raise TollgateError(f"{problem}. {remedy}")
        if running := build.first("running"):
            raise TollgateError(f"`{running.name}` did not end within ci.timeout_seconds{_link(running)}")
        absent = next(name for name in self._ci.checks if all(each.name != name for each in build.results))
        strays = "; ".join(await self._reports.strays(build.commit))
        slow = f"If the CI only needs over {self._start_seconds:g} s to report, set ci.start_seconds"
        problem = f"`{absent}` was never reported on {build.branch}"
        raise TollgateError(". ".join(filter(None, [problem, strays, remedy, slow])))

    def _has_passed(self, build: _Build) -> bool:
        return {each.name for each in build.results if each.state == "passed"} >= set(self._ci.checks)

    def _has_ended(self, build: _Build) -> bool:
        """One check may be skipped because another has failed, and be reported first.

        The pass of a build that must fail may not be its ending.
        """
        is_lost = build.first("error") and not build.first("running")
        return bool((self._has_passed(build) and not build.must_fail) or build.first("failed") or is_lost)

    def _build(self, kind: BuildKind, tree: str, parent: str) -> _Build:
        return _Build(trial_branch(kind, self._mirror.repo.branch), self._commit(tree, parent))

    def _commit(self, tree: str, parent: str) -> str:
        message = f"Tollgate's check of the CI\n\n{secrets.token_hex(8)}\n"
        return self._mirror.objects.write_commit(tree, [parent], message)

    async def _test_sources(self) -> dict[bytes, bytes]:
        """The mode of each, by path."""
        listed = await self._mirror.git("ls-tree", "-r", "-z", self._main.tree)
        files = ((line.partition(b"\t")[2], line[:6]) for line in listed.split(b"\0") if line[:3] == b"100")
        return {path: mode for path, mode in files if _TEST_SOURCE.fullmatch(path)}

    async def _with(self, modes: dict[bytes, bytes], content: bytes) -> str:
        """Main's tree, with that content at each of these paths."""
        git, blob = self._mirror.git, self._mirror.objects.write_blob(content).hex().encode()
        entries = b"".join(b"%s %s\t%s\0" % (mode, blob, path) for path, mode in modes.items())
        await git("read-tree", self._main.tree)
        await git("update-index", "-z", "--index-info", stdin=entries)
        return (await git("write-tree")).decode().strip()


def _require_no_early_pass(build: _Build) -> None:
    for each in build.results:
        if each.state == "failed" and (each.name in build.passes or each.said == AFTER_A_PASS):
            raise TollgateError(f"`{each.name}` {AFTER_A_PASS}{_link(each)}. {_REPORT_LAST}")


async def _not_tried() -> str:
    return "not tried, as no gate answers that could take the CI's reports: start it, and check again"


def _link(result: CheckResult) -> str:
    return f" ({result.url})" if result.url else ""


@dataclass
class TrialReports:
    """Finds the CI's reports on these builds: on the forge, and at the running gate."""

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
