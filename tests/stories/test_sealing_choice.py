"""A lock in /tmp and a rule about changed files stop working with the upgrade, and not in silence."""

import pytest
from msgspec.structs import replace

from tests.stories.story import Story
from tollgate.base.config import Ci, Config, Job, Repo
from tollgate.core.apply import apply
from tollgate.core.pauses import Pauses
from tollgate.core.records import FORMAT, Elected
from tollgate.core.state import State
from tollgate.migrate.term import begin_format


def test_a_new_gate_needs_no_choice():
    gate = Story()
    gate.fail_over()
    assert not gate.paused


@pytest.mark.parametrize(
    ("leaders", "waits_for"),
    [
        ([(None, None)], "lint, test"),
        ([(None, None), (True, None), (True, None)], "test"),
        ([(None, None), (True, False)], None),
        # Once they have chosen, a later job has the default.
        ([(True, False), (True, None)], None),
    ],
)
def test_an_upgraded_gate_waits_until_each_job_says(leaders, waits_for):
    begin_format(state := State(format=6), FORMAT)
    for epoch, seals in enumerate(leaders, 1):
        jobs = (
            Job(name=name, command="x", sealed=it, sees_every_file=True)
            for name, it in zip(("lint", "test"), seals, strict=True)
        )
        config = Config(repo=Repo(url="x"), jobs=tuple(jobs))
        apply(state, Elected(0, epoch, "a", jobs_say_sealed=config.has_upgrade_choices))
    pause = Pauses(config, state).find("sealing_choice")
    assert (pause and pause.detail.rpartition(": ")[2].removesuffix(".")) == waits_for


@pytest.mark.parametrize("key", ["", "runs_all_tests", "selects_tests", "sees_every_file"])
@pytest.mark.parametrize("is_on_a_ci", [False, True])
def test_and_until_each_states_its_kind(key, is_on_a_ci):
    kind = {key: True} if key else {}
    jobs = Job(command="x", sealed=True, **kind), Job(name="b", command="x", sealed=True, runs_all_tests=True)
    tester = {"ci": Ci(checks=("build",), **kind)} if is_on_a_ci else {"jobs": jobs}
    config = Config(repo=Repo(url="x"), **tester)
    pause = Pauses(config, State(awaits_sealing_choice=True)).find("sealing_choice")
    assert config.has_upgrade_choices == (not pause) == bool(key)
    if pause:
        assert f"diff of {'[ci]' if is_on_a_ci else 'job test'}," in pause.detail
        assert "always passes" in pause.detail and "sealed" not in pause.detail


def test_to_say_true_voids_no_build():
    config = Config(repo=Repo(url="x"), jobs=(Job(command="x"),))
    true, false = (replace(config, jobs=(Job(command="x", sealed=it),)).job_digest for it in (True, False))
    assert config.job_digest == true != false
    assert replace(config, jobs=(Job(command="x", sees_every_file=True),)).job_digest == true
