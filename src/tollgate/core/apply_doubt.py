"""The transitions of `State.doubt`, and the excuses that follow from them. Only `apply` calls these."""

from tollgate.core import controls
from tollgate.core.doubt import Doubt
from tollgate.core.model import Build
from tollgate.core.records import MAIN
from tollgate.core.state import State


def main_tested(state: State, build: Build) -> None:
    """A build of today's main has ended."""
    doubt = state.doubt
    if build.state == "passed":
        _passed(state, build)
    elif build.state == "failed" and _is_of_interest(state, build):
        _failed(state, build)
    # If a test merely fails often, some of the controls that began together pass, and so does the head.
    is_settled = not any(
        each.live and each.planned_at == build.planned_at for each in controls.of_main(state)
    )
    if not doubt.is_grave:
        _recover(state, build.started_index)
    elif (build.state == "failed") if doubt.is_red else is_settled:
        doubt.is_red = doubt.was_red = True
        _excuse(state, started_before=state.index)


def _is_of_interest(state: State, build: Build) -> bool:
    """Not if its subject has left, or if it began before the pass that ended a red spell."""
    subject = state.changes.get(build.subject or 0)
    is_queued = build.subject is None or (subject is not None and subject.state == "queued")
    return is_queued and not (build.excused and not state.doubt.is_red)


def _failed(state: State, build: Build) -> None:
    doubt, subject = state.doubt, build.subject or MAIN
    if not doubt.failing:
        head = state.child(state.root, state.queue[0]) if state.queue else None
        earlier = [each for each in (state.chain_builds(head) if head else ()) if each.failure]
        doubt.since = min(each.started_index for each in (build, *earlier))
        doubt.others_pass = False
    doubt.failing[subject] = doubt.failing.get(subject, 0) + 1


def _passed(state: State, build: Build) -> None:
    doubt = state.doubt
    state.main_passed = True
    if (build.subject or MAIN) in doubt.failing:
        doubt.failing.clear()
    elif controls.runs_tests(build):
        doubt.others_pass = True
        # Until something lands, main's own diff is empty. So any control runs all of its tests.
        if not state.root.depth:
            doubt.failing.pop(MAIN, None)


def change_left(state: State, change: int) -> None:
    state.doubt.failing.pop(change, None)
    if not state.doubt.is_grave:
        _recover(state, state.index)


def main_replaced(state: State, sound_from: int) -> None:
    """By a landing, or from outside. `sound_from` is the index from which all may have been well."""
    _recover(state, sound_from)
    state.doubt = Doubt()


def _recover(state: State, sound_from: int) -> None:
    if state.doubt.is_red:
        state.doubt.is_red, state.blame_from = False, max(state.blame_from, sound_from)
        _excuse(state, started_before=sound_from)


def _excuse(state: State, started_before: int) -> None:
    for build in state.builds.values():
        ran_then = 0 < build.started_index < started_before and (
            build.live or build.ended_index > state.doubt.since
        )
        if ran_then and build.state != "passed":
            build.excused = True
