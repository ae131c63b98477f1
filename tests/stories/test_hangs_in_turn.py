"""In a small pool, the proof of a hang begins at its first silence."""

import pytest
from msgspec import json

from tests.stories.test_ladder_rules import begin, is_ever_proven, reject  # noqa: F401
from tests.stories.timed import HUNG_AT, RUN, SHARDS, SILENT_AT, TICK, TimedStory
from tollgate.audit.findings import Findings
from tollgate.audit.record_checks import replay
from tollgate.core.verdicts import controls
from tollgate.core.verdicts.trial import OVERLAPS_HANGS_FROM
from tollgate.policy.registry import POLICIES

WORKERS = OVERLAPS_HANGS_FROM * SHARDS


@pytest.fixture
def gate(begin):  # noqa: F811
    return suspecting(begin("hangs", workers=WORKERS))


def suspecting(gate):
    gate.starts("B")
    gate.each_tick = lambda: (gate.planner.suspect(gate.tree("B"), 0), gate.settle())
    return gate


def tries(gate):
    return gate.world.state.chain_builds(gate.tree("B"))


def own_controls(gate):
    return controls.of(gate.world.state, gate.tree("B"))


def test_the_verdict_comes_a_run_and_one_limit_after_the_silence(gate):
    reject(gate)
    assert gate.age < SILENT_AT + RUN + 1.2 * HUNG_AT


def test_a_smaller_pool_keeps_its_workers_until_the_first_timeout(begin):  # noqa: F811
    gate = suspecting(begin("hangs", workers=WORKERS - 1))
    gate.until(lambda: own_controls(gate))
    assert tries(gate)[0].reason == "timeout"


@pytest.mark.parametrize("talks", [2, 3], ids=["a second timeout", "a silence after the next pass"])
def test_the_control_must_be_followed_by(gate, talks):
    gate.is_slow = gate.is_lucky = lambda build: build in tries(gate)[talks : talks + 1]
    assert not is_ever_proven(gate, within=SILENT_AT + RUN + 1.4 * HUNG_AT)
    gate.is_slow = lambda build: False


def test_the_control_beside_them_must_pass_too(gate):
    gate.is_slow = lambda build: build in own_controls(gate)[1:2]
    gate.until(lambda: sum(each.state == "passed" for each in own_controls(gate)) == 2)
    assert not is_ever_proven(gate, within=SILENT_AT + 4 * TICK)
    assert [bool(each.silent_index) for each in tries(gate)] == [True] * 4
    gate.is_slow = lambda build: False
    assert is_ever_proven(gate, within=2 * TICK)


def test_a_silence_that_ended_is_no_sign(gate):
    gate.until(lambda: gate.age > HUNG_AT - 3 * TICK)
    (job,) = (each for each in gate.workers.jobs if each.run.build == tries(gate)[0].id)
    gate.world.end(job, "timeout", silence=SILENT_AT)
    assert not is_ever_proven(gate, within=HUNG_AT + RUN)
    reject(gate)


@pytest.mark.parametrize("state", ["failed", "passed"])
def test_the_audit_objects_if_one_of_them_is_missing(gate, state):
    verdict = reject(gate)
    events = [json.decode(data) | {"index": n} for n, data in enumerate(gate.world.log, 1)]
    ended = (each for each in events if each["type"] == "build_ended" and each["state"] == state)
    *_, spare = (each for each in ended if each["build"] not in (verdict.build, verdict.last_control))
    spare.update(state="cancelled", reason=None)
    replay(events, findings := Findings())
    assert "a mere silence" in str(findings.breaches)


@pytest.mark.parametrize("policy", POLICIES)
def test_any_policy_gets_its_verdict_though_leaders_keep_changing(policy):
    gate = TimedStory(policy, workers=WORKERS)
    gate.approve("B", effect="hangs")
    gate.approve("C")
    gate.each_tick = lambda: gate.age % 30 or (gate.archives(), gate.fail_over())
    gate.finish()
    gate.expect(merged="C", failed="B")
    gate.the_end()
