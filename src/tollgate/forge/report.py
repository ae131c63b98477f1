"""What a pull request has yet to be told. A marker in each comment shows what has been said. No I/O."""

import math
from collections.abc import Iterator, Mapping, Sequence, Set
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from tollgate.api.schemas import ChangeView, Story
from tollgate.base.wording import NOT_REBUILT
from tollgate.forge.interface import CommitStatus, Event
from tollgate.forge.messages import (
    NOT_LANDED,
    NOT_QUEUED,
    RETURNS_IF_CLEARED,
    Messages,
    answer_marker,
    appeal_marker,
    comments_by,
    is_barred_layer,
    marker,
    obstacle_marker,
    outlives_its_proof,
    voided_by,
)
from tollgate.forge.pull_snapshot import PullSnapshot
from tollgate.forge.terms import heeds_objections, left_for_a_check
from tollgate.forge.timeline import Signal, is_cancel, is_command

# An answer to an older `/merge` would only puzzle.
ANSWER_SECONDS = 86_400


class Comment(NamedTuple):
    text: str
    minor: bool = False
    replaces: Event | None = None


class SetStatus(NamedTuple):
    commit: str
    status: CommitStatus


class MarkMerged(NamedTuple):
    change: ChangeView


class CloseIssues:
    pass


Write = Comment | SetStatus | MarkMerged | CloseIssues


@dataclass
class Report:
    _snapshot: PullSnapshot
    _messages: Messages
    # Each change that has ended or is a suspect has its story here, by id.
    _stories: Mapping[int, Story]
    # Each earlier head maps to the id of its latest change.
    _newest: Mapping[str, int]
    _open_heads: Set[str]
    _is_terse: bool
    _now: float

    def __post_init__(self) -> None:
        snapshot = self._snapshot
        self._pull, self._clock = snapshot.pull, snapshot.terms.clock
        self._account = snapshot.standing.account
        of_head = [each for each in snapshot.changes if each.commit == self._pull.head]
        self._current = of_head[-1] if of_head and not snapshot.is_proposed_again else None
        self._last = snapshot.carrier or snapshot.latest or next(reversed(snapshot.changes), None)

    def writes(self, shown: CommitStatus | None, writers: Set[str]) -> list[list[Write]]:
        """They come in groups. If a write is held back, so is the rest of its group."""
        answers = [[*self._answer(each)] for each in self._snapshot.signals]
        groups = [
            *map(self._tell, self._snapshot.changes),
            *map(self._tell_of_appeal, self._snapshot.changes),
        ]
        groups += map(self._tell_of_advice, self._snapshot.changes)
        groups += [*map(iter, answers), self._explain(answers)]
        groups += [self._confirm_cancel(), self._decline_cancel(), self._admit_lateness(writers)]
        return [[*each] for each in (*groups, self._show(shown))]

    @cached_property
    def status(self) -> CommitStatus | None:
        """Returns the status for its head. That of a queued change is the ticker's to keep."""
        snapshot, change, messages = self._snapshot, self._current, self._messages
        if snapshot.carrier:
            return messages.landed_inside(snapshot.carrier)
        is_queued = change and change.state == "queued"
        if is_queued or (not snapshot.is_proposed_again and self._is_a_twins_status()):
            return None
        if snapshot.obstacle:
            return messages.not_queued(snapshot.obstacle, minor=False)
        if change:
            return self._overtaken(change) or messages.ending(self._stories[change.id])
        if snapshot.elsewhere:
            return None
        if snapshot.signals and (void := snapshot.signals[-1].void):
            return messages.not_queued(void, minor=not snapshot.is_proposed_again)
        if snapshot.is_proposed_again:
            return replace(messages.not_asked(), minor=False)
        reviews = (each.at for each in self._pull.events if each.kind == "approval")
        return messages.not_asked() if max(reviews, default=-1) >= snapshot.standing.connected_at else None

    @cached_property
    def too_late(self) -> list[Event]:
        """Attempts to stop a landing that came during its push. Latest first."""
        change, pull = self._last, self._pull
        if not (change and change.state == "merged" and change.build and change.ended_at):
            return []
        is_ours = self._snapshot.answers_commands or change.pull == pull.number
        if not is_ours or self._now - change.ended_at > ANSWER_SECONDS:
            return []
        since, until = int(self._clock.earliest(change.approved_at)), self._clock.latest(change.ended_at)
        attempts = self._snapshot.terms.timeline(pull).last_attempts_to_stop
        late = [each for each in attempts if since <= each.at <= until and each.by not in ("", self._account)]
        return [] if any(self._said(answer_marker(each)) for each in late) else late

    def _tell(self, change: ChangeView) -> Iterator[Write]:
        snapshot, pull, queued = self._snapshot, self._pull, change.state == "queued"
        has_landed = snapshot.carrier or (snapshot.latest and snapshot.latest.state == "merged")
        leaves_out = change.state == "merged" and change.commit != pull.head and not has_landed
        leaves_out = leaves_out and not self._shows_an_older_head(change)
        if self._is_terse:
            due = change.state == "failed" or leaves_out
        else:
            # At the front, the verdict is too near for a warning to be of use.
            due = not queued or (change.suspect and change.position != 1)
        # A push may have come between the reading and the call that marked it as merged.
        must_say = NOT_LANDED if leaves_out and pull.merged_by == self._account else ""
        said = self._said(marker(change), must_say)
        is_untold = not (said or queued) and (due or change.id in snapshot.watched)
        # A status belongs to the commit, which may have been queued again for another pull request.
        is_newest = self._newest.get(change.commit, change.id) == change.id
        has_had_its_proof = said and outlives_its_proof(said.text, change)
        if (is_untold or has_had_its_proof) and change.commit != pull.head and is_newest:
            yield SetStatus(change.commit, self._messages.ending(self._stories[change.id]))
        if not said and (overtaken := self._overtaken(change)):
            yield Comment(f"{marker(change)}\n\n{overtaken.detail}")
        elif due:
            story = self._stories[change.id]
            # The partner that it fails with may be found, or ruled out, after the verdict.
            has_new_cause = said and change.reason == "tests" and self._messages.cause(story) not in said.text
            promises_too_much = said and RETURNS_IF_CLEARED in said.text and is_barred_layer(change)
            if not said or has_new_cause or has_had_its_proof or promises_too_much:
                yield Comment(self._messages.comment(story, leaves_out=leaves_out), replaces=said)

    def _tell_of_appeal(self, change: ChangeView) -> Iterator[Write]:
        is_stranded = is_barred_layer(change) and change == self._current and self._pull.state == "open"
        if left_for_a_check(change) and not (change.no_return and change == self._current):
            return
        if change.confirmation == "overturned" or change.retried_as:
            latest = self._snapshot.latest or change
            is_superseded = self._pull.state == "merged" or latest.state in ("queued", "merged")
            opening = appeal_marker(change, "cleared")
            text = self._messages.cleared(change, is_superseded=is_superseded)
        elif (change.called_off or left_for_a_check(change)) and not self._snapshot.elsewhere:
            opening, text = appeal_marker(change, "called off"), self._messages.called_off(change)
        elif (change.no_return in NOT_REBUILT or is_stranded) and not self._snapshot.elsewhere:
            opening, text = appeal_marker(change, "ended"), self._messages.stays_out(change)
        else:
            return
        if not self._said(opening):
            yield Comment(f"{opening}\n\n{text}")

    def _tell_of_advice(self, change: ChangeView) -> Iterator[Write]:
        """In a comment, since the forge's rules or the gate itself could take a failed status for a vote."""
        if change.state == "withdrawn" or all(each.state in ("waiting", "running") for each in change.advice):
            return
        opening = appeal_marker(change, "advice")
        text, said = f"{opening}\n\n{self._messages.advice(change)}", self._said(opening)
        if not said or said.text.strip() != text:
            yield Comment(text, all(each.state != "failed" for each in change.advice), replaces=said)

    def _shows_an_older_head(self, change: ChangeView) -> bool:
        """Once it is merged, Gitea forgets a push that came while it was closed."""
        events, approved_at = self._pull.events, self._clock.latest(change.approved_at)
        if self._pull.state == "open" or self._pull.recorded_head != self._pull.head:
            return False
        pushed = max(index for index, each in enumerate(events) if each.kind == "push")
        return any(each.kind == "close" and each.at <= approved_at for each in events[pushed:])

    def _overtaken(self, change: ChangeView) -> CommitStatus | None:
        pull = self._pull
        if (change.reason, change.commit, pull.state) != ("conflict", pull.head, "merged"):
            return None
        is_here = pull.target == self._snapshot.terms.branch
        merged_at = max((each.at for each in pull.events if each.kind == "close"), default=math.inf)
        came_first = merged_at <= self._clock.latest(change.ended_at or 0)
        return self._messages.overtaken(change, pull.merged_as) if is_here and came_first else None

    def _answer(self, signal: Signal) -> Iterator[Comment]:
        snapshot, event, change = self._snapshot, signal.event, self._snapshot.answer_to(signal)
        if not (is_command(event) and snapshot.answers_commands) or self._now - event.at > ANSWER_SECONDS:
            return
        if change and change.state == "withdrawn" and not snapshot.queued_by(signal):
            # It may have been meant to undo what caused the withdrawal.
            change = None
        if self._said(answer_marker(event)) or (change and change.state != "queued"):
            return
        if not change and (
            why := snapshot.elsewhere or signal.void or ("" if snapshot.obstacle else "it landed")
        ):
            is_queued = snapshot.latest and snapshot.latest.state == "queued" and not snapshot.elsewhere
            text = self._messages.refusal(event, why, snapshot.latest if is_queued else None)
            yield Comment(text, minor=event.by not in snapshot.ruling.mergers)
        # A terse forge has the status for an answer.
        elif not self._is_terse:
            yield Comment(self._messages.acceptance(event, change, snapshot.obstacle))

    def _explain(self, answers: Sequence[Sequence[Comment]]) -> Iterator[Write]:
        """An obstacle that its status is too short for. The remedy comes last, and would be cut off."""
        if self._snapshot.carrier or not (self._snapshot.obstacle and self.status):
            return
        reason, opening = self.status.detail, obstacle_marker(self._pull.head)
        is_in_an_answer = any(reason in each.text for answer in answers for each in answer)
        if reason and not (is_in_an_answer or self._said("", reason)):
            yield Comment(f"{opening}\n\n**Not queued.**\n\n{reason}", replaces=self._said(opening))

    def _confirm_cancel(self) -> Iterator[Write]:
        """For requests that were still waiting, so that no ending speaks of them."""
        snapshot, latest, cancelled_at = self._snapshot, self._snapshot.latest, self._pull.cancelled_at
        if snapshot.elsewhere or snapshot.carrier or self._now - cancelled_at > ANSWER_SECONDS:
            return
        if latest and (not latest.ended_at or self._clock.latest(latest.ended_at) >= cancelled_at):
            return
        waiting = [
            each.event for each in snapshot.signals if not (snapshot.answer_to(each) or each.event.ended)
        ]
        voided = (each for each in waiting if each.void and each.at <= cancelled_at)
        taken = [each for each in voided if each.by in snapshot.ruling.mergers]
        # A command that had no answer has just got its refusal.
        due = {each.id for each in taken if not is_command(each) or self._said(answer_marker(each))}
        if due - voided_by(self._account, self._pull):
            yield Comment(self._messages.cancellation(taken))

    def _decline_cancel(self) -> Iterator[Write]:
        """The forge has no say over what an admin queued."""
        change = self._snapshot.latest
        if (
            change
            and change.state == "queued"
            and not (change.pull or heeds_objections(change) or self._snapshot.elsewhere)
        ):
            since = int(self._clock.earliest(change.approved_at))
            cancel = next((each for each in self._pull.events if is_cancel(each) and each.at >= since), None)
            if cancel and not self._said(answer_marker(cancel)):
                yield Comment(self._messages.not_withdrawn(cancel, change))

    def _admit_lateness(self, writers: Set[str]) -> Iterator[Write]:
        """The forge's last answer and the push share no transaction."""
        if self._last and (late := [each for each in self.too_late if each.by in writers]):
            yield Comment(self._messages.not_stopped(late[0], self._last))

    def _show(self, shown: CommitStatus | None) -> Iterator[Write]:
        snapshot, pull, change = self._snapshot, self._pull, self._current
        if not (status := self.status):
            return
        update = [] if shown and (shown.state, shown.text) == (status.state, status.text) else [status]
        if snapshot.carrier:
            if not (self._is_terse or self._said(marker(snapshot.carrier))):
                yield Comment(f"{marker(snapshot.carrier)}\n\n{status.detail}")
            yield from (CloseIssues(), SetStatus(pull.head, status)) if update else ()
            yield from [MarkMerged(snapshot.carrier)] if pull.state == "open" else ()
            return
        # A pull request that proposes the commit again has put that there, and needs its button shut.
        is_reused = pull.state != "open" and pull.head in self._open_heads
        if is_reused and shown and shown.text.startswith(NOT_QUEUED):
            return
        # Before the status turns green. That would set off a merge that was scheduled on the forge. It also
        # shows that the issues were seen to, so that one which is reopened stays open.
        if change and change.state == "merged":
            if not snapshot.elsewhere:
                yield MarkMerged(change)
            if change.id in snapshot.watched or not shown or shown.state != "success":
                yield CloseIssues()
        yield from (SetStatus(pull.head, each) for each in update)

    def _is_a_twins_status(self) -> bool:
        snapshot, own, latest = self._snapshot, self._current, self._snapshot.latest
        if latest and latest != own and (snapshot.elsewhere or latest.state in ("queued", "merged")):
            return True
        is_told = not own or (own.state != "merged" and own.id not in snapshot.watched)
        return bool(snapshot.elsewhere) and is_told and self._pull.head in self._open_heads

    def _said(self, opening: str, words: str = "") -> Event | None:
        comments = comments_by(self._account, self._pull)
        return next((each for each in comments if each.text.startswith(opening) and words in each.text), None)
