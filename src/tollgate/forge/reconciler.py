"""Makes the queue and one pull request agree, from the present facts of both and from what is spent.

A signal's id is part of its approval's key, and a marker in each comment tells what has been said.
"""

import asyncio
import contextlib
import weakref
from collections.abc import Container

from tollgate.api.schemas import ApprovalRequest, ChangeView
from tollgate.base.errors import Conflict, NotFound, TollgateError, Unavailable
from tollgate.forge.eligibility import Eligibility
from tollgate.forge.entry import Entry
from tollgate.forge.interface import Commits, Forge, GateService, Judged, Pull, Ruling
from tollgate.forge.reporter import Outcome, Reporter
from tollgate.forge.spent import Spent
from tollgate.forge.stacks import Beneath
from tollgate.forge.terms import Terms
from tollgate.forge.timeline import Signal, is_command
from tollgate.forge.watched import Watched


class Reconciler:
    def __init__(
        self,
        forge: Forge,
        service: GateService,
        commits: Commits,
        terms: Terms,
        watched: Watched,
        spent: Spent,
        eligibility: Eligibility,
        entry: Entry,
        reporter: Reporter,
        held: dict[int, int],
    ) -> None:
        self._forge, self._service, self._terms, self._watched = forge, service, terms, watched
        self._spent, self._eligibility, self._entry, self._reporter = spent, eligibility, entry, reporter
        self._commits, self._held = commits, held
        # By commit. A twin's approval that was on its way must not follow the other's ending.
        self._queuing: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()

    async def reconcile(self, number: int) -> bool:
        """False if it waits for something that may change without a word from the forge."""
        async with self._watched.lock(number):
            pull = await self._forge.pull(number)
            speakers, watched = self._terms.timeline(pull).speakers, self._watched.by(number)
            matters = speakers or watched or number in self._watched.latest
            ruling = (
                await self._forge.ruling(pull, speakers)
                if matters and self._terms.is_in_play(pull)
                else Ruling()
            )
            judged = await self._eligibility.complete(Judged(pull, ruling))
            is_idle = not (matters or judged.pull.cancelled_at)
            if is_idle and not await self._is_proposed_again(pull, await self._latest(pull), {}):
                self._held.pop(number, None)
                return True
            if pull.target not in self._forge.standing.gated and any(map(is_command, pull.events)):
                # A refusal lasts, and that branch may just have been given a gate.
                await self._forge.recount_gates()
            changes = await self._changes_of(judged, watched)
            await self._pass_on_objections(judged)
            settled = await self._withdraw_outdated(judged, changes)
            async with self._queuing.setdefault(pull.head, asyncio.Lock()):
                judged, latest = await self._spend(judged, changes)
                beneath, made = await self._enqueue(judged, latest)
            self._held.pop(number, None)
            if beneath.number:
                self._held[number] = beneath.number
            if made:
                changes[made.id] = made
                judged, latest = await self._spend(judged, changes)
            is_again = await self._is_proposed_again(pull, latest, changes)
            signals = self._signals(judged, latest, changes, joins=not beneath.obstacle)
            changes |= {change.id: change for change in signals.values() if change}
            if carrier := await self._carrier(judged, latest):
                signals |= {each: carrier for each in signals if self._has_landed(each, carrier)}
            outcome = Outcome(
                pull=judged.pull,
                mergers=judged.ruling.mergers,
                signals=signals,
                changes=[changes[id] for id in sorted(changes)],
                latest=latest,
                carrier=carrier,
                is_proposed_again=is_again,
                watched=watched,
                attempts_to_stop=self._terms.timeline(judged.pull).last_attempts_to_stop,
                obstacle=beneath.obstacle,
                elsewhere=self._elsewhere(pull),
                answers_commands=self._answers_commands(pull),
            )
            told = await self._reporter.report(outcome)
            for change in changes.values():
                (self._watched.add if change.state == "queued" else self._watched.discard)(change.id, number)
            if told and pull.state != "open":
                self._watched.latest.pop(number, None)
            return settled and told and bool(carrier or not beneath.obstacle)

    async def _changes_of(self, judged: Judged, watched: list[int]) -> dict[int, ChangeView]:
        pull = judged.pull
        signals = self._terms.timeline(pull).signals(judged.ruling.mergers)
        keyed = [await self._service.by_key(self._terms.key(pull, each.event)) for each in signals]
        changes = {change.id: change for change in keyed if change}
        for id in {*watched, self._watched.latest.get(pull.number, 0)} - {0, *changes}:
            changes[id] = await self._service.change(id)
        return changes

    async def _withdraw_outdated(self, judged: Judged, changes: dict[int, ChangeView]) -> bool:
        """False if one is being pushed just now. A change that an admin queued is left alone."""
        settled = True
        for change in changes.values():
            if change.state != "queued" or not (number := self._terms.number_of(change)):
                continue
            (own,) = [judged] if number == judged.pull.number else await self._eligibility.judge([number])
            if refusal := (await self._eligibility.weigh(change, own, reads_main=True)).refusal:
                try:
                    await self._service.withdraw(change.id, refusal)
                except Conflict:
                    settled = False
                changes[change.id] = ended = await self._service.change(change.id)
                if (
                    own is judged
                    and (ended.commit, ended.note) == (own.pull.head, refusal)
                    and own.pull.state == "open"
                ):
                    await self._spent.end(own.pull, ended, ended, is_its_cause=True)
        return settled

    async def _pass_on_objections(self, judged: Judged) -> None:
        """To the change of a twin, which this pull request may never have asked for."""
        objects = self._terms.timeline(judged.pull).objections(self._terms.branch)
        latest = await self._latest(judged.pull) if objects else None
        if latest and self._terms.number_of(latest) != judged.pull.number:
            await self._withdraw_outdated(judged, {latest.id: latest})

    async def _spend(
        self, judged: Judged, changes: dict[int, ChangeView]
    ) -> tuple[Judged, ChangeView | None]:
        """Also gives the head's latest change, whoever queued it."""
        pull = judged.pull
        if not (latest := await self._latest(pull)):
            # The index of endings may lack the oldest.
            own = (each for each in changes.values() if each.commit == pull.head)
            if not (latest := max(own, key=lambda each: each.id, default=None)):
                return judged, None
        if latest.id in changes:
            changes[latest.id] = latest
        if (
            latest.state in ("failed", "withdrawn")
            and pull.state == "open"
            and not self._terms.is_left_by_a_twin(pull, latest)
        ):
            pull = await self._spent.end(pull, latest, await self._first_cause(latest))
        return Judged(pull, judged.ruling), latest

    async def _first_cause(self, change: ChangeView) -> ChangeView:
        """A doomed change fails only in its turn. A request in between is meant for the next attempt."""
        while change.reason == "parent" and change.because_of:
            try:
                change = await self._service.change(change.because_of[0])
            except NotFound:
                break
        return change

    async def _latest(self, pull: Pull) -> ChangeView | None:
        return await self._service.latest(pull.head) if pull.head else None

    async def _is_proposed_again(self, pull: Pull, latest: ChangeView | None, own: Container[int]) -> bool:
        """Whether its head was squashed and has been undone, so that its green status no longer holds."""
        if not (latest and latest.state == "merged" and self._terms.is_in_play(pull)):
            return False
        is_new = self._is_reopened(pull, latest) or latest.id not in own
        return is_new and await self._commits.is_undone(pull.head)

    async def _enqueue(self, judged: Judged, latest: ChangeView | None) -> tuple[Beneath, ChangeView | None]:
        """Sends one approval, however many signals stand. Gives what is in the way, or the change."""
        pull, fresh, signals = judged.pull, None, self._spent.current_signals(judged)
        for signal in signals:
            if not (fresh or signal.void or self._has_landed(signal, latest)):
                fresh = None if await self._service.by_key(self._terms.key(pull, signal.event)) else signal
        if not fresh:
            return Beneath(), None
        if latest and latest.state == "queued":
            if not await self._service.bringers([pull.head], None):
                why = f"change {latest.id} must fail first, since one that it depends on did not land"
                return Beneath(obstacle=why), None
            is_twin = self._terms.number_of(latest) != pull.number
            return Beneath(obstacle=judged.ruling.refusal if is_twin else ""), None
        beneath = await self._entry.check(judged, max(each.event.at for each in signals if not each.void))
        if beneath.obstacle:
            return beneath, None
        request = ApprovalRequest(
            commit=pull.head,
            key=self._terms.key(pull, fresh.event),
            author=pull.author,
            title=f"{pull.title} (#{pull.number})",
            ref=pull.branch,
        )
        try:
            change = await self._service.approve_pull_request(
                request, fresh.event.by, pull.number, beneath.needs, set(beneath.covers)
            )
        except Unavailable:
            raise
        except TollgateError as refusal:
            return Beneath(obstacle=str(refusal)), None
        self._watched.add(change.id, pull.number)
        return beneath, change

    async def _carrier(self, judged: Judged, latest: ChangeView | None) -> ChangeView | None:
        """The change that landed its head after it was asked for. It was opened too late to have its own."""
        pull = judged.pull
        if pull.target != self._terms.branch or (latest and latest.state in ("queued", "merged")):
            return None
        asked = [each for each in self._spent.current_signals(judged) if not each.event.ended]
        for id in await self._commits.first_landed_with(pull.head) if asked else ():
            # The trailers may be another gate's.
            with contextlib.suppress(NotFound):
                change = await self._service.change(id)
                if pull.head in change.covers and any(self._has_landed(each, change) for each in asked):
                    is_undone = pull.state == "open" and await self._commits.is_undone(pull.head)
                    return None if is_undone or self._is_reopened(pull, change) else change
        return None

    def _is_reopened(self, pull: Pull, landed: ChangeView) -> bool:
        landed_at = int(self._forge.clock.earliest(landed.ended_at or 0))
        return pull.state == "open" and any(
            each.kind == "close" and each.at >= landed_at for each in pull.events
        )

    def _has_landed(self, signal: Signal, latest: ChangeView | None) -> bool:
        if not latest or latest.state != "merged":
            return False
        return signal.event.at <= self._forge.clock.latest(latest.ended_at or 0)

    def _signals(
        self, judged: Judged, latest: ChangeView | None, changes: dict[int, ChangeView], *, joins: bool
    ) -> dict[Signal, ChangeView | None]:
        """Each with the change that answers it, if one does."""
        pull = judged.pull
        keyed = {change.key: change for change in changes.values()}

        def answer(signal: Signal) -> ChangeView | None:
            if change := keyed.get(self._terms.key(pull, signal.event)):
                return change
            if not latest:
                return None
            if latest.state == "queued":
                return latest if joins and not signal.void else None
            is_earlier = signal.event.at + 1 <= self._forge.clock.earliest(latest.ended_at or 0)
            if not self._terms.is_in_play(pull):
                before = pull.events[: pull.events.index(signal.event)]
                had_left = any(each.kind in ("close", "retarget") for each in before)
                return latest if is_earlier and not had_left and latest.id in changes else None
            if self._has_landed(signal, latest):
                return None if signal.void else latest
            return latest if is_earlier and signal.is_only_ended else None

        return {signal: answer(signal) for signal in self._spent.current_signals(judged)}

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
