"""Bounds what the diffs of lost builds showed, since any change that is still queued may have failed one.

Every file would be a simpler bound. But many a main can't pass that, and the gate would pause for good.
"""

import math
from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from tollgate.coordinator.restore.orders import orders_of
from tollgate.core.diffs.bases import oldest_in_use
from tollgate.core.diffs.debts import merged
from tollgate.core.model import Approval, Base, Change, Ending, Span
from tollgate.core.state import State
from tollgate.git.commits import LandingCommit
from tollgate.git.origin.fence import Orders


class LostDiffs:
    """Make it before any change ends, and takes its builds and debts along."""

    def __init__(self, state: State) -> None:
        self._state, self._failed_with = state, dict(state.failed_with)
        first_new = state.skipped_events[-1][0] if state.skipped_events else 0
        chain = (each for each in state.builds.values() if each.kind == "chain")
        # These may have failed since, and later builds took their bases and spans.
        live = [each for each in chain if each.live or each.ended_index >= first_new]
        self._bases = [each.commit for each in (*map(Base.of, live), *state.failed_bases.values())]
        self._shown = merged(*(each.also for each in live), *(each.spans for each in state.debts.values()))

    def spans(
        self, endings: Sequence[Ending], landings: Sequence[LandingCommit], main: str, main_now: str
    ) -> tuple[Span, ...]:
        """Once the queue is whole again. `main` is a commit from which to tell what a change touches."""
        state, landed = self._state, {each.commit for each in landings}
        if not state.queue:
            return ()
        first = min(state.queue)
        upgraded = first_id_since_upgrade(endings, map(state.changes.__getitem__, state.queue))
        beside = [each for each in endings if first < (each.change.next_change or upgraded)]
        knows_main = state.main and not state.took_over
        bases = [state.main, *self._bases] if knows_main else self._mains_before(first, endings)
        on_main = (Span(base, main_now, of_main=True) for base in bases if base not in ("", main_now))
        left = (Span(main, each.change.commit) for each in beside if each.change.merged_as not in landed)
        # The builds behind a retry or a fix show what it owes.
        failed_with = self._failed_with | {
            each.change.commit: each.failed_with for each in endings if each.failed_with
        }
        changes = (*(each.change for each in beside), *map(state.changes.__getitem__, state.queue))
        lent = (failed_with.get(commit, ()) for change in changes for commit in change.covers)
        # A backup bounds those by its own bases.
        shared = () if knows_main else (each.left_behind for each in beside)
        spans = merged(self._shown, on_main, left, *lent, *shared)
        return merged(span if span.is_borrowed else replace(span, is_guess=True) for span in spans)

    def of_each(self, told: Orders | None, main: str) -> dict[int, tuple[Span, ...]]:
        """What only some queued changes owe. Call it once the promotions are back."""
        state, owed = self._state, dict(told.widened if told else {})
        promotions = (*(told.promoted if told else ()), *orders_of(state).promoted)
        ids = {id for each in promotions for id in each.changes}
        promoted = [state.changes[id] for id in state.queue if id in ids]
        for position, change in enumerate(promoted):
            # A later change may have overtaken it before its own promotion.
            behind = (each for each in promoted[position:] if each.id > change.id)
            if spans := [Span(main, each.commit) for each in behind if change.id not in each.needs]:
                owed[change.id] = merged(owed.get(change.id, ()), spans)
        return owed

    def _mains_before(self, first: int, endings: Sequence[Ending]) -> Iterator[str]:
        """For a new store: main before the change `first` was approved, and the bases that were in use."""
        earlier = [
            each.change for each in endings if each.change.merged_as and _first_later_id(each.change) <= first
        ]
        last = max(earlier, key=lambda change: (change.next_change, change.ended_at or 0), default=None)
        yield (last and last.merged_as) or self._state.changes[first].commit
        later = [each for each in endings if first < each.change.next_change]
        newer = {each.change.merged_as for each in later}
        yield from (each.build.base for each in later if each.build and each.build.base not in newer)


def landings_shown(state: State) -> tuple[Span, ...]:
    """A build may share the base of a change that leaves no other trace of it, and then fail."""
    oldest = oldest_in_use(state)
    since = [Span(oldest.commit, state.main, of_main=True)] if oldest and oldest.commit != state.main else []
    owed = (span for debt in state.debts.values() for span in debt.spans if span.of_main and span.old)
    return merged(since, owed)


def with_failure(ending: Ending) -> Ending:
    """An earlier release's ending says only by its build what the change failed with."""
    build, main = ending.build, ending.change.failed_on
    if ending.failed_with or not (build and build.binds and main and build.base != main):
        return ending
    return replace(ending, failed_with=(Span(build.base, main, of_main=True),))


def first_id_since_upgrade(endings: Sequence[Ending], queued: Iterable[Approval]) -> float:
    """Endings from before format 4 don't say who was queued, but they came before all that is of format 4."""
    last_old = max((each.change.id for each in endings if not each.change.next_change), default=0)
    later = [each.change.next_change for each in endings]
    # No approval had that field before.
    later += (
        each.id for each in (*queued, *(each.change for each in endings)) if each.title_given is not None
    )
    return min((id for id in later if id > last_old), default=math.inf)


def _first_later_id(ended: Change) -> float:
    return ended.next_change or math.inf
