"""The queue moves whatever the policy does. See journal/bugs/new-no-fallback-policy.md."""

import pytest

from tollgate.core.progress.fallback import MOST_RUNS
from tollgate.policy.scouted.blame import Blame
from tollgate.policy.scouted.policy import Scouted


def fail(*_):
    raise KeyError("a bug")


@pytest.fixture
def gate(begin):
    gate = begin("scouted")
    gate.world.tolerated = (KeyError,)
    gate.approve("W")
    gate.play()
    return gate


@pytest.mark.parametrize(
    "bug",
    [(Blame, "weigh", fail), (Scouted, "__init__", fail), (Scouted, "plan", lambda *_: None)],
    ids=["it raises", "it can't be made", "it does nothing"],
)
def test_every_change_ends_though_the_policy_has_a_bug(monkeypatch, gate, bug):
    monkeypatch.setattr(*bug)
    gate.fail_over()
    gate.approve("A")
    gate.approve("B", effect="breaks")
    gate.approve("C")
    gate.play(rounds=60)
    gate.expect(merged="WAC", failed="B")


def test_the_policy_comes_back_with_what_it_had_learnt(monkeypatch, gate):
    passes = gate.world.gate.policy.memory["passes"]
    with monkeypatch.context() as patch:
        patch.setattr(Blame, "weigh", fail)
        gate.approve("A")
        while not gate.running:
            assert isinstance(gate.world.gate.policy, Scouted) and gate.world.time < 100_000
            gate.wait(60)
    gate.play()
    assert isinstance(gate.world.gate.policy, Scouted)
    assert passes and gate.world.gate.policy.memory["passes"] == passes


def test_a_long_pause_is_no_reason_to_fall_back(gate):
    gate.pause()
    gate.approve("A")
    gate.play(rounds=5 * MOST_RUNS)
    assert isinstance(gate.world.gate.policy, Scouted)
    gate.resume()
