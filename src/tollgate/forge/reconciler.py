"""Makes the queue and one pull request agree, from the present facts of both.

Nothing here needs to survive a failover. A signal's id is part of its approval's key, so the gate's own
record tells which signals are spent, and a marker in each comment tells what has been said.
"""

import asyncio
import re
import weakref

from tollgate.errors import Conflict, TollgateError, Unavailable
from tollgate.forge.interface import Desk, Forge, Pull
from tollgate.forge.messages import Messages, marker
from tollgate.views import ApprovalRequest, ChangeView


class Reconciler:
    def __init__(self, forge: Forge, desk: Desk, messages: Messages, branch: str) -> None:
        self._forge, self._desk, self._messages, self._branch = forge, desk, messages, branch
        self._turns: weakref.WeakValueDictionary[int, asyncio.Lock] = weakref.WeakValueDictionary()
        # By change id, the pull requests that have yet to be told of an ending.
        self.watched: dict[int, int] = {}
        # Approved pull requests, each with the one beneath it that must be queued first.
        self.held: dict[int, int] = {}

    def number_of(self, change: ChangeView) -> int | None:
        """The pull request that the change was queued for."""
        match = re.fullmatch(rf"{self._forge.name}/([0-9]{{1,18}})/[0-9]+", change.key)
        return int(match[1]) if match else None

    def turn(self, number: int) -> asyncio.Lock:
        """Held while a pull request is read and written, so that nothing acts on an older reading."""
        return self._turns.setdefault(number, asyncio.Lock())

    async def reconcile(self, number: int) -> bool:
        """False if it waits for something that may change without a word from the forge."""
        async with self.turn(number):
            pull = await self._forge.pull(number)
            self.held.pop(number, None)
            spent = {
                signal.id: await self._desk.by_key(self._key(pull, signal.id)) for signal in pull.signals
            }
            ids = {*self._watched_for(number), *(change.id for change in spent.values() if change)}
            changes = {id: await self._desk.change(id) for id in sorted(ids)}
            settled = await self._withdraw_outdated(pull, changes)
            fresh = [each.id for each in pull.signals if not (each.void or each.early or spent[each.id])]
            obstacle = await self._enqueue(pull, fresh, changes) if self._in_play(pull) else ""
            for change in changes.values():
                await self._tell(pull, change)
            await self._show(pull, list(changes.values()), obstacle)
            return settled and not obstacle

    def _key(self, pull: Pull, signal: int) -> str:
        return f"{self._forge.name}/{pull.number}/{signal}"

    def _in_play(self, pull: Pull) -> bool:
        return pull.state == "open" and pull.target == self._branch

    def _objection(self, pull: Pull, change: ChangeView) -> str:
        if pull.state != "open":
            return "the pull request was closed"
        if pull.target != self._branch:
            return f"the target changed to {pull.target}"
        if pull.head != change.commit:
            return f"{pull.head[:10]} was pushed after the approval"
        if all(signal.void for signal in pull.signals):
            return pull.signals[-1].void if pull.signals else "the approval was edited or deleted"
        return pull.blocker

    async def _withdraw_outdated(self, pull: Pull, changes: dict[int, ChangeView]) -> bool:
        """False if one is being pushed just now. A change that was queued some other way is left alone."""
        settled = True
        for change in changes.values():
            own = change.state == "queued" and self.number_of(change) == pull.number
            if own and (objection := self._objection(pull, change)):
                try:
                    await self._desk.withdraw(change.id, objection)
                except Conflict:
                    settled = False
                changes[change.id] = await self._desk.change(change.id)
        return settled

    async def _enqueue(self, pull: Pull, signals: list[int], changes: dict[int, ChangeView]) -> str:
        """Spends every signal, so that none can undo a later withdrawal. Returns what is in the way."""
        if not signals or any(
            each.state == "merged" and each.commit == pull.head for each in changes.values()
        ):
            return ""
        if pull.blocker:
            return pull.blocker
        # Queued first, it would take the other's commits along, whether those are approved or not.
        if (parent := await self._forge.parent(pull)) and not await self._is_queued(parent):
            self.held[pull.number] = parent
            return f"it is built on #{parent}, which must be queued first"
        for signal in signals:
            request = ApprovalRequest(
                commit=pull.head,
                key=self._key(pull, signal),
                author=pull.author,
                title=f"{pull.title} (#{pull.number})",
                ref=pull.branch,
            )
            try:
                change, _ = await self._desk.approve(request)
            except Unavailable:
                raise
            except TollgateError as refusal:
                return str(refusal)
            changes[change.id] = change
            self.watched[change.id] = pull.number
        return ""

    async def _is_queued(self, number: int) -> bool:
        return any([(await self._desk.change(id)).state == "queued" for id in self._watched_for(number)])

    def _watched_for(self, number: int) -> list[int]:
        return [id for id, watcher in self.watched.items() if watcher == number]

    async def _tell(self, pull: Pull, change: ChangeView) -> None:
        queued = change.state == "queued"
        if queued:
            self.watched.setdefault(change.id, pull.number)
        said = any(comment.startswith(marker(change)) for comment in pull.comments)
        # At the front, the verdict is too near for a warning to be of use.
        due = not queued or (change.suspect and change.position != 1)
        # A pull request that was deleted has no head, and takes no comments.
        if due and not said and pull.head:
            story = await self._desk.story(change.id)
            if change.commit != pull.head and not queued:
                await self._forge.set_status(change.commit, self._messages.ending(story))
            await self._forge.comment(pull.number, self._messages.comment(story, pull.head))
        # Before the status turns green, which would set off a merge that was scheduled on the forge.
        if change.state == "merged" and change.commit == pull.head and self._in_play(pull):
            await self._forge.mark_merged(pull.number, change.merged_as or change.commit)
        if not queued:
            self.watched.pop(change.id, None)

    async def _show(self, pull: Pull, changes: list[ChangeView], obstacle: str) -> None:
        """`changes` are oldest first. The status of a queued change is the ticker's to keep."""
        latest = next((each for each in reversed(changes) if each.commit == pull.head), None)
        if latest and latest.state == "queued":
            return
        if obstacle:
            status = self._messages.not_queued(obstacle)
        elif latest:
            status = self._messages.ending(await self._desk.story(latest.id))
        elif self._in_play(pull) and (signals := [each for each in pull.signals if not each.early]):
            status = self._messages.not_queued(signals[-1].void)
        else:
            return
        if status != pull.status:
            await self._forge.set_status(pull.head, status)
