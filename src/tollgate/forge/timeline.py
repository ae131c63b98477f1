"""Which requests to merge a pull request still stand, from what has happened to it."""

import itertools
import re
from collections.abc import Iterator, Mapping, Sequence, Set
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from tollgate.base.config import ForgeSettings
from tollgate.forge.interface import Event, Pull, Reset

# Ends the id of a command in the text of a review.
IN_REVIEW = "-text"
_MERGE_ATTEMPT = re.compile(r"\s*/merge(?![\w/-])", re.I)
_MERGE = re.compile(r"\s*/merge(?:[ \t]+(?P<commit>[0-9a-f]{7,64}))?[ \t\r]*$", re.M | re.I)
# Whatever follows it, such as a reason: a doubt must not land a commit.
_CANCEL = re.compile(r"\s*/cancel(?![\w/-])", re.I)
_TRY_ATTEMPT = re.compile(r"\s*/try(?![\w/-])", re.I)
TRY = re.compile(r"\s*/try(?:[ \t]+(?:(?P<commit>[0-9a-f]{7,64})|(?P<cancel>cancel)))?[ \t\r]*$", re.M | re.I)


class Signal(Struct, frozen=True):
    """An approving review, a `/merge` or the label. Each puts its pull request in the queue once at most."""

    event: Event
    # Why it does not stand for the present head. Empty if it does.
    void: str
    # Nothing is wrong with it, but that the head's change has ended since.
    is_only_ended: bool = False


class Stop(NamedTuple):
    at: float
    # A writer has asked since. Nothing tells whether that request was meant for all that was stopped.
    may_be_lifted: bool


class LastEdit(NamedTuple):
    at: float
    # Empty where the forge does not say.
    by: str = ""
    by_id: int = 0


def is_command(event: Event) -> bool:
    """Whether it is a comment that is meant as a `/merge`, well written or not."""
    return event.kind == "comment" and bool(_MERGE_ATTEMPT.match(event.text))


def is_cancel(event: Event) -> bool:
    return event.kind == "comment" and bool(_CANCEL.match(event.text))


def is_try(event: Event) -> bool:
    """Well written or not."""
    return event.kind == "comment" and bool(_TRY_ATTEMPT.match(event.text))


def may_ask(event: Event) -> bool:
    """Whether it is a request to merge under some settings."""
    return event.kind in ("approval", "label") or is_command(event)


def is_the_label(settings: ForgeSettings, name: str) -> bool:
    return settings.label is not None and name.casefold() == settings.label.casefold()


def addresses_the_gate(comment: str) -> bool:
    return bool(_MERGE_ATTEMPT.match(comment) or _CANCEL.match(comment) or _TRY_ATTEMPT.match(comment))


def commands_in_review(text: Event) -> list[Event]:
    """A review's text counts as a comment that follows it."""
    return [replace(text, id=text.id + IN_REVIEW)] if addresses_the_gate(text.text) else []


def as_edited(cancel: Event, edit: LastEdit) -> list[Event]:
    """The edit may have made it a `/cancel`, so it counts from then, as its editor's and as its writer's."""
    people = {edit.by or cancel.by: edit.by_id, cancel.by: cancel.by_id}
    return [replace(cancel, id=f"{cancel.id}-edit", at=edit.at, by=by, by_id=id) for by, id in people.items()]


def with_cancels_as_edited(events: Sequence[Event], edits: Mapping[str, LastEdit]) -> list[Event]:
    """`edits` is by the id of a comment or a review."""
    found = [*events]
    for cancel in filter(is_cancel, events):
        if edit := edits.get(cancel.id.removesuffix(IN_REVIEW)):
            found.remove(cancel)
            place = sum(each.at <= edit.at for each in found)
            found[place:place] = as_edited(cancel, edit)
    return found


def hidden_after(earlier: Sequence[Event]) -> Event:
    """For a null in the forge's list, which says only where it is."""
    return Event(id="", kind="hidden", at=earlier[-1].at if earlier else 0)


def without_its_merge(pull: Pull, *ignored: str) -> Pull:
    """Shows it as still open. After the merge, requests and events of the `ignored` kinds don't count."""
    closes = [index for index, each in enumerate(pull.events) if each.kind == "close"]
    # GitHub records a merge, and a close within the next second.
    merge = [index for index in closes if pull.events[index].at >= pull.events[closes[-1]].at - 1]
    first = min(merge, default=len(pull.events))
    later = (
        each for each in pull.events[first:] if each.kind not in ("close", *ignored) and not may_ask(each)
    )
    return replace(pull, state="open", events=(*pull.events[:first], *later))


class Timeline:
    def __init__(self, pull: Pull, settings: ForgeSettings) -> None:
        self._pull, self._settings = pull, settings

    @property
    def speakers(self) -> set[str]:
        """Those whose right to merge matters."""
        events = self._pull.events
        return {each.by for each in events if each.kind == "approval" or self._asks(each) or objects(each)}

    def signals(self, mergers: Set[str]) -> list[Signal]:
        return [signal for signal in self._requests(mergers) if self._asks(signal.event)]

    def void(self, request: Event, mergers: Set[str]) -> str:
        """Why it does not stand, whether or not the settings still make it a signal."""
        mergers = mergers if request.by in self.speakers else {*mergers, request.by}
        found = (each.void for each in self._requests(mergers) if each.event == request)
        return next(found, "the approval was edited")

    def is_vouched_for(self, mergers: Set[str]) -> bool:
        """Whether someone who may merge stands behind the head, if only with a review."""
        vouching = (
            each
            for each in self._requests(mergers)
            if each.event.kind == "approval" or self._asks(each.event)
        )
        return any(not each.void or each.is_only_ended for each in vouching)

    def last_stop(self, writers: Set[str]) -> Stop | None:
        """The last `/cancel` or removal of the label, of whichever head."""
        deleted_at, asked_at = self._pull.cancelled_at, 0.0
        for each in reversed(self._pull.events):
            if (is_cancel(each) or each.kind == "unlabel") and self._reset(each, writers):
                if each.at >= deleted_at:
                    return Stop(each.at, bool(asked_at))
            elif self._asks(each) and each.by in writers:
                asked_at = asked_at or each.at
        return Stop(deleted_at, asked_at > deleted_at) if deleted_at else None

    def lasting_voids(self, mergers: Set[str]) -> dict[str, str]:
        """A command is answered as it stands, while a review's commit may become the head again."""
        found = {
            each.event.id: each.void
            for each in self.signals(mergers)
            if is_command(each.event) and each.void and not each.is_only_ended
        }
        reset = ""
        for event in reversed(self._pull.events):
            if (event.kind == "approval" or self._asks(event)) and (
                why := self._lacks_right(event, mergers) or reset
            ):
                found.setdefault(event.id, why)
            if event.kind != "hidden":
                reset = self._reset(event, mergers) or reset
        return found

    def last_reset(self, mergers: Set[str]) -> Reset | None:
        """Of those that an edit, a deletion or a change of rights could undo."""
        found = (
            Reset(each.at, self._reset(each, mergers))
            for each in reversed(self._pull.events)
            if objects(each)
        )
        return next((each for each in found if each.why), None)

    def cancelled_at(self, mergers: Set[str]) -> float:
        """Only a cancel since the last push counts."""
        cancels = (each for each in _since_the_push(self._pull.events) if is_cancel(each) and not each.twin)
        return next((each.at for each in cancels if self._reset(each, mergers)), 0)

    def objections(self, branch: str) -> list[Event]:
        """To landing its head on the branch, whoever made them, and even if it has left since."""
        pull, own = self._pull, [each for each in self._pull.events if not each.twin]
        while pull.target != branch and own and own.pop().left != branch:
            pass
        refusals = [each for each in own if (each.kind, each.commit) == ("rejection", pull.head)]
        return [
            replace(each, twin=pull.number) for each in (*refusals, *filter(is_cancel, _since_the_push(own)))
        ]

    def reset_since(self, moment: float, mergers: Set[str]) -> str:
        """Why an approval that was given at that moment, away from the forge, no longer stands."""
        resets = [
            *(Reset(each.at, self._reset(each, mergers)) for each in self._pull.events),
            self._pull.last_reset,
        ]
        # A forge's times are whole seconds.
        return next((each.why for each in resets if each and each.why and each.at >= int(moment)), "")

    @property
    def last_attempts_to_stop(self) -> list[Event]:
        """Those on this pull request since the last request, whoever made them. Latest first."""
        since = itertools.takewhile(lambda each: not self._asks(each), reversed(self._pull.events))
        # A merge is a close too.
        ignored = ("hidden", "close") if self._pull.state == "merged" else ("hidden",)
        return [
            each
            for each in since
            if not each.twin and each.kind not in ignored and self._reset(each, {each.by})
        ]

    def is_for_head(self, command: Event, written: str | None) -> bool:
        """Whether a comment that names this commit, or none, can only have been meant for the head."""
        pushed = command not in _since_the_push(self._pull.events)
        return self._names_head(command, self._named_by(command, written), pushed=pushed)

    def _requests(self, mergers: Set[str]) -> list[Signal]:
        """Walks back in time, so that each knows what has happened since."""
        signals, reset, pushed = [], "", False
        for event in reversed(self._pull.events):
            if may_ask(event):
                void = self._flaw(event, mergers, pushed=pushed) or event.void or reset
                if event.ended and not void:
                    signals.append(
                        Signal(event, f"it was asked for before change {event.ended} ended: ask again", True)
                    )
                else:
                    signals.append(Signal(event, void))
            pushed = pushed or event.kind == "push"
            reset = self._reset(event, mergers) or reset
        return signals[::-1]

    def _asks(self, event: Event) -> bool:
        if event.kind == "approval":
            return self._settings.queue_on == "review"
        return is_command(event) or (event.kind == "label" and is_the_label(self._settings, event.text))

    def _reset(self, event: Event, mergers: Set[str]) -> str:
        """Why the event voids every signal before it, if it does."""
        if objects(event) and event.by and (event.by in mergers or event.by == self._pull.author):
            where = f" on #{event.twin}, which has the same head" if event.twin else ""
            return f"{event.by} {'cancelled it' if event.kind == 'comment' else 'requested changes'}{where}"
        if event.kind == "unlabel" and is_the_label(self._settings, event.text):
            return f"{event.by} removed the label"
        if event.kind == "retarget":
            return f"the target changed to {event.text}"
        if event.kind == "hidden":
            return "the forge hides a later event from the gate, which may be a /cancel: comment /merge"
        return "the pull request was closed" if event.kind == "close" else ""

    def _flaw(self, event: Event, mergers: Set[str], *, pushed: bool) -> str:
        head, named = self._pull.head, event.commit
        if lack := self._lacks_right(event, mergers):
            return lack
        if event.dismissed:
            return f"{event.by}'s review was dismissed"
        if event.kind == "comment":
            # Anyone who may write can edit another's comment.
            if event.edited:
                return f"{event.by}'s /merge was edited: write a new one"
            if not (command := _MERGE.match(event.text)):
                return "/merge goes on a line of its own, with nothing after it but a commit's id"
            named = self._named_by(event, command["commit"])
        if self._names_head(event, named, pushed=pushed):
            return ""
        return f"{event.by}'s approval is not of {head[:10]}: comment /merge {head}"

    def _named_by(self, command: Event, written: str | None) -> str:
        """In a review's text it is about the commit that was reviewed."""
        return (
            (written or command.commit).lower() if command.commit in ("", self._pull.head) else command.commit
        )

    def _names_head(self, event: Event, named: str, *, pushed: bool) -> bool:
        if named == (head := self._pull.head):
            return True
        # Without the full id, only the order of events ties a request to a commit. A forge records a push a
        # moment after the head has moved, so the last recorded push must be the head's.
        return (
            event.kind != "approval"
            and not pushed
            and self._pull.recorded_head == head
            and head.startswith(named)
        )

    def _lacks_right(self, event: Event, mergers: Set[str]) -> str:
        return "" if event.by in mergers else f"{event.by} may not merge into {self._pull.target}"


def _since_the_push(events: Sequence[Event]) -> Iterator[Event]:
    """Latest first."""
    return itertools.takewhile(lambda each: each.kind != "push", reversed(events))


def objects(event: Event) -> bool:
    """A request for changes that is dismissed no longer blocks, but what it took back stays so."""
    return event.kind == "rejection" or is_cancel(event)
