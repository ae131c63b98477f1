"""A lock in /tmp or the home stops working with the upgrade, so that must not pass in silence."""

import pytest
from msgspec.structs import replace

from tests.stories.story import Story
from tollgate.base.config import Ci, Config, Job, Repo
from tollgate.core.apply import apply
from tollgate.core.pausing.pauses import Pauses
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
            Job(name=name, command="x", sealed=it) for name, it in zip(("lint", "test"), seals, strict=True)
        )
        config = Config(repo=Repo(url="x"), jobs=tuple(jobs))
        apply(state, Elected(0, epoch, "a", jobs_say_sealed=not config.silent_on_sealing))
    pause = Pauses(config, state).find("sealing_choice")
    assert (pause and pause.detail) == waits_for


def test_a_gate_on_a_ci_has_nothing_to_choose():
    config = Config(repo=Repo(url="x"), ci=Ci(checks=("build",)))
    assert not Pauses(config, State(awaits_sealing_choice=True)).find("sealing_choice")


def test_to_say_true_voids_no_build():
    config = Config(repo=Repo(url="x"), jobs=(Job(command="x"),))
    true, false = (replace(config, jobs=(Job(command="x", sealed=it),)).job_digest for it in (True, False))
    assert config.job_digest == true != false
