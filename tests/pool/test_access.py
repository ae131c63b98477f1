"""What a cell accepts, and from whom."""

import asyncio
import os
import tempfile
from pathlib import Path

import pytest

from tests.pool.rig import until
from tollgate.base.errors import TollgateError
from tollgate.local.ports import reserve_url
from tollgate.protocol.version import PROTOCOL, PROTOCOL_HEADER
from tollgate.worker.main import run_workers
from tollgate.worker.sandbox.isolation import Isolation


async def test_a_cell_refuses_bad_requests_and_goes_on_working(rig):
    await rig.up()
    worker, cluster = (rig.tokens.header(right) | PROTOCOL_HEADER for right in ("worker", "cluster"))
    for method, path, headers, status in [
        ("GET", "/v1/machine?machine=a", {}, 401),
        ("GET", "/v1/machine", worker, 400),
        ("GET", "/v1/machine?machine=a", worker, 400),
        ("GET", "/v1/leader?epoch=9&url=http://a", worker, 403),
        ("GET", "/v1/leader?epoch=x&url=http://a", cluster, 400),
        ("GET", f"/v1/leader?epoch=9&url={rig.url}", cluster, 400),
        ("GET", "/v1/logs/1/0/a?offset=0", worker, 403),
        ("GET", "/v1/logs/1/0/a?offset=-1", cluster, 400),
        ("POST", "/v1/logs/1/0/..%2Fa?offset=0", worker, 400),
        ("POST", "/v1/logs/1/0/a?offset=99999999", worker, 400),
    ]:
        async with rig.session.request(method, rig.cells["cell0"] + path, headers=headers) as response:
            assert (response.status, list(await response.json())) == (status, ["error"]), path
    async with rig.session.get(rig.cells["cell0"] + "/healthz") as response:
        assert await response.json() == {
            "name": "cell0",
            "led": True,
            "epoch": 1,
            "workers": 2,
            "protocol": PROTOCOL,
        }
    await rig.run(1)
    async with rig.session.get(rig.cells["cell0"] + "/metrics") as response:
        assert "tollgate_cell_busy_workers 2.0" in await response.text()


@pytest.mark.parametrize(
    ("token", "more", "complaint"),
    [("wrong", [], "refuses this worker's token"), ("secret-worker", ["--job-user", "no-one"], "no account")],
)
async def test_a_worker_that_is_set_up_wrongly_exits_with_one_line(rig, token, more, complaint):
    await rig.up(each=0)
    await until(lambda: "a leader connected" in (rig.folder / "cell0.log").read_text())
    (rig.folder / "other").mkdir()
    (rig.folder / "other/worker").write_text(token)
    rig.start_worker("stranger", "m9", "--tokens-dir", rig.folder / "other", *more)
    await until(rig.processes["stranger"].poll)
    (line,) = (rig.folder / "stranger.log").read_text().splitlines()
    assert complaint in line


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a job as another account")
@pytest.mark.parametrize(("mode", "complaint"), [(0o755, "nobody can read"), (0o700, "nobody can't enter")])
async def test_a_job_user_must_reach_the_checkouts_and_not_the_token(mode, complaint):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(mode)
        (folder / "worker").touch()
        (folder / "worker").chmod(0o644)
        with pytest.raises(TollgateError, match=complaint):
            await run_workers(
                [reserve_url()], folder, folder / "m", "m", ["m-1"], isolation=Isolation(user="nobody")
            )


async def test_rotating_the_worker_token_ends_its_connections_but_no_build(rig):
    await rig.up()
    await rig.run(1)
    (rig.folder / "old").mkdir()
    (rig.folder / "old/worker").write_text("secret-worker")
    rig.start_worker("forgotten", "m9", "--tokens-dir", rig.folder / "old")
    await until(lambda: rig.pool.live == 3)
    (rig.folder / "tokens/next").write_text("a-new-secret\n")
    (rig.folder / "tokens/next").replace(rig.folder / "tokens/worker")
    await until(lambda: rig.pool.live == 2)
    await asyncio.sleep(1)
    await rig.expect_pass(1)
