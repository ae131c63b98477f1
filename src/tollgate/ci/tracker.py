"""Follows each build that the CI has to its end, by the reports on its commit and by its deadlines."""

import asyncio
import functools
import math
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Protocol

from msgspec.structs import replace

from tollgate.base.config import Ci
from tollgate.base.errors import TollgateError, redact
from tollgate.base.wording import duration
from tollgate.ci import one_run, wording
from tollgate.core.ci_runs import CI_MACHINE, NOT_STARTED, UNCONFIRMED, Check, CiRun
from tollgate.core.model import MAX_SYMPTOMS, Build, ShardResult, Symptom
from tollgate.forge.ci_checks import ForgeChecks
from tollgate.forge.ci_reports import CheckResult

GROWTH, MOST_LONE_RESULTS = 8, 64
NOTICE = (
    "the CI loses builds that run at the same time, so it gets one at a time."
    " If it cancels older runs, have it do that only within one branch"
)

TICK_SECONDS = 0.25
RETRY_SECONDS = 5.0
# A CI that reports by itself may be waiting to try again, after a time with no leader.
ADOPTION_SECONDS = 60.0
DOUBT_SECONDS = 30.0
UNREADABLE_SECONDS = 60.0
LONGEST_REST_SECONDS = 15.0
SILENCE_NOTICE_SECONDS = 120.0
MOST_TEST_CHARACTERS = 200
MOST_EXCERPT_CHARACTERS = 4000
_LINK = re.compile(r"https?://[!-~]{1,1000}")


class Crowding:
    """Finds a CI that cancels a run whenever a newer one starts, and gives it one build at a time.

    Its losses look like those of trees that it can't run. See journal/bugs/new-ci-cancels-older-runs.md.
    """

    def __init__(self) -> None:
        self._lost_trees = set[str]()
        self._is_suspected = False
        # So many more results are had one at a time, of so many. Then several builds are tried again.
        self._lone_results = self._lone_target = 0

    @property
    def takes_only_one(self) -> bool:
        return self._lone_results > 0

    @property
    def notices(self) -> list[str]:
        """An outage may begin the first such run."""
        return [NOTICE] if self._lone_target > 1 else []

    def note_result(self, *, has_outlived_a_push: bool, is_of_main: bool = False) -> None:
        # A build of main comes between two tries at a tree.
        if not is_of_main:
            self._lone_results = max(0, self._lone_results - 1)
        if has_outlived_a_push:
            self._lost_trees.clear()
            self._is_suspected, self._lone_results, self._lone_target = False, 0, 0

    def excuses_loss(self, tree: str, *, was_crowded: bool, has_hung: bool = False) -> bool:
        """Notes it. True if it says nothing of the tree, which is next built alone."""
        if not was_crowded:
            self._lone_results, self._lone_target = min(self._lone_results, 1), 0
            return False
        if tree in self._lost_trees:
            self._is_suspected = True
        if not self._is_suspected:
            self._lost_trees.add(tree)
            if has_hung:
                # Each try at a hang is long, so the next ones run alone, and all count.
                self._lone_results = max(self._lone_results, 1)
        elif not self._lone_results:
            self._lone_results = self._lone_target = min(GROWTH * self._lone_target or 1, MOST_LONE_RESULTS)
        return self._is_suspected


class CiListener(Protocol):
    """Hears of the CI's builds, as a `PoolListener` does of the workers'."""

    def now(self) -> float: ...
    def pool_changed(self, live_workers: int, machines: int) -> None: ...
    def sent_to_ci(self, build: int, run: CiRun) -> bool: ...
    def check_reported(self, build: int, check: Check) -> None: ...
    def pass_contradicted(self, build: int, late: Check) -> None: ...
    def symptom_seen(self, build: int, symptom: Symptom) -> None: ...
    def shard_ended(self, build: int, result: ShardResult) -> None: ...
    def build_lost(self, build: int, why: str, machine: str | None) -> None: ...
    def build_aborted(self, build: int, why: str, machine: str) -> None: ...
    def pause(self, reason: str) -> None: ...
    async def stored(self) -> None: ...


@dataclass(eq=False)
class Tracked:
    build: Build
    tree: str
    # This is infinite until the origin is known to have its branch.
    pushed_at: float = math.inf
    # The last leader pushed it.
    is_adopted: bool = False
    # A control that has passed once, and whose second run has yet to be pushed.
    awaits_repeat: bool = False
    # The forge has failed to give its results since then.
    unreadable_at: float = math.inf
    # Only the retry of a tree that hung has such a limit.
    hang_seconds: float = math.inf
    # Why the last report that was refused does not count.
    stray: str = ""
    # Since then the forge has shown a pass that it can't vouch for.
    doubted_at: float = math.inf
    # Another build's push has begun, with its own or since.
    is_crowded: bool = False
    # When the first later push had arrived.
    overtaken_at: float = math.inf

    @property
    def run(self) -> CiRun:
        assert self.build.ci
        return self.build.ci


class Tracker:
    def __init__(self, ci: Ci, listener: CiListener, repeats: Callable[[Tracked], bool]) -> None:
        """`repeats` is asked at each pass, and starts another run if the build needs one."""
        self._ci, self._listener, self._repeats = ci, listener, repeats
        self.forge: ForgeChecks | None = None
        # By id, until its ending is stored.
        self.builds: dict[int, Tracked] = {}
        # A CI that loses every build gets new ones ever more slowly.
        self._losses_in_a_row, self.rest_until = 0, 0.0
        self.crowding = Crowding()
        self._began_at, self._has_heard = listener.now(), False

    @property
    def notices(self) -> list[str]:
        unheard = (each.pushed_at for each in self.builds.values() if not each.run.has_begun)
        silence = self._listener.now() - min(unheard, default=math.inf)
        if self._has_heard or silence < SILENCE_NOTICE_SECONDS:
            return []
        return [
            f"the CI has reported no check in {duration(silence)}: if it should have, run `tollgate check`"
        ]

    def note_push(self, batch: Sequence[Tracked]) -> None:
        """Before it is made, since the CI may cancel a run sooner than the origin answers."""
        for tracked in self.builds.values():
            if any(each is not tracked for each in batch):
                tracked.is_crowded = True

    def watch(self, tracked: Tracked, pushed_at: float) -> None:
        for other in self.builds.values():
            if other.pushed_at < pushed_at:
                other.overtaken_at = min(other.overtaken_at, pushed_at)
        tracked.pushed_at = pushed_at
        if self.forge:
            tell = functools.partial(self._read, tracked)
            self.forge.watch(tracked.run.commit, tell, is_adopted=tracked.is_adopted)
        # The last leader may have stored a report, and not what follows from it.
        self._settle(tracked)

    def drop(self, build: int) -> Tracked | None:
        tracked = self.builds.pop(build, None)
        if tracked and self.forge:
            self.forge.forget(tracked.run.commit)
        return tracked

    def posted(self, tracked: Tracked, check: Check, tests: Sequence[str]) -> None:
        check = one_run.vetted(tracked.run, check)
        if check.state in ("running", "failed"):
            named = dict.fromkeys(" ".join(test.split())[:MOST_TEST_CHARACTERS] for test in tests)
            for test in [*filter(None, named)][:MAX_SYMPTOMS]:
                if test not in tracked.build.named_at:
                    self._listener.symptom_seen(tracked.build.id, Symptom(0, self._seconds(tracked), test))
        self._note(tracked, [check])

    def _read(self, tracked: Tracked, results: list[CheckResult]) -> None:
        if tracked.awaits_repeat:
            # The build may have another commit by now.
            return
        now = self._listener.now()
        # The webhooks of a run that has ended may have gone to the last leader.
        verified = {(each.name, each.url) for each in tracked.run.checks if each.is_verified}
        results = [replace(each, doubt="") if (each.name, each.url) in verified else each for each in results]
        tracked.doubted_at = min(tracked.doubted_at, now) if any(each.doubt for each in results) else math.inf
        checks = [_as_check(each, is_final=now >= tracked.doubted_at + DOUBT_SECONDS) for each in results]
        self._note(tracked, checks, is_read=True)

    def _note(self, tracked: Tracked, checks: Sequence[Check], *, is_read: bool = False) -> None:
        if checks:
            self._has_heard = True
        # Passes go last, in case only some of these records are stored.
        for each in sorted(checks, key=lambda each: each.state == "passed"):
            known = tracked.run.check(each.name)
            whole = replace(each, url=each.url or known.url, run=each.run or known.run)
            self._listener.check_reported(tracked.build.id, whole)
        self._settle(tracked, is_read=is_read)

    def _settle(self, tracked: Tracked, *, is_read: bool = False) -> None:
        """If the forge counts, only a failure ends a build before the forge `is_read`."""
        build, run = tracked.build, tracked.run
        if (run.has_passed and (is_read or not self.forge)) or run.having("failed"):
            if run.has_passed and (tracked.awaits_repeat or self._repeats(tracked)):
                tracked.awaits_repeat = True
                return
            result = ShardResult(
                shard=0,
                worker=(run.earlier or run).branch,
                tree=tracked.tree,
                outcome="passed" if run.has_passed else "failed",
                seconds=self._seconds(tracked),
                test=None if run.has_passed else next(iter(build.named_at), None),
                excerpt="" if run.has_passed else wording.summary(run)[-MOST_EXCERPT_CHARACTERS:],
            )
            self._listener.shard_ended(build.id, result)
            if build.is_side_build:
                return
            self._losses_in_a_row, self.rest_until = 0, 0.0
            # A cancel may come too late for a run that is near its end.
            halfway = (tracked.pushed_at + self._listener.now()) / 2
            self.crowding.note_result(
                has_outlived_a_push=tracked.overtaken_at < halfway, is_of_main=build.kind == "main"
            )
        elif run.having("error") and not self.forge:
            self._lose(tracked, [])

    def _seconds(self, tracked: Tracked) -> float:
        return round(max(0.0, self._listener.now() - (tracked.build.started_at or 0)), 3)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(TICK_SECONDS)
            due = [*filter(self._is_due, self.builds.values())]
            for tracked in filter(self._is_due, due):
                try:
                    await self._give_up(tracked)
                    tracked.unreadable_at = math.inf
                except TollgateError as error:
                    self._note_unreadable(tracked, error)
            if any(each.unreadable_at < math.inf for each in due):
                await asyncio.sleep(RETRY_SECONDS)

    def _note_unreadable(self, tracked: Tracked, error: TollgateError) -> None:
        """The forge may hold any result, so the build waits, and its loss blames nobody."""
        now = self._listener.now()
        tracked.unreadable_at = min(tracked.unreadable_at, now)
        if now > max(
            tracked.pushed_at + self._ci.timeout_seconds, tracked.unreadable_at + UNREADABLE_SECONDS
        ):
            self._listener.build_lost(tracked.build.id, f"its results can't be read: {error}", None)

    def _is_due(self, tracked: Tracked) -> bool:
        ci, run, now = self._ci, tracked.run, self._listener.now()
        timeout = min(ci.timeout_seconds, tracked.hang_seconds)
        limit = timeout if run.has_begun else ci.start_seconds or ci.timeout_seconds
        deadline = max(tracked.pushed_at + limit, self._began_at + min(limit, ADOPTION_SECONDS))
        is_late = now > deadline or now >= tracked.doubted_at + DOUBT_SECONDS
        is_due = bool(run.having("error")) or ((is_late or run.has_passed) and not tracked.awaits_repeat)
        return tracked.build.live and is_due

    async def _give_up(self, tracked: Tracked) -> None:
        """A webhook may be lost. And one check is often skipped or cancelled because another has failed."""
        strays = []
        if self.forge:
            strays = await self.forge.strays(tracked.run.commit)
            self._read(tracked, await self.forge.read(tracked.run.commit))
        if self._is_due(tracked):
            self._lose(tracked, strays)

    def _lose(self, tracked: Tracked, strays: list[str]) -> None:
        why = wording.why_lost(self._ci, tracked.run, tracked.hang_seconds)
        why = "; ".join(filter(None, [why, *strays, tracked.stray]))
        if tracked.build.is_side_build:
            self._listener.build_lost(tracked.build.id, why, None)
            return
        if self.crowding.excuses_loss(
            tracked.tree, was_crowded=tracked.is_crowded, has_hung=tracked.run.has_hung
        ):
            self._listener.build_lost(tracked.build.id, why, None)
        else:
            self._listener.build_aborted(tracked.build.id, why, CI_MACHINE)
        self.count_loss()

    def count_loss(self) -> None:
        self._losses_in_a_row += 1
        if (rounds := self._losses_in_a_row // self._ci.max_builds) > 1:
            self.rest_until = self._listener.now() + min(rounds**2, LONGEST_REST_SECONDS)


def _as_check(result: CheckResult, *, is_final: bool) -> Check:
    url = link(result.url)
    if result.doubt:
        said = UNCONFIRMED + result.doubt
        return Check(result.name, "error", url, said) if is_final else Check(result.name, "running", url)
    if result.is_awaited:
        return Check(result.name, "running", url, NOT_STARTED)
    said = result.said if result.state == "error" else ""
    return Check(result.name, result.state, url, said, is_verified=result.state == "passed")


def link(url: str) -> str:
    return redact(url) if _LINK.fullmatch(url) else ""
