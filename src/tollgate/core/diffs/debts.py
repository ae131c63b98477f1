"""Says what a chain build's diff shows besides its changes and the landings since its base.

A change *owes* the paths that its failed builds showed, and only a pass that shows them lands it. An older
base repays what has landed since. The rest are spans in a build's `also`, such as a withdrawn change's.

Files of work that the tree lacks are *borrowed*. A job may fail for those alone, as when it demands a news
file beside them. So a failure blames a change only if its diff borrows nothing, or shows every file.
"""

from collections.abc import Iterable, Sequence

from tollgate.core.model import ALL_FILES, EVERYTHING, Build, Candidate, Change, Span, shows_all
from tollgate.core.state import State
from tollgate.core.verdicts import controls

# This bounds a record. A diff that would show more shows every file.
MOST_SPANS = 1000
# One failure with borrowed files may be a flake.
TRIES_BEFORE_WIDENING = 2


def owed(state: State, candidate: Candidate) -> tuple[Span, ...]:
    """What its change owes and it does not hold."""
    change = state.changes[candidate.change or 0]
    if change.id not in state.debts:
        return ()
    left_out = state.debts[change.id].among(state.indexes.queued.minus(state.held(candidate)))
    others = sorted(map(state.changes.__getitem__, left_out.ids()), key=lambda each: each.place)
    is_promoted = change.place != change.id
    return all_owed(state, change, (each.id for each in others if is_promoted or each.place < change.place))


def all_owed(state: State, change: Change, queued: Iterable[int]) -> tuple[Span, ...]:
    """With the paths of those among these queued changes that were ahead of it in a failed build."""
    debt = state.debts[change.id]
    gone = [span for id, spans in state.departed.items() if debt.is_to(id) for span in spans]
    waiting = (Span(state.main, state.changes[id].commit) for id in queued if debt.is_to(id))
    return merged(debt.spans, gone, waiting)


def merged(*groups: Iterable[Span]) -> tuple[Span, ...]:
    spans = dict[object, Span]()
    for group in groups:
        for span in group:
            spans.setdefault(span.key, span)
    return (EVERYTHING,) if len(spans) > MOST_SPANS else tuple(spans.values())


def to_land(state: State, candidate: Candidate) -> tuple[Span, ...]:
    """For a build that is meant to land it.

    If it fails only with borrowed files, a wider diff may have what the job wants beside them. A failure
    would make it owe every file too, so it gets them only once main has passed them.
    """
    spans = owed(state, candidate)
    if shows_all(spans) or (_needs_all_files(state, candidate) and _main_passes_all_files(state, candidate)):
        return _with_all_files(spans)
    is_stuck = len(_failed_borrowing(state, candidate)) >= TRIES_BEFORE_WIDENING
    is_widened = any(span.is_last_landings for span in spans)
    if is_stuck and not is_widened and passes_by_itself(state, candidate):
        return (*spans, Span.of_last_landings(state.main))
    return spans


def to_land_all(state: State, candidate: Candidate) -> tuple[Span, ...]:
    """For a build that must carry all its changes, since main may need each of them as a fix."""
    lineage = state.lineage(candidate, state.root.depth)
    carried = (owed(state, each) if each.owes is None else each.owes for each in lineage)
    return merged(to_land(state, candidate), *carried)


def _needs_all_files(state: State, candidate: Candidate) -> bool:
    failed = (each for each in state.chain_builds(candidate) if each.failure)
    has_failed_wider = any(span.is_last_landings for each in failed for span in each.also)
    return has_failed_wider and passes_by_itself(state, candidate)


def _main_passes_all_files(state: State, candidate: Candidate) -> bool:
    return any(each.state == "passed" and ALL_FILES in each.also for each in controls.of(state, candidate))


def _with_all_files(spans: Sequence[Span]) -> tuple[Span, ...]:
    return (*(span for span in spans if span.new), ALL_FILES)


def to_blame(state: State, candidate: Candidate, base_depth: int) -> tuple[Span, ...]:
    """For the builds and controls that are meant to fail it. First it is tried with nothing borrowed."""
    spans = to_land(state, candidate)
    if passes_by_itself(state, candidate):
        return _with_all_files(spans) if _needs_all_files(state, candidate) else spans
    failed, slow = state.failed_bases.get(candidate.change or 0), state.slow_landing
    if failed and slow and failed.depth < base_depth and slow.onto not in ("", failed.commit):
        # The base leaves a slow landing out, and with it those before.
        spans = merged(spans, [Span(failed.commit, slow.onto, of_main=True)])
    return tuple(span for span in spans if not span.is_borrowed)


def may_blame(state: State, candidate: Candidate, also: Sequence[Span]) -> bool:
    """Whether a failure of its change, with this in the diff, can be part of a verdict on the candidate."""
    return ALL_FILES in also if passes_by_itself(state, candidate) else not _borrows(also)


def passes_by_itself(state: State, candidate: Candidate) -> bool:
    """Whether it owes borrowed files, and has passed without any."""
    if not _borrows(candidate.owes or ()):
        return False
    return any(each.state == "passed" and not _borrows(each.also) for each in state.chain_builds(candidate))


def may_have_flaked(state: State, candidate: Candidate) -> bool:
    """Whether a build that could land it has failed, and deserves a second try that has not begun."""
    if not 0 < len(_failed_borrowing(state, candidate)) < TRIES_BEFORE_WIDENING:
        return False
    return not any(each.live and _borrows(each.also) for each in state.chain_builds(candidate))


def _failed_borrowing(state: State, candidate: Candidate) -> list[Build]:
    builds = state.chain_builds(candidate)
    return [each for each in builds if each.failure and not each.excused and _borrows(each.also)]


def _borrows(also: Sequence[Span]) -> bool:
    return any(span.is_borrowed for span in also)
