"""The places of each class in the queue. See journal/classes.md.

`take_place` holds a cap. Admission calls it for each new change, one batch at a time, against the state.
`entering` turns the excess away before that, so that a flood costs no fetch and delays no batch.
"""

import asyncio
import contextlib
import re
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator, Sequence
from functools import partial
from typing import NamedTuple

from tollgate.api.schemas import ApprovalRequest
from tollgate.base.config import ChangeClass
from tollgate.base.errors import ClassFull, Conflict, TollgateError, Unavailable
from tollgate.coordinator.approvals.applicants import Applicant
from tollgate.coordinator.faults import NO_LONGER_LEADS
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.classes import held_since
from tollgate.core.classes.turns import Turns
from tollgate.core.model import Approval, Membership
from tollgate.git.mirror.mirror import Mirror

# Refusals gather for this long, and then share one read of the store and one confirmation of the term.
GATHER_SECONDS = 0.1
# A pull request whose turn it is, and which has yet to take it, is called this often.
CALL_SECONDS = 5.0
_FULL_ID = re.compile(r"[0-9a-f]{40}")


class ClassCaps:
    def __init__(
        self,
        classes: Sequence[ChangeClass],
        engine: Engine,
        archive: Archive,
        mirror: Mirror,
        assembler: Assembler,
    ) -> None:
        self.classes, self._state, self._faults = classes, engine.state, engine.faults
        self._now = engine.now
        self._archive, self._mirror, self._assembler = archive, mirror, assembler
        self.turns = {each.name: Turns(each.max_queued, partial(self.queued, each.name)) for each in classes}
        # By class, in this term.
        self.refusals = Counter[str]()
        # The line and the commit with which each pull request waits.
        self._pulls: dict[int, tuple[Turns, str]] = {}
        self._called_at: dict[int, float] = {}
        self._gathered: list[_Question] = []
        self._has_gathered, self._is_closed = asyncio.Event(), False

    def queued(self, name: str) -> int:
        """An ending frees its place only once the origin has it, since a restore would undo it."""
        state = self._state
        members = (change.member for change in map(state.changes.get, state.unsaved) if change)
        return state.indexes.in_class[name] + sum(each.name == name for each in members if each)

    @contextlib.asynccontextmanager
    async def entering(self, applicant: Applicant) -> AsyncIterator[None]:
        """Raises `ClassFull` if it could only be refused. Otherwise a place is kept for it meanwhile."""
        request, member = applicant.request, applicant.member
        if not (member and member.cap):
            yield
            return
        turns, is_refused = self.turns[member.name], False
        try:
            if not self._needs_no_place(request) and not self._ask(applicant, member):
                ticket = turns.tickets.get(request.commit)
                is_new = not (applicant.vetted.pull or (ticket and ticket.refusals))
                if not await self._has_other_answer(request, may_be_in_main=is_new):
                    raise self._refusal(applicant, member)
            yield
        except ClassFull:
            is_refused = True
            raise
        finally:
            if not is_refused:
                turns.end_turn(
                    time.monotonic(), request.commit, is_queued=request.commit in self._state.holders
                )

    @contextlib.contextmanager
    def dating(self, since: str | None) -> Iterator[None]:
        """Tells a request that is held since when it has been, for its sender to repeat."""
        since = since or held_since.mark(self._state.next_change, self._now())
        try:
            yield
        except ClassFull as full:
            full.facts = {**full.facts, "held_since": since}
            raise

    def still_waiting(self, commit: str, by: str) -> Membership | None:
        """The class in which an approver's commit waits, unless it may be its turn. That spares the forge."""
        for name, turns in self.turns.items():
            ticket = turns.tickets.get(commit)
            if ticket and ticket.asked_by == by and not turns.is_due(time.monotonic(), commit):
                return Membership(name, ticket.owner, turns.cap)
        return None

    async def refuse_again(self, request: ApprovalRequest, member: Membership) -> None:
        """Returns only if it has an answer other than 429."""
        if not (self._needs_no_place(request) or await self._has_other_answer(request)):
            raise self._full(member, self.turns[member.name].refuse(time.monotonic(), request.commit))

    def take_place(self, applicant: Applicant, covers: Sequence[str], batch: "Batch") -> ClassFull | None:
        """For one that is about to be pinned with `batch`, which it joins unless this returns a refusal."""
        if not (member := applicant.member):
            return None
        if member.cap:
            if not self._ask(applicant, member, batch.sizes[member.name]):
                return self._refusal(applicant, member)
            beneath = (each for each in covers[1:] if each not in batch.commits)
            if self.turns[member.name].give_way(applicant.request.commit, beneath):
                return self._refusal(applicant, member, is_behind_parent=True)
        batch.sizes[member.name] += 1
        batch.commits.add(applicant.request.commit)
        return None

    def note_queued(self, approval: Approval) -> None:
        """The state counts it from here on."""
        if approval.member and (turns := self.turns.get(approval.member.name)):
            turns.leave(approval.commit)

    def pulls_due(self) -> list[int]:
        """The waiting pull requests whose turn it is."""
        now = time.monotonic()
        waiting = (
            number for turns in self.turns.values() for each in turns.due(now) for number in each.pulls
        )
        due = [number for number in waiting if now >= self._called_at.get(number, 0) + CALL_SECONDS]
        self._called_at |= dict.fromkeys(due, now)
        return due

    def keep_waiting(self, number: int, name: str, commit: str) -> None:
        """Its position no longer expires, until `stop_waiting`."""
        if self._pulls.get(number) != (turns := self.turns[name], commit):
            self.stop_waiting(number)
        if ticket := turns.tickets.get(commit):
            ticket.pulls.add(number)
            self._pulls[number] = turns, commit
        else:
            raise Unavailable("the line of its class has moved: try again")

    def stop_waiting(self, number: int) -> None:
        self._called_at.pop(number, None)
        if waited := self._pulls.pop(number, None):
            turns, commit = waited
            if (ticket := turns.tickets.get(commit)) and number in ticket.pulls:
                ticket.pulls.remove(number)
                if not ticket.pulls:
                    turns.leave(commit)

    def _needs_no_place(self, request: ApprovalRequest) -> bool:
        """It is a repeat, or is bound to be refused for a better reason."""
        state = self._state
        is_malformed = not _FULL_ID.fullmatch(request.commit.lower())
        is_known = request.key in state.keys or request.commit in state.holders
        return is_malformed or is_known or (request.after or 0) >= state.next_change

    def _ask(self, applicant: Applicant, member: Membership, entering: int = 0) -> bool:
        request, is_pull = applicant.request, bool(applicant.vetted.pull)
        author = "" if is_pull else request.author or ""
        return self.turns[member.name].ask(
            time.monotonic(), request.commit, member.owner, author, entering=entering, is_pull=is_pull
        )

    def _refusal(
        self, applicant: Applicant, member: Membership, *, is_behind_parent: bool = False
    ) -> ClassFull:
        turns, commit = self.turns[member.name], applicant.request.commit
        if ticket := turns.tickets.get(commit):
            ticket.asked_by = applicant.vetted.by
        return self._full(member, turns.refuse(time.monotonic(), commit), is_behind_parent)

    def _full(self, member: Membership, seconds: int, is_behind_parent: bool = False) -> ClassFull:
        self.refusals[member.name] += 1
        if is_behind_parent:
            why = f"it is built on a commit that waits its turn in class {member.name}"
        elif self.queued(member.name) >= member.cap:
            why = f"class {member.name} has as many changes queued as it may, which is {member.cap:,}"
        else:
            why = f"the free places of class {member.name} are kept for changes that asked earlier"
        return ClassFull(why, member.name, member.cap, seconds)

    async def _has_other_answer(self, request: ApprovalRequest, *, may_be_in_main: bool = False) -> bool:
        """Whether its key is known, or main has its commit."""
        if self._is_closed:
            raise Unavailable(NO_LONGER_LEADS)
        self._gathered.append(question := _Question(request, may_be_in_main, asyncio.Future()))
        self._has_gathered.set()
        return await question.answer or self._needs_no_place(request)

    async def run(self) -> None:
        batch = list[_Question]()
        try:
            while True:
                await self._has_gathered.wait()
                await asyncio.sleep(GATHER_SECONDS)
                batch, self._gathered = self._gathered, []
                self._has_gathered.clear()
                await self._answer(batch)
        finally:
            self._is_closed = True
            _fail([*batch, *self._gathered], NO_LONGER_LEADS)

    async def _answer(self, batch: "list[_Question]") -> None:
        try:
            with self._faults.contained("the caps of classes"):
                known = await self._archive.by_keys([*{each.request.key for each in batch}])
                in_main = await self._in_main({each.request.commit for each in batch if each.may_be_in_main})
        except TollgateError as error:
            _fail(batch, str(error))
            return
        for request, _, answer in batch:
            if not answer.done():
                answer.set_result(request.key in known or request.commit in in_main)

    async def _in_main(self, commits: set[str]) -> set[str]:
        """Nothing is fetched for this. The mirror has all of main."""
        here = commits - self._mirror.unfetched(commits)
        spans = await self._mirror.spans([*here], main) if here and (main := self._assembler.main) else {}
        return {commit for commit, span in spans.items() if isinstance(span, Conflict)}


class Batch:
    """The members that are pinned together. The state does not count them until they are recorded."""

    def __init__(self) -> None:
        self.sizes, self.commits = Counter[str](), set[str]()


class _Question(NamedTuple):
    request: ApprovalRequest
    may_be_in_main: bool
    answer: asyncio.Future[bool]


def _fail(questions: list[_Question], why: str) -> None:
    for each in questions:
        if not each.answer.done():
            each.answer.set_exception(Unavailable(why))
