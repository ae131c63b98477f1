"""Pins keep queued commits on the origin, with the facts that a restore needs.

Git lists every ref on every push, so a long queue can't have a ref for each change. A ref is a tag whose
message lists its pins:

    …/@pins/12-3       tag [12] ──────────────────────> commit of 12
    …/@pins/group-…    tag [1, 2, … 11] ──> holder ──> commits of 1, 2, … 11

A new holder costs the host a walk of the whole tree, and a new tag does not. So a pin starts in a ref of its
own, small refs are gathered later, and dropping a pin replaces only its group's tag. A stack needs no
holder, since its top holds the rest.
"""

import hashlib
import secrets
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import islice
from typing import Literal, NamedTuple, Self

import msgspec
import structlog
from msgspec import Struct
from msgspec.structs import replace

from tollgate.core.model import Approval
from tollgate.git.mirror.inspection import MOST_COVERED
from tollgate.git.mirror.mirror import Mirror
from tollgate.runtime.turns import Turns

log = structlog.get_logger()

# A batch of more than this many pins is a group at once, and a landing gathers more small refs than this.
FEW = 12
# Without a landing, gathering needs a push that may delay the next one. It waits for this many times FEW.
OWN_PUSH_FACTOR = 4
SMALL_GROUP, LARGEST_GROUP = 64, 256
MOST_EDITED = 250
# A pin repeats up to so many commits of the one beneath it.
LEAST_SHARED = 20
_HOLDER = "Tollgate's hold on queued commits\n"
# Git walks history newest first. Dated today, a holder would make each push read all its parents.
LONG_AGO = 10**9


class Pin(Struct, frozen=True, omit_defaults=True, gc=False):
    epoch: int
    # How far the record had got.
    index: int
    approval: Approval
    # Says whose queue it is, if the fence has been deleted.
    gate: str = ""
    # A queued commit that is approved again under another key gets one more pin, for that key.
    other_key: str | None = None
    approved_at: float | None = None
    # A pin with `other_key` lists the further approvers so far. The last may be that key's.
    also_by: tuple[str, ...] = ()

    @property
    def key(self) -> str:
        return self.other_key or self.approval.key

    @property
    def name(self) -> str:
        name = pin_name(self.approval.id, self.epoch)
        return (
            f"{name}-{hashlib.sha256(self.other_key.encode()).hexdigest()[:16]}" if self.other_key else name
        )


# A queued change, a further key for it, and `Pin.also_by`.
OtherKey = tuple[Approval, str, tuple[str, ...]]


class _Message(Struct):
    pins: list[Pin]
    # 3 if it has `beneath`, so that an older release does not read such pins as whole.
    version: Literal[2, 3] = 2
    # This maps a pin's place to that of an earlier pin, whose covers are the rest of its own. Git reads every
    # tag at each fetch and push, and in full those of a stack of 1,000 would take 21 MB.
    beneath: dict[int, int] | msgspec.UnsetType = msgspec.UNSET

    @classmethod
    def of(cls, pins: Iterable[Pin]) -> Self:
        whole, short, places, beneath = list(pins), list[Pin](), dict[str, int](), dict[int, int]()
        for place, pin in enumerate(whole):
            covers = pin.approval.covers
            cut = next((n for n, commit in enumerate(covers[:-LEAST_SHARED]) if commit in places), None)
            if (
                cut is not None
                and len(covers) <= MOST_COVERED
                and covers[cut:] == whole[places[covers[cut]]].approval.covers
            ):
                beneath[place], covers = places[covers[cut]], covers[:cut]
            places[pin.approval.commit] = place
            short.append(_covering(pin, covers))
        return cls(short, 3, beneath) if beneath else cls(whole)

    def whole_pins(self) -> list[Pin]:
        pins = list(self.pins)
        for place, below in sorted((self.beneath or {}).items()):
            if not 0 <= below < place < len(pins):
                raise msgspec.ValidationError(f"pin {place} can't rest on pin {below}")
            covers = pins[place].approval.covers + pins[below].approval.covers
            if len(covers) > MOST_COVERED:
                raise msgspec.ValidationError(f"pin {place} covers over {MOST_COVERED} commits")
            pins[place] = _covering(pins[place], covers)
        return pins


def _covering(pin: Pin, covers: tuple[str, ...]) -> Pin:
    return replace(pin, approval=replace(pin.approval, covers=covers))


class Group(NamedTuple):
    """What one ref holds. It only ever loses pins, so an edit from an outdated view loses no other."""

    commit: str
    pins: dict[str, Pin]


# This maps each ref to its new group. None deletes it.
Edits = Mapping[str, Group | None]


def pin_name(change: int, epoch: int) -> str:
    return f"{change}-{epoch}"


class Pins:
    """The pins that the origin has, or may have, and the edits that would change them. It pushes nothing."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror, self._folder = mirror, mirror.pins_folder
        self.groups: dict[str, Group] = {}

    def __iter__(self) -> Iterator[Pin]:
        return (pin for group in self.groups.values() for pin in group.pins.values())

    @property
    def are_scattered(self) -> bool:
        """Whether gathering is worth a push of its own."""
        return sum(len(group.pins) < SMALL_GROUP for group in self.groups.values()) > OWN_PUSH_FACTOR * FEW

    async def read(self, folder: str | None = None) -> dict[str, Group]:
        """Reads the groups as of the mirror's last `refresh`."""
        groups, fields = {}, iter((await self._mirror.pins(folder or self._folder)).split(b"\0"))
        turns = Turns()
        for name, commit, message in zip(fields, fields, fields, strict=False):
            await turns.take()
            ref = name.decode(errors="replace").strip()
            try:
                pins = msgspec.json.decode(message if commit else b"", type=_Message).whole_pins()
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                log.warning("ignoring a ref that is not a pin", ref=ref, error=str(error))
            else:
                groups[ref] = Group(commit.decode(), _by_name(pins))
        return groups

    def adding(self, pins: Sequence[Pin]) -> Edits:
        if len(pins) <= FEW:
            return {self._folder + pin.name: Group(pin.approval.commit, {pin.name: pin}) for pin in pins}
        stacks = [(top, part) for top, members in _by_top(pins).items() for part in _in_groups(members)]
        if len(stacks) > FEW:
            return dict(self._grouped(pins))
        return {self._new_ref(): Group(top, _by_name(members)) for top, members in stacks}

    def dropping(self, names: Collection[str], *, with_landing: bool) -> Edits:
        """Returns the edits that drop those pins. They also gather the small refs, if there are many."""
        edits: dict[str, Group | None] = {}
        touched = (each for each in self.groups.items() if not each[1].pins.keys().isdisjoint(names))
        for ref, group in islice(touched, MOST_EDITED):
            left = {name: pin for name, pin in group.pins.items() if name not in names}
            edits[ref] = Group(group.commit, left) if left else None
        after = ((ref, edits.get(ref, group)) for ref, group in self.groups.items())
        small = [(ref, group) for ref, group in after if group and len(group.pins) < SMALL_GROUP][
            :MOST_EDITED
        ]
        if len(small) > (FEW if with_landing else OWN_PUSH_FACTOR * FEW):
            pins = {name: pin for _, group in small for name, pin in group.pins.items() if name not in names}
            edits |= {ref: None for ref, _ in small}
            edits.update(self._grouped(list(pins.values())))
        return edits

    def refspecs(self, edits: Edits) -> list[str]:
        return [
            f"+{self._write_tag(ref, group)}:{ref}" if group else f":{ref}" for ref, group in edits.items()
        ]

    def apply(self, edits: Edits) -> None:
        self.groups = {ref: group for ref, group in {**self.groups, **edits}.items() if group}

    def _grouped(self, pins: Sequence[Pin]) -> Iterator[tuple[str, Group]]:
        for members in _in_groups(pins):
            commits = [pin.approval.commit for pin in members]
            holder = self._mirror.objects.write_commit(None, commits, _HOLDER, at=LONG_AGO)
            yield self._new_ref(), Group(holder, _by_name(members))

    def _new_ref(self) -> str:
        return f"{self._folder}group-{secrets.token_hex(8)}"

    def _write_tag(self, ref: str, group: Group) -> str:
        message = msgspec.json.encode(_Message.of(group.pins.values())).decode()
        return self._mirror.objects.write_tag(ref.removeprefix("refs/"), group.commit, message)


def _in_groups(pins: Sequence[Pin]) -> Iterator[Sequence[Pin]]:
    return (pins[first : first + LARGEST_GROUP] for first in range(0, len(pins), LARGEST_GROUP))


def _by_top(pins: Sequence[Pin]) -> dict[str, list[Pin]]:
    """Each pin under the commit of one that covers it, or else under its own."""
    tops, stacks = dict[str, str](), dict[str, list[Pin]]()
    for approval in sorted((pin.approval for pin in pins), key=lambda each: -len(each.covers)):
        if approval.commit not in tops:
            tops |= dict.fromkeys((approval.commit, *approval.covers), approval.commit)
    for pin in pins:
        stacks.setdefault(tops[pin.approval.commit], []).append(pin)
    return stacks


def _by_name(pins: Iterable[Pin]) -> dict[str, Pin]:
    return {pin.name: pin for pin in pins}
