"""Which class an approval belongs to. Nothing that a request says of itself decides that."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from tollgate.base.config import ChangeClass
from tollgate.core.model import Membership, caseless


class Asker(NamedTuple):
    """What the gate itself has established about an approval."""

    # The name that goes on record: a token's, a person's, or a login on the forge.
    approver: str
    # For a person who signed in: their other names, and their groups.
    also_known_as: frozenset[str] = frozenset()
    # Of its pull request, by the forge's word.
    author: str = ""
    labels: tuple[str, ...] = ()


def classify(classes: Sequence[ChangeClass], asker: Asker) -> Membership | None:
    """The first class that matches counts."""
    for each in classes:
        if (
            each.matches_all
            or _lists(each.approvers, (asker.approver, *asker.also_known_as))
            or _lists(each.authors, (asker.author,))
            or _lists(each.labels, asker.labels)
        ):
            return Membership(each.name, caseless(asker.author or asker.approver), each.max_queued)
    return None


def never_held(member: Membership) -> Membership:
    """For a revert, or a change that returns. It takes a place in its class even if none is free."""
    return Membership(member.name, member.owner)


def _lists(listed: Iterable[str] | None, names: Iterable[str]) -> bool:
    return not set(map(caseless, names)).isdisjoint(map(caseless, listed or ()))
