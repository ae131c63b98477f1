"""Tells a broken change from a broken main or test system.

A *control* runs a suspect's tests without the suspect: it builds the tree just ahead of it, on a base that
differs in the suspect's paths. It starts just before the suspect's own build, so an outage that fails that
build fails the control too:

    a first failure  ──x
    control               ├──────────── passes
    own build              ├──x                      this failure is the verdict

These are questions about the state. `Planner.suspect` starts the builds, and `rules` demands them.
"""

from tollgate.core import bases
from tollgate.core.model import Build, Candidate, Change
from tollgate.core.state import State


def of(state: State, suspect: Candidate) -> list[Build]:
    """Its controls, oldest first, but for those that began while main was red."""
    return [
        build
        for build in state.builds_of(state.candidates[suspect.parent or 0])
        if build.subject == suspect.change
        and build.purpose != "fix_search"
        and (build.state == "waiting" or build.started_index > state.blame_from)
    ]


def of_main(state: State) -> list[Build]:
    """Every build of today's main alone, whoever's tests it runs."""
    return [build for build in state.builds_of(state.root) if build.kind == "main"]


def first_failing(state: State) -> Change | None:
    """The first change in the queue whose tests main fails. Main is well again once it passes those."""
    failing = (state.changes[id] for id in state.doubt.failing if id)
    return min(failing, key=lambda change: change.place, default=None)


def stands_beside(state: State, control: Build, build: Build) -> bool:
    """Whether the control's pass rules out that an outage failed this build. Either may still be live."""
    if not bases.selects_all_of(control, build) or not (control.live or control.state == "passed"):
        return False
    if build.state == "waiting":
        return control.id < build.id and can_serve_again(state, control, build.base_depth)
    if not 0 < control.started_index < build.started_index:
        return False
    return control.live or control.ended_index > build.started_index or follows_a_failure(state, control)


def follows_a_failure(state: State, control: Build) -> bool:
    """If so, and it passed, then one outage can't explain that failure and a later one."""
    suspect = state.child(state.candidates[control.candidate], control.subject or 0)
    failed = (build for build in (state.chain_builds(suspect) if suspect else ()) if build.failure)
    return any(build.started_index < control.started_index for build in failed)


def can_serve_again(state: State, control: Build, base_depth: int) -> bool:
    """Whether it would stand beside a build that was planned now."""
    is_sound = control.live or (control.state == "passed" and follows_a_failure(state, control))
    return is_sound and control.base_depth <= base_depth


def passed_beside(state: State, build: Build) -> Build | None:
    """The control that passed the tests which this build failed."""
    passed = (each for each in of(state, state.candidates[build.candidate]) if each.state == "passed")
    return next((control for control in passed if stands_beside(state, control, build)), None)


def has_passed_copy(state: State, control: Build) -> bool:
    """Whether a control of the same round has passed on another diff."""
    return any(
        each.state == "passed"
        and (each.subject, each.planned_at) == (control.subject, control.planned_at)
        and (each.also, each.with_landed) != (control.also, control.with_landed)
        for each in state.builds_of(state.candidates[control.candidate])
    )


def runs_tests(control: Build) -> bool:
    """Bare main has an empty diff, so a job that tests only what changed passes it whatever is wrong."""
    return control.subject is not None or control.with_landed


def holds_back(state: State, build: Build) -> bool:
    """Whether this build must wait for controls to start, since it would decide nothing before them."""
    if build.kind != "chain":
        return False
    ahead = state.candidates[state.candidates[build.candidate].parent or 0]
    return any(
        each.state == "waiting" and each.kind == "main" and each.id < build.id and runs_tests(each)
        for each in state.builds_of(ahead)
    )


def is_needed(state: State, control: Build) -> bool:
    """Of a live control that has a subject."""
    ahead, change = state.candidates[control.candidate], state.changes.get(control.subject or 0)
    if change is None or change.state != "queued" or has_passed_copy(state, control):
        return False
    if ahead is state.root and state.doubt.failing:
        return True
    suspect = state.child(ahead, change.id)
    if suspect is None or suspect.broken or state.passed(suspect):
        return False
    own = state.chain_builds(suspect)
    if any(passed_beside(state, build) for build in own if build.live or build.id > control.id):
        return False
    return any(build.live or (build.id > control.id and build.state != "cancelled") for build in own)


def may_decide(state: State, control: Build) -> bool:
    """Whether a verdict may yet rest on this ended build of main, so that it must stay in the state."""
    change = state.changes.get(control.subject or 0)
    if change is None or change.state != "queued" or state.candidates[control.candidate].void:
        return False
    # A red main is tested again without end.
    return control.state == "passed" or (control.state == "failed" and not control.excused)
