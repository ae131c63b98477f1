"""The transitions of what changes owe. Only `apply` calls these, and `debts` reads them."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import islice

from tollgate.core.diffs import debts, versions
from tollgate.core.model import Build, Candidate, Change, Debt, Span
from tollgate.core.state import State

# In place of a departed change's id.
LEFT_IN_LOST_RECORDS = 0

_Runs = list[tuple[int, int]]


def planned(state: State, build: Build) -> None:
    """A chain build may land any candidate below it, so each must know what it owes."""
    for each in state.lineage(state.candidates[build.candidate], state.root.depth):
        if each.owes is not None:
            return
        each.owes = debts.owed(state, each)


def bind(state: State, failed: Build, suspects: Sequence[Candidate]) -> None:
    """`suspects` are candidates in the failed build that may be the cause."""
    for candidate in suspects:
        if not candidate.has_failed:
            candidate.has_failed = True
            id, ahead = candidate.change or 0, state.held(state.candidates[candidate.parent or 0])
            if ahead.bits and state.debts.setdefault(id, Debt()).hold(ahead):
                _refresh(state, id, but=candidate)
    if failed.also:
        _owe(state, failed.change or 0, failed.also)
    if change := state.changes.get(failed.change or 0):
        _hand_on(state, change)


def _hand_on(state: State, change: Change) -> None:
    """A later version may have been approved before this one failed."""
    if state.thresholds.archives_failures and change.id in state.failed_bases:
        for later in versions.queued_after(state, change):
            if (spans := failed_with(state, change)) is not None and state.thresholds.owes_own_files:
                later.inherits = True
                spans += versions.left_out(later, change.commit, versions.all_paths(change), state.main)
            if spans:
                later.inherits = True
                _owe(state, later.id, spans)


def bases_lost(state: State, spans: Sequence[Span], bound: Iterable[int]) -> None:
    """The `bound` changes owe what their old bases showed.

    So do those ahead, or one of them could break those tests unseen. A later change owes nothing: if main
    fails them, it would pause the gate in its turn.
    """
    last = max((state.position(state.changes[id]) for id in bound), default=-1)
    for id in state.queue[: last + 1] if spans else ():
        _owe(state, id, spans)


def _owe(state: State, change: int, spans: Sequence[Span]) -> None:
    debt = state.debts.setdefault(change, Debt())
    debt.spans = debts.merged(debt.spans, spans)
    if wide := tuple(span for span in debt.spans if span.is_wide):
        state.widened[change] = wide
    _refresh(state, change)


def _joined(runs: Iterable[tuple[int, int]]) -> _Runs:
    joined: _Runs = []
    for first, last in sorted(runs):
        if joined and first <= joined[-1][1] + 1:
            joined[-1] = (joined[-1][0], max(last, joined[-1][1]))
        else:
            joined.append((first, last))
    return joined


def _refresh(state: State, change: int, but: Candidate | None = None) -> None:
    for each in filter(None, map(state.candidates.get, state.changes[change].candidates)):
        if each.owes is not None and not each.void and each is not but:
            each.owes = debts.owed(state, each)


def approved(state: State, change: Change, inherited: Sequence[Span], *, inherits: bool) -> None:
    """A commit that is approved again, alone or under a fix, must pass the tests that it failed."""
    change.inherits = inherits or bool(inherited)
    if spans := debts.merged(
        () if state.runs_all_tests else inherited,
        *(state.failed_with.get(commit, ()) for commit in change.covers),
    ):
        state.debts[change.id] = Debt(spans=spans)


def change_left(state: State, change: Change, *, has_landed: bool) -> None:
    """Call it before the bases forget the change. An older base shows one that `has_landed`."""
    if change.state == "merged":
        state.failed_with.pop(change.commit, None)
    elif (spans := failed_with(state, change)) is not None:
        state.failed_with.pop(change.commit, None)
        keep_failed_with(state, change.commit, spans)
        change.has_failed = state.thresholds.owes_own_files
        _hand_on(state, change)
    state.debts.pop(change.id, None)
    state.widened.pop(change.id, None)
    if not has_landed and any(debt.is_to(change.id) for debt in state.debts.values()):
        _depart(state, change.id, [Span(state.main, change.commit)])
    if not state.debts:
        forget_departed(state)


def reached(state: State, change: Change) -> None:
    """Some of its commits were pushed to main, which is still the old one. Its diffs would now lack them."""
    if change.id in state.failed_bases:
        debt = state.debts.setdefault(change.id, Debt())
        debt.ahead = _joined([*debt.ahead, (change.id, change.id)])
    if state.debts and state.main:
        _depart(state, change.id, [Span(state.main, change.commit, reached=True)])


def main_forced(state: State) -> None:
    """Call it while main is still the old one. A `reached` span shows only what a build's base still has."""
    owed = {id: _as_landed(state, debts.all_owed(state, state.changes[id], ())) for id in state.debts}
    bases_lost(state, debts.merged(*owed.values()), (id for id, spans in owed.items() if spans))
    for commit, spans in state.failed_with.items():
        # A retry holds its own commits again.
        others = (span for span in spans if span.new != commit)
        state.failed_with[commit] = debts.merged(spans, _as_landed(state, others))


def _as_landed(state: State, spans: Iterable[Span]) -> list[Span]:
    since = (span.old for span in spans if span.reached and span.old != state.main)
    return [Span(old, state.main, of_main=True) for old in since]


def _depart(state: State, id: int, spans: Sequence[Span]) -> None:
    state.departed[id] = debts.merged(state.departed.get(id, ()), spans)


def failed_with(state: State, change: Change) -> list[Span] | None:
    """What its commit owes if it leaves the queue now. None if that stays as it was. This only reads."""
    tried = filter(None, map(state.candidates.get, change.candidates))
    has_failed = any(
        each.has_failed or any(build.binds for build in state.chain_builds(each)) for each in tried
    )
    # One that was queued at a restore may have failed in the lost records.
    may_have_failed = any(change.id < end for _, end in state.lost_ids)
    if (has_failed or may_have_failed) and (base := state.failed_bases.get(change.id)):
        spans = [Span(base.commit, state.main, of_main=True)] * (base.commit != state.main)
        spans += debts.all_owed(state, change, state.queue) if change.id in state.debts else ()
        # A retry holds its own commits, unless some have reached main by then.
        own = set(change.covers)
        # But a lower one may be a failed version, whose files a later commit has put back.
        held = {change.commit} if change.inherits and state.thresholds.owes_own_files else own
        spans = [span for span in spans if span.new not in held or not span.is_borrowed]
        spans += [Span(state.main, change.commit, reached=True)] * (len(own) > 1)
        return spans
    return None


def keep_failed_with(state: State, commit: str, spans: Sequence[Span]) -> None:
    if spans and not state.runs_all_tests:
        state.failed_with[commit] = debts.merged(spans)
    if (
        len(state.failed_with) > state.thresholds.remembered_failures
        and not state.thresholds.archives_failures
    ):
        del state.failed_with[next(iter(state.failed_with))]


def forget_archived(state: State) -> None:
    if (excess := len(state.failed_with) - state.thresholds.remembered_failures) > 0:
        kept = {change.commit for change in state.changes.values()}
        for commit in {*islice(state.failed_with, excess)} - kept:
            del state.failed_with[commit]


def forget_all(state: State) -> None:
    for owed in (state.debts, state.departed, state.failed_with, state.widened):
        owed.clear()


def forget_departed(state: State) -> None:
    """Those that nobody owes any more."""
    firsts = [debt.ahead[0][0] for debt in state.debts.values() if debt.ahead]
    firsts += (debt.first_held for debt in state.debts.values() if debt.held_bits)
    first = min(firsts, default=state.next_change)
    state.departed = {id: spans for id, spans in state.departed.items() if id >= first}


def caught_up(state: State, left: Sequence[Span], widened: Mapping[int, Sequence[Span]]) -> None:
    """Any queued change may have failed in the lost records, with any that were then ahead of it."""
    if state.runs_all_tests or not state.queue:
        return
    if left:
        _depart(state, LEFT_IN_LOST_RECORDS, left)
    first, promoted = min(state.queue), [(LEFT_IN_LOST_RECORDS, LEFT_IN_LOST_RECORDS)] * bool(left)
    for id in state.queue:
        debt = state.debts.setdefault(id, Debt())
        debt.ahead = _joined([*debt.ahead, *promoted, *[(first, id - 1)] * (id > first)])
        _owe(state, id, widened.get(id, ()))
        if state.changes[id].place != id:
            promoted = _joined([*promoted, (id, id)])
