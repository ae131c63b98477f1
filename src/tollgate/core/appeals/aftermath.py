"""What becomes of a change after its ending, and whether the origin knows of it.

Many transitions touch an ended change or its appeal. None of them has to say so: the change is compared with
what the origin was last given, in `State.saved_aftermaths`. Until the two agree, clients are shown the older.
"""

from collections.abc import Iterator, Sequence
from operator import attrgetter

from msgspec.structs import replace

from tollgate.core.appeals.model import Appeal
from tollgate.core.model import Aftermath, Change, OpenAppeal
from tollgate.core.records import AftermathsSaved
from tollgate.core.state import State

# So many fit in one record, even if each is the top of a deep stack.
SAVED_AT_ONCE = 25
# These are the fields of a `Change` that an `Aftermath` has too.
FACTS = tuple(name for name in Aftermath.__struct_fields__ if name != "appeal")
_facts_of, _terms_of = attrgetter(*FACTS), attrgetter(*OpenAppeal.__struct_fields__)


def aftermath_of(change: Change, appeal: Appeal | None) -> Aftermath:
    kept = replace(OpenAppeal(*_terms_of(appeal)), parents=dict(appeal.parents)) if appeal else None
    return Aftermath(**dict(zip(FACTS, _facts_of(change), strict=True)), appeal=kept)


def is_unsaved(state: State, id: int) -> bool:
    """Whether the origin lacks some of its aftermath. Nothing more happens once an appeal has closed."""
    saved, appeal = state.saved_aftermaths.get(id), state.appeals.get(id)
    if not (saved and appeal):
        return bool(saved or appeal)
    return _facts_of(saved) != _facts_of(state.changes[id]) or _terms_of(saved.appeal) != _terms_of(appeal)


def all_unsaved(state: State) -> set[int]:
    closed = state.saved_aftermaths.keys() - state.appeals.keys()
    return closed.union(id for id in state.appeals if is_unsaved(state, id))


def as_saved(state: State, change: Change) -> Change | None:
    """The change as the origin has it, with its appeal open, if it has moved on since."""
    if (saved := state.saved_aftermaths.get(change.id)) and is_unsaved(state, change.id):
        return replace(change, **dict(zip(FACTS, _facts_of(saved), strict=True)))
    return None


def saving(aftermaths: Sequence[tuple[int, Aftermath]], now: float) -> Iterator[AftermathsSaved]:
    for first in range(0, len(aftermaths), SAVED_AT_ONCE):
        yield AftermathsSaved(now, dict(aftermaths[first : first + SAVED_AT_ONCE]))
