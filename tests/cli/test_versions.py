"""A client that can't make sense of a gate of another version says so."""

import asyncio
from importlib.metadata import version

import pytest
from aiohttp import web
from click.testing import CliRunner

from tollgate.cli.main import main

# As much as every release answers, and less than `status` prints.
STATUS = {"leader": None, "paused": None, "window": 1, "queued": 0, "workers": {"live": 0, "busy": 0}}


@pytest.fixture
async def ask():
    """Runs a command against a server that claims to be of some version."""
    answers = {"/v1/status": STATUS, "/v1/changes/1/story": {"change": {"id": 1}}}

    async def answer(request):
        found = answers.get(request.path)
        return web.json_response(found or {"error": "404: Not Found"}, status=200 if found else 404)

    await (runner := web.ServerRunner(web.Server(answer))).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    env = {"TOLLGATE_URL": f"http://127.0.0.1:{runner.addresses[0][1]}", "TOLLGATE_TOKEN": "token"}

    async def run(command, gate_version):
        answers["/openapi.json"] = {"info": {"version": gate_version}}
        return await asyncio.to_thread(CliRunner().invoke, main, command.split(), env=env)

    yield run
    await runner.cleanup()


@pytest.mark.parametrize("command", ["status", "show 1", "flakes", "report", "retry 1", "pause"])
async def test_both_versions_are_named(ask, command):
    result = await ask(command, "0.1.0")
    assert result.exit_code == 1
    assert f"the gate runs Tollgate 0.1.0, and this command is {version('tollgate')}" in result.output


async def test_a_gate_of_the_same_version_is_not_blamed(ask):
    assert (await ask("flakes", version("tollgate"))).output == "Error: 404: Not Found\n"
    assert isinstance((await ask("status", version("tollgate"))).exception, KeyError)
