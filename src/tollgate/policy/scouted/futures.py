"""Builds the other likely futures of the queue, while a late doubt is open.

If a test fails late in a run, a probe takes most of another run to tell which of a few changes broke it. Each
answer then gets a thin chain and its proofs at once, so the right one is nearly done when the probe ends.
"""

from collections.abc import Iterator
from typing import NamedTuple

from tollgate.core.model import Candidate
from tollgate.policy.scouted.expectations import Outlook
from tollgate.policy.scouted.line import Entry
from tollgate.policy.scouted.round import Round

WHY = "A change ahead is in doubt, and this build is for another outcome"
COPIES = 2
# One named failure that no other build shares is left to probes, unless it is this unlikely to be a flake.
LONE_FROM = 0.75
# A suspect whose build was cancelled is left alone for so many runs.
RESTS = 0.2
# Work is counted in units of reading one build.
WORK_OF_A_SUSPECT = 150


class Future(NamedTuple):
    tip: Candidate
    outlook: Outlook
    # How many of its last changes have no build that could carry them.
    uncarried: int = 0


def build_futures(round: Round) -> Iterator[int]:
    """Yields the work done."""
    planner, line = round.planner, round.line
    if not (forks := _forks(round)):
        return
    first = min(forks, key=lambda each: each.column)
    if not (laid := line.laid(first)):
        return
    futures = [Future(planner.state.candidates[laid.parent or 0], Outlook(first.likely, {}))]
    for entry in line.queued(first.column, min(round.window_end, line.cursor)):
        futures = [
            each for each in futures if not (each.tip.void or each.tip.broken or _is_past(round, each))
        ]
        if not futures or planner.room <= round.tuning.reserve * planner.capacity:
            return
        futures = [after for each in futures for after in _step(round, each, entry, may_fork=entry in forks)]
        yield len(futures) * (WORK_OF_A_SUSPECT if entry.chance > round.tuning.cancel_below else 4)


def _is_past(round: Round, future: Future) -> bool:
    return future.tip.landed and future.tip is not round.planner.state.root


def _forks(round: Round) -> set[Entry]:
    """The changes in doubt that can't wait for a probe."""
    tuning, run, now = round.tuning, round.job.run, round.planner.now
    forks = set()
    for hunt in round.lasting_hunts:
        if hunt.finding.real < LONE_FROM and len(hunt.failures) == 1 and not round.job.names_no_tests:
            continue
        answered_at = now + hunt.finding.pattern.seconds * (round.job.shuffled < 0.5)
        for entry in filter(None, map(round.line.columns.get, hunt.finding.chances)):
            is_late = answered_at - entry.change.approved_at > tuning.futures_after * run
            if is_late and entry.queued and tuning.cancel_below < entry.chance < 1 - tuning.cancel_below:
                forks.add(entry)
    return forks


def _step(round: Round, future: Future, entry: Entry, *, may_fork: bool) -> Iterator[Future]:
    """What may become of a future at this change. What is on the line is left to the chain."""
    planner, tip = round.planner, future.tip
    candidate = planner.extend(tip, entry.change)
    is_laid = candidate is round.line.laid(entry)
    if candidate.broken or (entry.conflicts and not candidate.tree):
        if future.uncarried:
            _build(round, tip, COPIES)
        yield future
        return
    for fails in (False, True) if may_fork else (entry.suspect,):
        outlook = future.outlook.past(round, entry, fails=fails)
        if outlook.likely < round.tuning.future_at:
            continue
        if is_laid and fails == entry.suspect:
            yield Future(tip if fails else candidate, outlook)
        elif fails:
            _build(round, tip, COPIES)
            if not _was_cut(round, tip, candidate):
                planner.suspect(candidate, planner.state.position(entry.change), 1, is_likely=True)
            yield Future(tip, outlook)
        else:
            uncarried = future.uncarried % max(1, planner.max_carry // COPIES) + 1
            if uncarried >= planner.max_carry // COPIES:
                _build(round, candidate, 1)
            yield Future(candidate, outlook, uncarried)


def _was_cut(round: Round, ahead: Candidate, suspect: Candidate) -> bool:
    """What `cut` has cancelled would only be cancelled again."""
    state, lately = round.planner.state, round.planner.now - RESTS * round.job.run
    controls = (
        each for each in state.builds_of(ahead) if (each.subject, each.purpose) == (suspect.change, "control")
    )
    own = (each for each in state.chain_builds(suspect) if (each.ended_at or 0) > lately)
    return any(each.state == "cancelled" for each in (*controls, *own))


def _build(round: Round, candidate: Candidate, copies: int) -> None:
    """Builds that fail or are cancelled are not replaced, unless the line comes this way."""
    planner, state = round.planner, round.planner.state
    if candidate is not state.root:
        for _ in range(copies - len(state.chain_builds(candidate))):
            planner.start(candidate, "chain", state.position(state.changes[candidate.change or 0]), WHY)
