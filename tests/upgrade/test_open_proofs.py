"""Old records replay by today's rules, so a proof that is open at the upgrade must begin again."""

import msgspec

from tests.stories.story import Story
from tollgate.core import rules
from tollgate.core.proof import controls
from tollgate.core.records import FORMAT
from tollgate.core.state import State
from tollgate.migrate.term import begin_format


def test_earlier_failures_blame_nobody_and_still_count_against_a_landing():
    gate = Story(runs_all_tests=True)
    gate.pause()
    gate.approve("A")
    gate.fails("A")
    gate.fails_again("A")
    state = msgspec.json.decode(msgspec.json.encode(gate.world.state), type=State)
    lacking = state.passes_lacking(state.front)
    assert rules.verdict(state, state.front, gate.planner.verdict_context) and lacking > 1

    state.format = 6
    begin_format(state, FORMAT)

    assert not rules.failures(state, state.front, machines=4)
    assert not controls.of(state, state.front)
    assert state.passes_lacking(state.front) == lacking
