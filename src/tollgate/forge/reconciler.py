"""Makes the queue and one pull request agree, from the present facts of both.

Nothing here needs to survive a failover. A signal's id is part of its approval's key, so the gate's own
record tells which signals are spent, and a marker in each comment tells what has been said.
"""

import asyncio
import weakref

from tollgate.api.schemas import ApprovalRequest, ChangeView
from tollgate.base.errors import Conflict, TollgateError, Unavailable
from tollgate.forge.interface import CopyLfs, Forge, GateService, Pull, Ruling
from tollgate.forge.reporter import Outcome, Reporter
from tollgate.forge.terms import Terms
from tollgate.forge.timeline import Signal


class Reconciler:
    def __init__(
        self, forge: Forge, service: GateService, reporter: Reporter, terms: Terms, copy_lfs: CopyLfs
    ) -> None:
        self._forge, self._service, self._reporter, self._terms = forge, service, reporter, terms
        self._copy_lfs = copy_lfs
        self._locks: weakref.WeakValueDictionary[int, asyncio.Lock] = weakref.WeakValueDictionary()
        # By change id, the pull requests that have yet to be told of an ending.
        self.watched: dict[int, int] = {}
        # Approved pull requests, each with the one beneath it that must be queued first.
        self.held: dict[int, int] = {}
        # The latest change of each pull request. The key of one that a token approved does not lead to it.
        self._latest: dict[int, int] = {}

    def adopt(self, change: ChangeView) -> int | None:
        """Notes a change that was queued for a pull request, and returns that one's number."""
        if number := self._terms.number_of(change):
            self._latest[number] = max(change.id, self._latest.get(number, 0))
            if change.state == "queued":
                self.watched.setdefault(change.id, number)
        return number

    def lock(self, number: int) -> asyncio.Lock:
        """Held while a pull request is read and written, so that nothing acts on an older reading."""
        return self._locks.setdefault(number, asyncio.Lock())

    async def reconcile(self, number: int) -> bool:
        """False if it waits for something that may change without a word from the forge."""
        async with self.lock(number):
            pull = await self._forge.pull(number)
            self.held.pop(number, None)
            timeline, watched = self._terms.timeline(pull), self._watched_for(number)
            if not (timeline.speakers or watched or number in self._latest):
                return True
            in_play = self._terms.is_in_play(pull)
            ruling = await self._forge.ruling(pull, timeline.speakers) if in_play else Ruling()
            signals = timeline.signals(ruling.mergers)
            spent = {each: await self._service.by_key(self._terms.key(pull, each)) for each in signals}
            ids = {*watched, self._latest.get(number), *(change.id for change in spent.values() if change)}
            changes = {id: await self._service.change(id) for id in sorted(filter(None, ids))}
            settled = await self._withdraw_outdated(pull, ruling, changes)
            since = self._forge.standing.connected_at
            current = {signal: change for signal, change in spent.items() if signal.event.at >= since}
            obstacle = await self._enqueue(pull, ruling, current, changes)
            outcome = Outcome(
                pull=pull,
                mergers=ruling.mergers,
                signals=current,
                changes=list(changes.values()),
                watched=watched,
                obstacle=obstacle,
                elsewhere=self._elsewhere(pull),
                answers_commands=self._answers_commands(pull),
            )
            told = await self._reporter.report(outcome)
            for change in changes.values():
                if change.state == "queued":
                    self.watched.setdefault(change.id, number)
                else:
                    self.watched.pop(change.id, None)
            if told and pull.state != "open":
                self._latest.pop(number, None)
            return settled and told and not obstacle

    async def vet(self, commit: str) -> int:
        """The pull request whose head this is. Raises unless the forge's rules would let it merge."""
        why = f"it is not the head of an open pull request for {self._terms.branch}"
        for number in [number for number, head in self._forge.heads.items() if head == commit]:
            pull = await self._forge.pull(number, glance=True)
            if self._terms.is_in_play(pull) and pull.head == commit:
                ruling = await self._forge.ruling(pull, self._terms.timeline(pull).speakers)
                obstacle = ruling.blocker or self._terms.lacks_merger(pull, ruling)
                if not (obstacle := obstacle or await self._beneath(pull) or await self._stranded_lfs(pull)):
                    return number
                why = f"pull request #{number} may not merge yet, as {obstacle}"
        raise Conflict(
            f"{commit[:12]} can't be approved: {why}. Only an admin may approve past the forge's rules"
        )

    def _elsewhere(self, pull: Pull) -> str:
        if pull.state != "open":
            return f"the pull request is {pull.state}"
        if pull.target == self._terms.branch:
            return ""
        gated = ", ".join(sorted(self._forge.standing.gated))
        return f"no gate lands on {pull.target}, only on {gated}"

    def _answers_commands(self, pull: Pull) -> bool:
        """Each gate answers for its own branch, and the first of them for a branch that has none."""
        gated = self._forge.standing.gated
        return self._terms.branch == (pull.target if pull.target in gated else min(gated))

    async def _withdraw_outdated(self, pull: Pull, ruling: Ruling, changes: dict[int, ChangeView]) -> bool:
        """False if one is being pushed just now. A change that an admin queued is left alone."""
        settled = True
        for change in changes.values():
            own = change.state == "queued" and self._terms.number_of(change) == pull.number
            if own and (objection := self._terms.objection(pull, ruling, change)):
                try:
                    await self._service.withdraw(change.id, objection)
                except Conflict:
                    settled = False
                changes[change.id] = await self._service.change(change.id)
        return settled

    async def _enqueue(
        self,
        pull: Pull,
        ruling: Ruling,
        signals: dict[Signal, ChangeView | None],
        changes: dict[int, ChangeView],
    ) -> str:
        """Spends every signal, so that none can undo a later withdrawal. Returns what is in the way."""
        fresh = [signal for signal, change in signals.items() if not (signal.void or change)]
        if not fresh or any(each.state == "merged" and each.commit == pull.head for each in changes.values()):
            return ""
        if obstacle := ruling.blocker or await self._beneath(pull) or await self._stranded_lfs(pull):
            return obstacle
        for signal in fresh:
            request = ApprovalRequest(
                commit=pull.head,
                key=self._terms.key(pull, signal),
                author=pull.author,
                title=f"{pull.title} (#{pull.number})",
                ref=pull.branch,
            )
            try:
                change = await self._service.approve_pull_request(request, signal.event.by, pull.number)
            except Unavailable:
                raise
            except TollgateError as refusal:
                return str(refusal)
            signals[signal] = changes[change.id] = change
            self.watched[change.id] = pull.number
        return ""

    async def _beneath(self, pull: Pull) -> str:
        """Queued first, it would take along the commits of the one that it is built on, approved or not."""
        heads = self._forge.heads
        numbers = {head: number for number, head in heads.items() if head != pull.head}
        async for commit in self._forge.commits(pull):
            if number := numbers.get(commit):
                if await self._is_queued(number, commit):
                    break
                await self._forge.pull(number, glance=True)
                if heads.get(number) == commit:
                    self.held[pull.number] = number
                    return f"it is built on #{number}, which must be queued first"
        return ""

    async def _stranded_lfs(self, pull: Pull) -> str:
        """Copies a fork's LFS content, since builds look for it on the origin. Says why it could not."""
        try:
            if pull.fork:
                await self._copy_lfs(pull.fork, pull.head)
        except TollgateError as error:
            return str(error)
        return ""

    async def _is_queued(self, number: int, commit: str) -> bool:
        """It asks the queue, since what a token has just approved is not watched yet."""
        change = await self._service.queued(commit)
        return change is not None and self._terms.number_of(change) == number

    def _watched_for(self, number: int) -> list[int]:
        return [id for id, watcher in self.watched.items() if watcher == number]
