"""The transitions of what the state knows about bases. Only `apply` calls these, and `bases` reads them."""

from tollgate.core.diffs import apply_debts, bases
from tollgate.core.model import Base, Build, Candidate, Change, SlowLanding, Span
from tollgate.core.records import Configured
from tollgate.core.state import State


def configured(state: State, record: Configured) -> None:
    state.runs_all_tests = record.runs_all_tests
    if state.runs_all_tests:
        state.failed_bases.clear()
        state.indexes.failed_places.clear()
        apply_debts.forget_all(state)


def note_base(state: State, build: Build) -> None:
    """Brings `oldest_base` up to date for a build that was planned, or has ended."""
    if state.runs_all_tests:
        return
    for each in state.lineage(state.candidates[build.candidate], state.root.depth):
        binding = (
            build
            for build in state.chain_builds(each)
            if build.live or build.binds or build.aborted_on or build.by_error
        )
        oldest = min([*map(Base.of, binding), *state.bases_on_top(each)], default=None)
        if oldest == each.oldest_base:
            return
        each.oldest_base = oldest


def bind(state: State, failed: Build) -> None:
    """A test has failed in this build, or may have broken it off. What it selected stays with its changes."""
    candidate = state.candidates[failed.candidate]
    if state.runs_all_tests or failed.kind != "chain" or candidate.void or candidate is state.root:
        return
    suspects = _new_suspects(state, candidate, base := Base.of(failed))
    for each in suspects:
        _keep_base(state, each.change or 0, base)
    apply_debts.bind(state, failed, suspects)


def _new_suspects(state: State, top: Candidate, base: Base) -> list[Candidate]:
    """Any change in it may be the cause, back to the last that has passed. Parents first.

    One break fails every build behind it, so those that an earlier failure has bound as much are left out.
    """
    bound, found, sound = state.indexes.bound, [], state.root
    for each in state.lineage(top, state.root.depth):
        if each is not top and state.passed(each):
            sound = each
            break
        earlier_base, reached = bound.get(each.id, (base, None))
        if reached and earlier_base <= base and (reached.depth <= state.root.depth or state.passed(reached)):
            sound = reached
            break
        found.append(each)
    bound.update(dict.fromkeys((each.id for each in found), (base, sound)))
    return found[::-1]


def planned(state: State, build: Build) -> None:
    note_base(state, build)
    if build.kind == "chain" and not state.runs_all_tests:
        apply_debts.planned(state, build)


def _keep_base(state: State, change: int, base: Base) -> None:
    if (old := state.failed_bases.get(change)) is None or base < old:
        state.indexes.rebase(state.changes[change].place, old, base)
        state.failed_bases[change] = base


def change_left(state: State, change: Change) -> None:
    state.indexes.rebase(change.place, state.failed_bases.pop(change.id, None), None)


def caught_up(state: State) -> None:
    """Any queued change may have failed in the lost records."""
    if state.runs_all_tests:
        return
    base = bases.of_main(state) if state.main else Base(0, "")
    for id in state.queue:
        _keep_base(state, id, base)


def main_replaced(state: State, main: str) -> None:
    """Call it while main and the root are still the old ones. Depths are about to start again from 0."""
    oldest = min(state.failed_bases.values(), default=None)
    spans = list[Span]()
    if oldest and oldest.commit != state.main:
        spans.append(Span(oldest.commit, state.main, of_main=True))
    if state.recovered_landing and state.main and not state.took_over:
        spans.append(Span(state.main, state.recovered_landing, of_main=True, is_guess=True))
    apply_debts.bases_lost(state, spans, state.failed_bases)
    state.failed_bases = dict.fromkeys(state.failed_bases, Base(0, main))
    state.indexes.failed_places = state.places_by_failed_base()
    state.slow_landing = None


def landed(state: State, passed: Build, onto: str) -> None:
    """Notes a slow landing.

    It is none if the last pass was slow too, since the suite has then grown. Nor is it one if a pass on top
    was quick, since this build then only straggled.
    """
    usual = max(state.trend.median_run_seconds, state.landed_seconds)
    state.landed_seconds = seconds = passed.seconds
    if seconds > state.thresholds.slow_factor * usual and not state.runs_all_tests:
        on_top = (build for each in state.subtree(state.root) for build in state.chain_builds(each))
        if not any(build.state == "passed" and build.seconds < seconds / 2 for build in on_top):
            state.slow_landing = SlowLanding(Base(state.root.depth, state.main), seconds, onto)
