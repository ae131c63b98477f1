"""Makes the queue and one pull request agree. It reads, lets `PullSnapshot` and `Report` decide, and acts.

A request's id is part of its approval's key, so no request queues twice.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from weakref import WeakValueDictionary

from tollgate.api.schemas import ApprovalRequest, ChangeView
from tollgate.base.errors import ClassFull, Conflict, NotFound, TollgateError, Unavailable
from tollgate.forge.eligibility import Eligibility
from tollgate.forge.entry import Entry, ReturnCheck
from tollgate.forge.interface import (
    Commits,
    Deferred,
    Event,
    Forge,
    Judged,
    Pull,
    Ruling,
    ServiceForBridge,
    VettedApproval,
)
from tollgate.forge.messages import Messages, waits_its_turn
from tollgate.forge.pull_snapshot import PullSnapshot
from tollgate.forge.report import CloseIssues, Comment, MarkMerged, Report, SetStatus, Write
from tollgate.forge.request_log import RequestLog
from tollgate.forge.stacks import Beneath
from tollgate.forge.terms import Terms, Watched, heeds_objections
from tollgate.forge.timeline import is_command

BEFORE_A_RESTORE = "it was approved before the gate was restored or replaced: comment /merge"


@dataclass
class Reconciler:
    _forge: Forge
    _service: ServiceForBridge
    _commits: Commits
    _terms: Terms
    _watched: Watched
    _requests: RequestLog
    _eligibility: Eligibility
    _entry: Entry
    _returns: ReturnCheck
    _messages: Messages
    _is_silent: bool
    _held: dict[int, int]
    # It is given each reading of a pull request.
    on_reading: Callable[[Pull], None] = lambda _: None
    # Each commit has a lock, since a twin's approval that was on its way must not follow the other's ending.
    _queuing: WeakValueDictionary[str, asyncio.Lock] = field(default_factory=WeakValueDictionary)
    # These pull requests found no place in their class, in the look that is under way.
    _in_line: set[int] = field(default_factory=set)

    async def reconcile(self, number: int) -> bool:
        """Returns False if it waits for something that may change without a word from the forge."""
        try:
            return await self._reconcile(number)
        finally:
            # No place is kept for one that something else now stops, or that can't be read.
            if number not in self._in_line:
                self._service.stop_waiting(number)
            self._in_line.discard(number)

    async def _reconcile(self, number: int) -> bool:
        async with self._watched.lock(number):
            self._watched.begin_reading(number)
            self.on_reading(pull := await self._forge.pull(number))
            speakers, watched = self._terms.timeline(pull).speakers, self._watched.by(number)
            matters = speakers or watched or number in self._watched.latest
            is_ruled = matters and self._terms.is_in_play(pull)
            ruling = await self._forge.ruling(pull, speakers) if is_ruled else Ruling()
            judged = await self._eligibility.complete(Judged(pull, ruling))
            snapshot = await self._read(judged, watched)
            if not (
                matters or snapshot.pull.cancelled_at or (await self._with_main(snapshot)).is_proposed_again
            ):
                self._held.pop(number, None)
                return True
            if pull.target not in self._forge.standing.gated and any(map(is_command, pull.events)):
                # A refusal lasts, and that branch may just have been given a gate.
                await self._forge.recount_gates()
            settled = [await self._withdraw_if_refused(judged, each) for each in snapshot.to_weigh]
            await self._call_off_if_taken_back(judged, snapshot)
            async with self._queuing.setdefault(pull.head, asyncio.Lock()):
                since = self._service.index
                snapshot = await self._read(judged, watched, notes_ending=True)
                beneath = await self._enqueue(snapshot, since)
            self._held.pop(number, None)
            if beneath.number:
                self._held[number] = beneath.number
            if (snapshot.new_requests or beneath.covers) and not beneath.obstacle:
                snapshot = await self._read(
                    Judged(snapshot.pull, snapshot.ruling), watched, notes_ending=True
                )
            snapshot = await self._with_main(replace(snapshot, obstacle=beneath.obstacle))
            told = await self._report(snapshot)
            for change in snapshot.changes:
                (self._watched.add if change.state == "queued" else self._watched.discard)(change.id, number)
            if told and pull.state != "open":
                self._watched.latest.pop(number, None)
            return (
                all(settled)
                and not snapshot.awaits_check
                and told
                and bool(snapshot.carrier or not snapshot.obstacle or number in self._in_line)
            )

    async def _read(self, judged: Judged, watched: list[int], *, notes_ending: bool = False) -> PullSnapshot:
        pull, ruling, service = judged.pull, judged.ruling, self._service
        signals = self._terms.timeline(pull).signals(ruling.mergers)
        keyed = [await service.by_key(self._terms.key(pull, each.event)) for each in signals]
        own = {each.id: each for each in keyed if each}
        for id in {*self._watched.by(pull.number), self._watched.latest.get(pull.number, 0)} - {0, *own}:
            own[id] = await service.change(id)
        latest = await service.latest(pull.head) if pull.head else None
        # The index of endings may lack the oldest.
        latest = latest or own.get(max((id for id in own if own[id].commit == pull.head), default=0))
        if notes_ending and latest and latest.state not in ("queued", "merged") and pull.state == "open":
            pull = await self._requests.note_ending(pull, latest, await self._first_cause(latest))
        return PullSnapshot(
            terms=self._terms,
            standing=self._forge.standing,
            pull=pull,
            ruling=ruling,
            signals=self._requests.current_signals(Judged(pull, ruling)),
            own=[latest if latest and id == latest.id else own[id] for id in own],
            latest=latest,
            watched=watched,
        )

    async def _first_cause(self, change: ChangeView) -> ChangeView:
        """A doomed change fails only in its turn. A request in between is meant for the next attempt."""
        with contextlib.suppress(NotFound):
            while change.reason == "parent" and change.because_of:
                change = await self._service.change(change.because_of[0])
        return change

    async def _with_main(self, snapshot: PullSnapshot) -> PullSnapshot:
        """Asks git only what can matter."""
        head = snapshot.pull.head
        for id in await self._commits.first_landed_with(head) if snapshot.may_be_carried else ():
            # The trailers may be another gate's.
            with contextlib.suppress(NotFound):
                change = await self._service.change(id)
                snapshot = replace(snapshot, landed_with=[*snapshot.landed_with, change])
        may_be_undone = snapshot.proposes_what_landed or (snapshot.carrier and snapshot.pull.state == "open")
        return replace(snapshot, is_undone=bool(may_be_undone) and await self._commits.is_undone(head))

    async def _withdraw_if_refused(self, judged: Judged, change: ChangeView) -> bool:
        """False if it is being pushed just now. A change that an admin queued is left alone."""
        if not (number := self._terms.number_of(change)):
            why = heeds_objections(change) and self._terms.taking_back(judged, change)
            return not why or await self._withdraw(change, why)
        (own,) = [judged] if number == judged.pull.number else await self._eligibility.judge([number])
        if refusal := (await self._eligibility.weigh(change, own, reads_main=True)).refusal:
            if not await self._withdraw(change, refusal):
                return False
            ended, pull = await self._service.change(change.id), own.pull
            if own is judged and (ended.commit, ended.note, pull.state) == (pull.head, refusal, "open"):
                await self._requests.note_ending(pull, ended, ended, is_its_cause=True)
        return True

    async def _withdraw(self, change: ChangeView, why: str) -> bool:
        try:
            await self._service.withdraw(change.id, why)
        except Conflict:
            return False
        return True

    async def _call_off_if_taken_back(self, judged: Judged, snapshot: PullSnapshot) -> None:
        """The origin then knows of it, whatever becomes of the comment or of the store."""
        changes = {each.id: each for each in (*snapshot.own, snapshot.latest) if each}
        for each in (each for each in changes.values() if each.pull in (judged.pull.number, None)):
            if each.may_return and (why := self._terms.taking_back(judged, each)):
                # A newer approval may have ruled its return out meanwhile.
                await self._withdraw(each, why)
            if not (each.may_return and judged.ruling.blocker):
                self._returns.asleep.discard(each.id)

    async def _enqueue(self, snapshot: PullSnapshot, since: int) -> Beneath:
        pull, latest = snapshot.pull, snapshot.latest
        if not snapshot.new_requests:
            return Beneath(obstacle=snapshot.ruling.blocker if snapshot.awaits_check else "")
        if latest and latest.state == "queued":
            if not await self._service.bringers([pull.head], None):
                why = f"change {latest.id} must fail first, since one that it depends on did not land"
                return Beneath(obstacle=why)
            is_a_twins = self._terms.number_of(latest) != pull.number
            return Beneath(obstacle=snapshot.ruling.refusal if is_a_twins else "")
        asked_at = max(each.event.at for each in snapshot.signals if not each.void)
        if (beneath := await self._entry.check(Judged(pull, snapshot.ruling), asked_at)).obstacle:
            return beneath
        if all(self._may_have_been_void(each.event) for each in snapshot.signals if not each.void):
            return Beneath(obstacle=BEFORE_A_RESTORE)
        # A capped bot that asked first must not keep a person's request in its line.
        signal = max(snapshot.new_requests, key=lambda each: self._service.cap_for(each.event.by, pull))
        key, title = self._terms.key(pull, signal.event), f"{pull.title} (#{pull.number})"
        request = ApprovalRequest(commit=pull.head, key=key, author=pull.author, title=title, ref=pull.branch)
        now, within = self._forge.clock.earliest(time.time()), set(beneath.covers)
        approval = VettedApproval(request, signal.event.by, pull.number, beneath.needs, within, now, since)
        try:
            change = await self._service.approve_pull_request(approval, pull)
        except Unavailable:
            raise
        except ClassFull as full:
            self._in_line.add(pull.number)
            return Beneath(obstacle=waits_its_turn(full.name, full.cap))
        except TollgateError as refusal:
            return Beneath(obstacle=str(refusal))
        self._watched.add(change.id, pull.number)
        return beneath

    def _may_have_been_void(self, request: Event) -> bool:
        """Only the store knows that a request did not count, or was ended by a review that is now deleted."""
        return request.at < int(self._terms.clock.earliest(self._service.restored_at))

    async def _report(self, snapshot: PullSnapshot) -> bool:
        """False if there is more to tell, once the forge has caught up or has quota to spare."""
        forge, pull = self._forge, snapshot.pull
        # A pull request that was deleted has no head, and takes no comments.
        if self._is_silent or not pull.head:
            return True
        told_of = [each for each in snapshot.changes if each.state != "queued" or each.suspect]
        stories = {each.id: await self._service.story(each.id) for each in told_of}
        latest = await self._service.latest_of([each.commit for each in told_of if each.commit != pull.head])
        newest = {each.commit: each.id for each in latest}
        heads = {*forge.heads.values()}
        report = Report(snapshot, self._messages, stories, newest, heads, forge.terse, time.time())
        writers = {
            each.by for each in report.too_late if each.by == pull.author or await forge.may_write(each.by)
        }
        shown = await forge.status(pull) if report.status else None
        return all([await self._write(pull, each) for each in report.writes(shown, writers)])

    async def _write(self, pull: Pull, writes: list[Write]) -> bool:
        try:
            for write in writes:
                match write:
                    case Comment(text, minor, None):
                        await self._forge.comment(pull.number, text, minor=minor)
                    case Comment(text, _, earlier) if earlier:
                        await self._forge.edit_comment(earlier, text)
                    case MarkMerged(change):
                        await self._forge.mark_merged(pull, change)
                    case CloseIssues():
                        await self._forge.close_issues(pull)
                    case SetStatus(commit, status):
                        if status.state == "success" and len(self._forge.standing.gated) == 1:
                            # Under the shared name, it would open the merge button of a gate that is new.
                            await self._forge.recount_gates()
                        await self._forge.set_status(commit, status)
        except Deferred:
            return False
        return True
