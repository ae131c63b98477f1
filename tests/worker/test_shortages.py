"""A failure that a want of processes or memory may explain counts only once the job has run alone."""

import os
import resource

import pytest

from tests.worker.jobs import run, shell_runner
from tollgate.protocol.messages import Confinement
from tollgate.worker.runner import Disturbed, JobResult
from tollgate.worker.shell import shortages


@pytest.mark.parametrize("words", ["sh: 1: Cannot fork", "OSError: [Errno 12] Cannot allocate memory"])
async def test_a_job_that_says_it_was_refused_runs_again_alone(tmp_path, words):
    runner = shell_runner(tmp_path, f"echo '{words}'; exit 2")
    with pytest.raises(Disturbed, match="too few processes"):
        await run(runner, lambda _: None)
    assert await run(runner, lambda _: None) == JobResult(False)


async def test_a_try_that_says_so_has_simply_failed(tmp_path):
    runner = shell_runner(tmp_path, "echo Cannot fork; exit 2", confinement=Confinement())
    assert await run(runner, lambda _: None) == JobResult(False)


def test_a_refusal_by_a_control_group_is_noticed(tmp_path, monkeypatch):
    monkeypatch.setattr(shortages, "_own_control_groups", lambda: [tmp_path])
    (tmp_path / "pids.events").write_text("max 3\n")
    watch = shortages.ShortageWatch(0)
    assert not watch.may_have_been_refused()
    (tmp_path / "pids.events").write_text("max 4\n")
    assert watch.may_have_been_refused()


@pytest.mark.parametrize(("limit", "is_short"), [(1, True), (10**9, False), (resource.RLIM_INFINITY, False)])
def test_so_are_neighbours_that_hold_most_of_the_accounts_processes(monkeypatch, limit, is_short):
    monkeypatch.setattr(shortages, "_own_control_groups", list)
    monkeypatch.setattr(shortages.resource, "getrlimit", lambda _: (limit, limit))
    assert shortages._holds_most_of_its_processes(os.getuid()) == is_short
