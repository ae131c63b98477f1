"""Tells a pull request what has become of it, once. A marker in each comment shows what has been said."""

import math
import time
from collections.abc import Awaitable, Set

from msgspec import Struct
from msgspec.structs import replace

from tollgate.api.schemas import ChangeView
from tollgate.forge.interface import CommitStatus, Deferred, Event, Forge, GateService, Pull
from tollgate.forge.messages import NOT_LANDED, NOT_QUEUED, Messages, answer_marker, marker, voided_by
from tollgate.forge.timeline import Signal, is_cancel, is_command

# An answer to an older `/merge` would only puzzle.
ANSWER_SECONDS = 86_400


class Outcome(Struct, frozen=True, kw_only=True):
    """One look at a pull request, after the queue was made to agree with it."""

    pull: Pull
    mergers: Set[str]
    # Those since the gate was connected, oldest first, each with the change that answers it.
    signals: dict[Signal, ChangeView | None]
    # Oldest first.
    changes: list[ChangeView]
    # The head's latest change, whoever queued it.
    latest: ChangeView | None
    # That change merged, and main has undone it.
    is_proposed_again: bool
    # The change of another commit, inside which its head has landed.
    carrier: ChangeView | None
    # The ids of those that were still queued at the last look.
    watched: list[int]
    # What would have withdrawn it since the last request, if it came in time. Latest first.
    attempts_to_stop: list[Event]
    # What keeps a signal that stands from queuing it.
    obstacle: str
    # Why it is not this gate's to land at all.
    elsewhere: str
    # False where that is left to another branch's gate.
    answers_commands: bool


class Reporter:
    def __init__(self, forge: Forge, service: GateService, messages: Messages, *, silent: bool) -> None:
        self._forge, self._service, self._messages, self._silent = forge, service, messages, silent

    async def report(self, outcome: Outcome) -> bool:
        """False if there is more to tell, once the forge has caught up or has quota to spare."""
        # A pull request that was deleted has no head, and takes no comments.
        if self._silent or not outcome.pull.head:
            return True
        done = [await _unless_deferred(self._tell(outcome, change)) for change in outcome.changes]
        done += [await _unless_deferred(self._answer(outcome, signal)) for signal in outcome.signals]
        for reply in (self._confirm_cancel, self._decline_cancel, self._admit_lateness):
            done.append(await _unless_deferred(reply(outcome)))
        showing = (
            self._close_inside(outcome.pull, outcome.carrier) if outcome.carrier else self._show(outcome)
        )
        return await _unless_deferred(showing) and all(done)

    async def _tell(self, outcome: Outcome, change: ChangeView) -> None:
        pull, queued = outcome.pull, change.state == "queued"
        has_landed = outcome.carrier or (outcome.latest and outcome.latest.state == "merged")
        leaves_out = change.state == "merged" and change.commit != pull.head and not has_landed
        leaves_out = leaves_out and not self._shows_an_older_head(pull, change)
        if self._forge.terse:
            due = change.state == "failed" or leaves_out
        else:
            # At the front, the verdict is too near for a warning to be of use.
            due = not queued or (change.suspect and change.position != 1)
        said = self._said(pull, marker(change))
        if said and leaves_out and pull.merged_by == self._forge.standing.account:
            # A push may have come between the reading and the call that marked it as merged.
            told = (each for each in self._own_comments(pull) if each.text.startswith(marker(change)))
            said = next((each for each in told if NOT_LANDED in each.text), None)
        is_untold = not (said or queued) and (due or change.id in outcome.watched)
        if is_untold and change.commit != pull.head and await self._is_latest(change):
            await self._set_status(change.commit, await self._ending(change))
        if not said and (overtaken := self._overtaken(outcome, change)):
            await self._forge.comment(pull.number, f"{marker(change)}\n\n{overtaken.detail}")
        elif due and (not said or change.reason == "tests"):
            story = await self._service.story(change.id)
            text = self._messages.comment(story, leaves_out=leaves_out)
            if not said:
                await self._forge.comment(pull.number, text)
            # The partner that it fails with may be found, or ruled out, after the verdict.
            elif self._messages.cause(story) not in said.text:
                await self._forge.edit_comment(said, text)

    def _shows_an_older_head(self, pull: Pull, change: ChangeView) -> bool:
        """Once it is merged, Gitea forgets a push that came while it was closed."""
        last = next((each for each in reversed(pull.events) if each.kind == "push"), None)
        if pull.state == "open" or not last or last.commit != pull.head:
            return False
        approved_at = self._forge.clock.latest(change.approved_at)
        return any(
            each.kind == "close" and each.at <= approved_at for each in pull.events[pull.events.index(last) :]
        )

    def _overtaken(self, outcome: Outcome, change: ChangeView) -> CommitStatus | None:
        pull = outcome.pull
        if (change.reason, change.commit, pull.state) != ("conflict", pull.head, "merged"):
            return None
        is_here = outcome.answers_commands and pull.target in self._forge.standing.gated
        merged_at = max((each.at for each in pull.events if each.kind == "close"), default=math.inf)
        came_first = merged_at <= self._forge.clock.latest(change.ended_at or 0)
        return self._messages.overtaken(change, pull.merged_as) if is_here and came_first else None

    async def _is_latest(self, change: ChangeView) -> bool:
        """A status belongs to the commit, which may have been queued again for another pull request."""
        return (await self._service.latest(change.commit) or change).id == change.id

    async def _answer(self, outcome: Outcome, signal: Signal) -> None:
        pull, event, change = outcome.pull, signal.event, outcome.signals[signal]
        if not (is_command(event) and outcome.answers_commands) or time.time() - event.at > ANSWER_SECONDS:
            return
        if change and change.state == "withdrawn" and not change.key.endswith(f"/{pull.number}/{event.id}"):
            # It may have been meant to undo what caused the withdrawal.
            change = None
        if self._said(pull, answer_marker(event)) or (change and change.state != "queued"):
            return
        if not change and (
            why := outcome.elsewhere or signal.void or ("" if outcome.obstacle else "it landed")
        ):
            queued = next((each for each in outcome.changes if each.state == "queued"), None)
            text = self._messages.refusal(event, why, queued)
            await self._forge.comment(pull.number, text, minor=event.by not in outcome.mergers)
        # A terse forge has the status for an answer.
        elif not self._forge.terse:
            await self._forge.comment(pull.number, self._messages.acceptance(event, change, outcome.obstacle))

    async def _confirm_cancel(self, outcome: Outcome) -> None:
        """For requests that were still waiting, so that no ending speaks of them."""
        pull, latest, cancelled_at = outcome.pull, outcome.latest, outcome.pull.cancelled_at
        if outcome.elsewhere or outcome.carrier or time.time() - cancelled_at > ANSWER_SECONDS:
            return
        if latest and (not latest.ended_at or self._forge.clock.latest(latest.ended_at) >= cancelled_at):
            return
        told = {id for each in self._own_comments(pull) for id in voided_by(each.text)}
        waiting = [signal for signal, change in outcome.signals.items() if not (change or signal.event.ended)]
        taken = [
            each.event
            for each in waiting
            if each.event.void and each.event.at <= cancelled_at and each.event.by in outcome.mergers
        ]
        # A command that had no answer has just got its refusal.
        if any(
            each.id not in told and (not is_command(each) or self._said(pull, answer_marker(each)))
            for each in taken
        ):
            await self._forge.comment(pull.number, self._messages.cancellation(taken))

    async def _decline_cancel(self, outcome: Outcome) -> None:
        """The forge has no say over what an admin queued."""
        pull, change = outcome.pull, outcome.latest
        if not change or change.state != "queued" or change.pull or outcome.elsewhere:
            return
        since = int(self._forge.clock.earliest(change.approved_at))
        cancels = [each for each in pull.events if is_cancel(each) and each.at >= since]
        for event in cancels[:1]:
            if not self._said(pull, answer_marker(event)):
                await self._forge.comment(pull.number, self._messages.not_withdrawn(event, change))

    async def _admit_lateness(self, outcome: Outcome) -> None:
        """The forge's last answer and the push share no transaction."""
        pull, change = (
            outcome.pull,
            outcome.carrier or outcome.latest or next(reversed(outcome.changes), None),
        )
        if not (change and change.state == "merged" and change.build and change.ended_at):
            return
        if time.time() - change.ended_at > ANSWER_SECONDS:
            return
        if not (outcome.answers_commands or change.pull == pull.number):
            return
        since, until = (
            self._forge.clock.earliest(change.approved_at),
            self._forge.clock.latest(change.ended_at),
        )
        for event in outcome.attempts_to_stop:
            if not int(since) <= event.at <= until or event.by in ("", self._forge.standing.account):
                continue
            if self._said(pull, answer_marker(event)):
                return
            if event.by == pull.author or await self._forge.may_write(event.by):
                await self._forge.comment(pull.number, self._messages.not_stopped(event, change))
                return

    async def _close_inside(self, pull: Pull, carrier: ChangeView) -> None:
        status, shown = self._messages.landed_inside(carrier), await self._forge.status(pull)
        if not (self._forge.terse or self._said(pull, marker(carrier))):
            await self._forge.comment(pull.number, f"{marker(carrier)}\n\n{status.detail}")
        if not shown or shown.text != status.text:
            await self._forge.close_issues(pull)
            await self._forge.set_status(pull.head, status)
        if pull.state == "open":
            await self._forge.mark_merged(pull, carrier)

    async def _show(self, outcome: Outcome) -> None:
        """The status of a queued change is the ticker's to keep."""
        pull = outcome.pull
        latest = next((each for each in reversed(outcome.changes) if each.commit == pull.head), None)
        if outcome.is_proposed_again:
            latest = None
        elif (latest and latest.state == "queued") or self._is_anothers(outcome, latest):
            return
        if not (status := await self._status(outcome, latest)):
            return
        shown = await self._forge.status(pull)
        # A pull request that proposes the commit again has put that there, and needs its button shut.
        is_reused = pull.state != "open" and pull.head in self._forge.heads.values()
        if is_reused and shown and shown.text.startswith(NOT_QUEUED):
            return
        # Before the status turns green. That would set off a merge that was scheduled on the forge. It also
        # shows that the issues were seen to, so that one which is reopened stays open.
        if latest and latest.state == "merged":
            if not outcome.elsewhere:
                await self._forge.mark_merged(pull, latest)
            if latest.id in outcome.watched or not shown or shown.state != "success":
                await self._forge.close_issues(pull)
        if not shown or (shown.state, shown.text) != (status.state, status.text):
            await self._set_status(pull.head, status)

    async def _set_status(self, commit: str, status: CommitStatus) -> None:
        if status.state == "success" and len(self._forge.standing.gated) == 1:
            # Under the shared name, it would open the merge button of a gate that was just connected.
            await self._forge.recount_gates()
        await self._forge.set_status(commit, status)

    def _is_anothers(self, outcome: Outcome, own: ChangeView | None) -> bool:
        """Whether the head's status is a twin's to write."""
        pull, latest = outcome.pull, outcome.latest
        if latest and latest != own and (outcome.elsewhere or latest.state in ("queued", "merged")):
            return True
        is_told = not own or (own.state != "merged" and own.id not in outcome.watched)
        return bool(outcome.elsewhere) and is_told and pull.head in self._forge.heads.values()

    async def _status(self, outcome: Outcome, latest: ChangeView | None) -> CommitStatus | None:
        if outcome.obstacle:
            return self._messages.not_queued(outcome.obstacle, minor=False)
        if latest:
            return self._overtaken(outcome, latest) or await self._ending(latest)
        if outcome.elsewhere:
            return None
        if outcome.signals and (void := [*outcome.signals][-1].void):
            return self._messages.not_queued(void, minor=not outcome.is_proposed_again)
        if outcome.is_proposed_again:
            return replace(self._messages.not_asked(), minor=False)
        since = self._forge.standing.connected_at
        reviewed = any(each.kind == "approval" and each.at >= since for each in outcome.pull.events)
        return self._messages.not_asked() if reviewed else None

    async def _ending(self, change: ChangeView) -> CommitStatus:
        return self._messages.ending(await self._service.story(change.id))

    def _said(self, pull: Pull, opening: str) -> Event | None:
        return next((each for each in self._own_comments(pull) if each.text.startswith(opening)), None)

    def _own_comments(self, pull: Pull) -> list[Event]:
        return [
            each for each in pull.events if each.kind == "comment" and each.by == self._forge.standing.account
        ]


async def _unless_deferred(report: Awaitable[None]) -> bool:
    try:
        await report
    except Deferred:
        return False
    return True
