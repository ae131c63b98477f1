"""The recipe for a job in a container, exactly as the manual gives it."""

import asyncio
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.pool.pids import descendants_with
from tests.pool.rig import until
from tests.worker.jobs import start
from tollgate.worker.runner import JobResult

MANUAL = (Path(__file__).parents[2] / "docs/reference/isolation.md").read_text()
RECIPE = re.search(r"```sh\n(bwrap .*?)```", MANUAL, re.DOTALL)[1]


@pytest.fixture
def in_container(tmp_path):
    """The image holds a shell, two programs and their libraries."""
    image, programs = tmp_path / "image", [shutil.which(name) for name in ("sh", "sleep", "setsid")]
    libraries = re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", *programs], text=True))
    for name in ("dev", "mnt", "proc", "tmp"):
        (image / name).mkdir(parents=True)
    for name in {*programs, *libraries}:
        (image / name[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(name, image / name[1:])
    return lambda command: RECIPE.replace("/srv/images/ci", str(image)).replace("make test", command)


@pytest.mark.parametrize("status", [0, 3])
async def test_the_job_sees_the_image_and_its_checkout_and_decides_the_shard(tmp_path, in_container, status):
    job, output = start(tmp_path, in_container(f"test -e /etc || echo in > made; exit {status}"))
    assert await job == JobResult(status == 0), output
    assert (tmp_path / "worker/checkout/made").read_text() == "in\n"


async def test_the_container_dies_with_its_build(tmp_path, in_container):
    job, _ = start(tmp_path, in_container("(setsid sleep 600 &); sleep 600"))
    await until(lambda: len(descendants_with("sleep", "600")) == 2 or job.done())
    inside = descendants_with("sleep", "600")
    job.cancel()
    await asyncio.wait([job])
    assert len(inside) == 2 and not any(each.is_running() for each in inside)
