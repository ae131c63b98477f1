"""A job with `sealed = false` gets other mounts, so what is hidden and guarded is checked for it too."""

import os
from functools import partial

import pytest

from tests.worker import jobs, test_like_a_shell
from tests.worker.test_credentials import *  # noqa: F403
from tests.worker.test_like_a_shell import JOBS
from tests.worker.test_sandbox import *  # noqa: F403
from tollgate.base.config import Job

AS_ROOT = pytest.mark.xfail(
    os.geteuid() == 0, strict=True, raises=AssertionError, reason="its checkout is a mount of its own"
)
CROSS_A_MOUNT = (
    *("a temporary file is renamed into the checkout", "a folder is renamed out of it"),
    *("a temporary file is linked into it", "git links a local clone"),
)


@pytest.fixture(autouse=True)
def unsealed(monkeypatch):
    monkeypatch.setattr(jobs, "Job", partial(Job, sealed=False))


@pytest.mark.parametrize(
    "name", [pytest.param(each, marks=[AS_ROOT] * (each in CROSS_A_MOUNT)) for each in JOBS]
)
async def test_it_does_the_same_as_without_isolation(tmp_path, monkeypatch, name):
    await test_like_a_shell.test_a_job_does_the_same_with_and_without_isolation(
        tmp_path, monkeypatch, JOBS[name]
    )
