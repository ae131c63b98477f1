"""A member's life: load the disk cut off from the others, wait to be let in, take part, and over again."""

import asyncio
import contextlib
import math
import time
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

import structlog
from msgspec.structs import replace

from tollgate.store import layout
from tollgate.store.etcd import MemberError, Members
from tollgate.store.guard import peers, process, rules
from tollgate.store.guard.gateway import Gateway
from tollgate.store.guard.process import Etcd
from tollgate.store.guard.rules import Invitation, Report, Survey
from tollgate.store.guard.tunnel import Tunnels
from tollgate.store.interface import StoreUnavailable

log = structlog.get_logger()

WAIT_POLL_SECONDS = 0.1
RUN_POLL_SECONDS = 0.25
UPKEEP_POLL_SECONDS = 2.0
CRASH_PAUSE_SECONDS, LONGEST_CRASH_PAUSE_SECONDS = 0.5, 30.0
# etcd that fails this often in a row, before it has a quorum, can't use its disk.
CRASHES_WHEN_DAMAGED = 2
DAMAGED_RETRY_SECONDS = 10.0
PATIENCE_SECONDS, MOST_PATIENCE_SECONDS = 20.0, 600.0
# Shares of the quota: above the first the file is rewritten, and below the second writes may resume.
FULL, ROOM_TO_WRITE = 0.8, 0.9
# A file that stays above the first is rewritten again when it has grown by this share, or after this long.
REGROWTH, SHRINK_RETRY_SECONDS = 0.05, 900.0


class Member:
    def __init__(self, name: str, members: Members, program: Path, quota_bytes: int, init: bool) -> None:
        self._members = members
        self._others = [other for other in members.urls if other != name]
        self._program = program
        self._quota_bytes = quota_bytes
        self._survey: Survey = {}
        self._crashes = 0
        self._crash_pause_seconds = CRASH_PAUSE_SECONDS
        self._last_words = ""
        self._is_outvoted = False
        self._patience_seconds = PATIENCE_SECONDS
        self.gateway = Gateway()
        self.tunnels = Tunnels(name, members)
        self.report = Report(name=name, nonce=layout.nonce(), state="loading", init=init)

    def note_outvoted(self) -> None:
        """Its disk is damaged, so it takes the other two's data as soon as they can do without it."""
        self._is_outvoted = True

    async def run(self) -> None:
        while True:
            me = self.report
            self.report = Report(name=me.name, nonce=layout.nonce(), state="loading", init=me.init)
            self._publish(reason="reading its disk")
            invitation: Invitation | None
            if not process.has_log():
                invitation = await self._admission()
            elif self._is_outvoted:
                self._publish(damaged=True)
                self._last_words = "a row differs from the other two members'"
                invitation = await self._admission()
            elif self._crashes >= CRASHES_WHEN_DAMAGED:
                invitation = await self._admission_with_damaged_disk()
            else:
                async with self._etcd() as etcd:
                    invitation = await self._while_alive(etcd, self._run_from_disk(etcd))
            if invitation is not None:
                await self._run_afresh(invitation)

    async def _run_from_disk(self, etcd: Etcd) -> Invitation | None:
        """Returns the invitation unused if the disk is only left over from a founding that failed."""
        self._publish(log=(end := await etcd.log_end))
        invitation = await self._admission()
        clusters = {other.cluster for other in self._survey.values() if isinstance(other, Report)} - {0}
        if end.blank and (invitation.founding or clusters - {end.cluster}):
            return invitation
        async with self.tunnels.opened(self.report.nonce):
            await self._take_part(etcd)
        return None

    async def _run_afresh(self, invitation: Invitation) -> None:
        await asyncio.to_thread(process.clear_disk)
        self._crashes, self._is_outvoted = 0, False
        self._publish(damaged=False)
        # A new etcd asks its peers for the list of members as it starts, so the tunnels come first.
        async with self.tunnels.opened(self.report.nonce), self._etcd(invitation.founding) as etcd:
            await self._while_alive(etcd, self._take_part(etcd))

    async def _admission_with_damaged_disk(self) -> Invitation | None:
        """The cause may pass, as a full disk does, so the disk is tried again unless it can be replaced."""
        self._publish(damaged=True)
        try:
            async with asyncio.timeout(DAMAGED_RETRY_SECONDS):
                return await self._admission()
        except TimeoutError:
            self._crashes -= 1
            return None

    async def _admission(self) -> Invitation:
        self._publish(state="waiting")
        damage = f"etcd can't use its disk ({self._last_words}), and " if self.report.damaged else ""
        before: Survey = {}
        while True:
            now = await self._look_around()
            match rules.decide(self.report, now, before):
                case rules.Start(invitation):
                    break
                case rules.Rejoin():
                    try:
                        await peers.barrier(self._members, self._others)
                        invitation = Invitation()
                        break
                    except (MemberError, StoreUnavailable) as error:
                        self._publish(reason=f"the other two members can't commit yet: {error}")
                case rules.Wait(reason):
                    self._publish(reason=damage + reason)
            before = now
            await asyncio.sleep(WAIT_POLL_SECONDS)
        self._publish(state="running", invitation=invitation, reason="no quorum yet")
        return invitation

    async def _take_part(self, etcd: Etcd) -> None:
        """Returns when the member should wait again."""
        chores = [asyncio.create_task(self._watch_health()), asyncio.create_task(self._keep_within_quota())]
        quorum_at = time.monotonic()
        try:
            while True:
                now = await self._look_around()
                if self.report.quorum:
                    quorum_at, self._patience_seconds = time.monotonic(), PATIENCE_SECONDS
                out_of_patience = time.monotonic() - quorum_at > self._patience_seconds
                if rules.should_step_back(self.report, now, out_of_patience):
                    break
                if self._is_outvoted and rules.can_be_spared(now):
                    await etcd.hand_over()
                    break
                await asyncio.sleep(RUN_POLL_SECONDS)
        except asyncio.CancelledError:
            await etcd.hand_over()
            raise
        finally:
            for chore in chores:
                chore.cancel()
        if out_of_patience:
            # Catching up from a large snapshot may take any time, and must not be cut short for ever.
            self._patience_seconds = min(2 * self._patience_seconds, MOST_PATIENCE_SECONDS)

    async def _watch_health(self) -> None:
        while True:
            if status := await self.gateway.status_with_quorum():
                self._crashes, self._crash_pause_seconds = 0, CRASH_PAUSE_SECONDS
                self._publish(
                    quorum=True,
                    reason="out of space: raise cluster.store_quota_mib" if status.out_of_space else "",
                    cluster=status.header.cluster_id,
                    leads=status.leads,
                    size_bytes=status.size_bytes,
                )
            else:
                self._publish(quorum=False, leads=False, reason="no quorum")
            await asyncio.sleep(RUN_POLL_SECONDS if status else WAIT_POLL_SECONDS)

    async def _keep_within_quota(self) -> None:
        """etcd reuses freed pages, but its quota counts the whole file, and its alarm never clears itself."""
        full_bytes, retry_bytes, retry_at = FULL * self._quota_bytes, 0.0, 0.0
        while True:
            await asyncio.sleep(UPKEEP_POLL_SECONDS)
            if not (status := await self.gateway.status_with_quorum()):
                continue
            # Either the store is stopped already, or the other two keep it going meanwhile.
            my_turn = status.out_of_space or rules.may_pause(self.report, self._survey, full_bytes)
            worth_a_try = status.size_bytes >= retry_bytes or time.monotonic() >= retry_at
            try:
                if status.size_bytes >= full_bytes and my_turn and worth_a_try:
                    log.info("defragmenting", size_bytes=status.size_bytes)
                    retry_bytes, retry_at = math.inf, time.monotonic() + SHRINK_RETRY_SECONDS
                    status = await self.gateway.shrink(status)
                    retry_bytes = status.size_bytes + REGROWTH * self._quota_bytes
                if status.out_of_space and status.size_bytes < ROOM_TO_WRITE * self._quota_bytes:
                    await self.gateway.clear_alarms()
            except MemberError as error:
                log.warning("can't free space", error=str(error))

    async def _while_alive(
        self, etcd: Etcd, work: Coroutine[Any, Any, Invitation | None]
    ) -> Invitation | None:
        """The result of `work`, or None if etcd ends first."""
        task = asyncio.create_task(work)
        try:
            await asyncio.wait([task, etcd.ended], return_when="FIRST_COMPLETED")
        finally:
            task.cancel()
            await asyncio.wait([task])
        if not task.cancelled():
            return task.result()
        status, self._last_words = etcd.ended.result(), etcd.last_words
        # A signal says nothing about the disk.
        if status > 0:
            self._crashes += 1
        self._publish(
            state="loading", quorum=False, reason=f"etcd ended with status {status} {etcd.last_words}"
        )
        await asyncio.sleep(self._crash_pause_seconds)
        # Each try to rejoin makes the other two swap their leader, and a full disk fails every try.
        self._crash_pause_seconds = min(2 * self._crash_pause_seconds, LONGEST_CRASH_PAUSE_SECONDS)
        return None

    def _etcd(self, founding: str | None = None) -> contextlib.AbstractAsyncContextManager[Etcd]:
        flags = process.arguments(self.report.name, list(self._members.urls), self._quota_bytes, founding)
        return process.run_etcd(
            self._program, flags, lambda line: log.warning("etcd", said=line.msg[:300], error=line.error)
        )

    async def _look_around(self) -> Survey:
        self._survey = await peers.survey(self._members, self._others)
        for name, report in self._survey.items():
            if isinstance(report, Report) and rules.may_learn(self.report, report):
                self.tunnels.nonces[name] = report.nonce
        self._publish(knows=tuple(self.tunnels.nonces.values()))
        return self._survey

    def _publish(self, **changes: object) -> None:
        last, self.report = self.report, replace(self.report, **changes)
        if self.report.reason != last.reason:
            log.info(self.report.summary, log_end=self.report.log)
