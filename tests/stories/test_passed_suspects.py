"""A tree may pass its tests, and still need a build with a wider diff before it can land."""

from tests.stories.timed import TimedStory
from tollgate.core import records as r
from tollgate.core.policy import Idle


def test_such_a_suspect_gets_another_build_and_no_ladder():
    gate = TimedStory(Idle, selective=True)
    for name in "AXB":
        gate.approve(name)

    def flakes(names):
        build = gate.starts(names)
        gate.is_down = lambda each: each.id == build.id
        gate.until(lambda: not build.live)
        return build

    # Each of these failures adds the change ahead to the diff that "B" needs.
    flakes("AB")
    passed = gate.starts("B")
    flakes("XB")
    gate.until(lambda: not passed.live)
    gate.withdraw("A")
    gate.withdraw("X")
    state, suspect = gate.world.state, gate.tree("B")
    assert passed.state == "passed" and not state.passed(suspect)
    for _ in range(3):
        gate.planner.suspect(suspect, 0, is_likely=True)
        gate.settle()
    assert not gate.about("B", r.LadderOpened)
    assert any(build.live for build in state.chain_builds(suspect))
