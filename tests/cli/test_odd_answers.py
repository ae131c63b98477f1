"""Commands against a server that gives answers which are rare on a real gate."""

import asyncio
import itertools
from types import SimpleNamespace

import pytest
from aiohttp import web
from click.testing import CliRunner

from tollgate.api import client
from tollgate.cli.connection import Gate
from tollgate.cli.main import main
from tollgate.cli.unconfirmed import key_for

QUEUED = {"id": 1, "state": "queued", "covers": ["a" * 40], "title": "Add a"}
UNSAVED = (503, {"error": "this order is in force, but the origin has not taken it yet"})
MERGED = QUEUED | {"state": "merged", "verdict": "Change 1 merged"}
# In place of a status: no answer comes.
SILENCE = 599


@pytest.fixture
def posted():
    return []


@pytest.fixture
def impatient(monkeypatch, tmp_path):
    monkeypatch.setattr(Gate.client, "__defaults__", (0,))
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))


@pytest.fixture
async def ask(posted):
    """`answers` has a list for each path. They are given in turn, and then the last is repeated."""
    script, over = {}, asyncio.Event()

    async def answer(request):
        if request.can_read_body:
            posted.append(await request.json())
        left = script[request.path]
        status, body = left.pop(0) if len(left) > 1 else left[0]
        if status == SILENCE:
            await over.wait()
        return (
            web.Response(status=status, text=body)
            if isinstance(body, str)
            else web.json_response(body, status=status)
        )

    await (runner := web.ServerRunner(web.Server(answer))).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    url = f"http://127.0.0.1:{runner.addresses[0][1]}"

    async def run(command, answers, coordinators=("",)):
        env = {"TOLLGATE_URL": ",".join(url + each for each in coordinators), "TOLLGATE_TOKEN": "token"}
        script.update({"/healthz": [(200, {})], "/openapi.json": [(404, {})]} | answers)
        return await asyncio.to_thread(CliRunner().invoke, main, command.split(), env=env)

    yield run
    over.set()
    await runner.cleanup()


@pytest.mark.parametrize(
    "trouble",
    [
        (500, "<html>"),
        (404, "<html>"),
        (429, {"error": "slow down"}),
        (200, "<html>"),
        (500, {"error": "oops"}),
    ],
)
async def test_waiting_outlasts_a_proxys_answer(ask, trouble):
    answers = {"/v1/changes": [(500, "<html>"), (201, QUEUED)], "/v1/changes/1": [trouble, (200, MERGED)]}
    result = await ask(f"approve {'a' * 40} --wait", answers)
    assert result.exit_code == 0, result.output


async def test_waiting_ends_at_the_gates_refusal(ask):
    answers = {"/v1/changes": [(201, QUEUED)], "/v1/changes/1": [(410, {"error": "change 1 was lost"})]}
    result = await ask(f"approve {'a' * 40} --wait", answers)
    assert result.exit_code == 1 and "change 1 was lost" in result.output


@pytest.mark.parametrize("option", ["", "--shard 3"])
async def test_the_log_of_a_scout_of_one_shard(ask, option):
    shard = {"shard": 3, "job": "test", "worker": "w", "outcome": "failed", "test": None}
    answers = {
        "/v1/builds/7": [(200, {"id": 7, "state": "failed", "shards": [shard]})],
        "/v1/builds/7/log": [(200, {"text": "broken\n", "next": 7}), (200, {"text": "", "next": 7})],
    }
    result = await ask(f"logs --build 7 {option}", answers)
    assert (result.exit_code, result.stdout) == (0, "broken\n")
    assert "has only these shards: 3" in (await ask("logs --build 7 --shard 0", answers)).output


async def test_status_gives_the_reason_though_the_queue_cannot_be_listed(ask):
    status = dict.fromkeys(("stalled", "paused_by", "main", "main_failure", "likely_fix"))
    status |= dict.fromkeys(("queued", "window", "builds_running", "builds_waiting"), 0)
    status |= {"leader": "c", "paused": "can't fetch from the origin", "branch": "main", "policy": "wide"}
    status |= {"main_health": "unknown", "workers": {"live": 0, "busy": 0}, "notices": []}
    answers = {"/v1/status": [(200, status)], "/v1/changes": [(503, {"error": "catching up"})]}
    result = await ask("status", answers)
    assert result.exit_code == 0
    assert "PAUSED: can't fetch from the origin" in result.stdout and "catching up" in result.stdout


async def test_confirming_ends_no_pause_of_a_leader_that_cannot_confirm(ask, posted):
    status = [(200, {"paused": "a freeze"})]
    answers = {"/v1/changes": [(200, {})], "/v1/status": status, "/v1/resume": [(200, {"paused": None})]}
    answers["/openapi.json"] = [(200, {"info": {"version": "0.3.0"}})]
    result = await ask("resume --confirm 3", answers)
    assert result.exit_code == 1 and "the gate runs Tollgate 0.3.0" in result.output and not posted


async def test_the_hint_for_several_pauses_ends_those_of_no_other_gate(ask):
    status = {"pauses": [{"id": id, "kind": "admin", "reason": "why"} for id in (1, 2)]}
    answers = {"/gates/rel/v1/changes": [(200, {})], "/gates/rel/v1/status": [(200, status)]}
    result = await ask("resume --gate rel", answers)
    assert "`tollgate resume ID --gate rel`, or `tollgate resume --all --gate rel`" in result.output


async def test_a_pause_is_repeated_with_its_key_until_it_is_confirmed(ask, posted, impatient):
    answers = {"/v1/pause": [UNSAVED, UNSAVED, UNSAVED, (200, {"paused": "deploy"})]}
    reasons = ["deploy", "other", "deploy", "deploy", "deploy"]
    assert [(await ask(f"pause --reason {why}", answers)).exit_code for why in reasons] == [1, 1, 1, 0, 0]
    assert [each["key"] == posted[0]["key"] for each in posted] == [True, False, True, True, False]


@pytest.mark.parametrize("interruption", [KeyboardInterrupt, asyncio.CancelledError])
def test_so_is_one_that_was_interrupted(tmp_path, monkeypatch, interruption):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    with pytest.raises(interruption), key_for("pause") as first:
        raise interruption
    with key_for("pause") as repeat:
        assert repeat == first


async def test_resuming_all_asks_for_each_though_none_is_confirmed(ask, posted, impatient):
    status = {"pauses": [{"id": id, "kind": "admin", "reason": "why"} for id in (1, 2, 3)]}
    answers = {"/v1/changes": [(200, {})], "/v1/status": [(200, status)], "/v1/resume": [UNSAVED]}
    result = await ask("resume --all", answers)
    assert {each["pause"] for each in posted} == {1, 2, 3}
    assert result.exit_code == 1 and result.output.count("this order is in force") == 1
    answers["/v1/resume"] = [UNSAVED, (503, {"error": "no leader"})]
    assert "pause 2, 3: no leader" in (await ask("resume --all", answers)).output


@pytest.mark.parametrize("command", ["resume", "resume 6", "resume --all"])
async def test_a_status_without_a_leader_does_not_mean_that_there_is_no_pause(ask, command):
    leaderless = 200, {"leader": None, "paused": "no leader", "pauses": []}
    led = 200, {"leader": "c", "paused": "why", "pauses": [{"id": 6, "kind": "admin", "reason": "why"}]}
    answers = {"/v1/changes": [(200, {})], "/v1/resume": [(200, {"paused": None})]}
    result = await ask(command, answers | {"/v1/status": [leaderless, led]})
    assert (result.exit_code, result.output) == (0, "Merging goes on.\n")
    result = await ask(command, answers | {"/v1/status": [leaderless]})
    assert result.exit_code == 1 and "no pause was ended" in result.output


@pytest.mark.parametrize("command", [f"approve {'a' * 40}", "revert 7", "retry 7"])
async def test_waiting_outlasts_an_outage_that_catches_the_request_itself(ask, command, monkeypatch):
    monkeypatch.setattr(client, "time", SimpleNamespace(monotonic=itertools.count(step=1000).__next__))
    outage = [(503, {"error": "no leader"})] * 3
    answers = {
        "/v1/changes": [*outage, (200, MERGED | {"commit": "a"})],
        "/v1/changes/7/revert": [(404, {"error": "none"}), *outage, (200, MERGED | {"commit": "a"})],
        "/v1/retries": [*outage, (200, {"changes": [MERGED | {"commit": "a"}], "skipped": []})],
    }
    result = await ask(f"{command} --wait", answers)
    assert result.exit_code == 0, result.output


async def test_a_revert_that_merged_before_it_was_sent_again_is_no_refusal(ask):
    merged, refusal = (200, MERGED | {"commit": "a"}), (409, {"error": "there is nothing to revert"})
    lost = [(404, {"error": "none"}), (502, "<html>"), refusal, merged]
    assert (await ask("revert 7 --wait", {"/v1/changes/7/revert": lost})).exit_code == 0
    result = await ask("revert 7 --wait", {"/v1/changes/7/revert": [merged, refusal, merged]})
    assert result.exit_code == 1 and "nothing to revert" in result.output


async def test_the_timeout_ends_a_read_that_gets_no_answer(ask):
    answers = {"/v1/changes": [(201, QUEUED)], "/v1/changes/1": [(SILENCE, "")]}
    async with asyncio.timeout(client.ATTEMPT_SECONDS / 3):
        result = await ask(f"approve {'a' * 40} --timeout 1 --json", answers)
    assert result.exit_code == 1 and "No verdict after 1 s" in result.output


async def test_waiting_ends_at_a_404_only_if_every_coordinator_gives_it(ask):
    unknown = 404, {"error": "no gate has that name"}
    for last, code in ((200, MERGED), 0), (unknown, 1):
        answers = {"/a/v1/changes/1": [unknown], "/b/v1/changes/1": [*[(503, {"error": "slow"})] * 2, last]}
        for each in "ab":
            answers |= {f"/{each}/healthz": [(200, {})], f"/{each}/v1/changes": [(201, QUEUED)]}
            answers[f"/{each}/openapi.json"] = [(404, {})]
        result = await ask(f"approve {'a' * 40} --wait", answers, ("/a", "/b"))
        assert result.exit_code == code, result.output


@pytest.mark.parametrize(
    ("rest", "code"),
    [
        *((rest, 2) for rest in ("T18.5Z", "T18:30.5", "T1830,5", "-08:00", "+01", "T18:00+01.5", "Z")),
        *((rest, 0) for rest in ("", "T18", "T18:30Z", "T18:30:15.5-08:00", "T1830+0100")),
    ],
)
async def test_a_time_that_would_be_misread_is_refused(ask, rest, code):
    result = await ask(f"pause --until 2037-12-24{rest}", {"/v1/pause": [(200, {"paused": "why"})]})
    assert result.exit_code == code, result.output


@pytest.mark.usefixtures("impatient")
async def test_an_unconfirmed_pause_is_repeated_from_another_home_by_its_key(
    ask, posted, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "first"))
    told = (await ask("pause --reason deploy", {"/v1/pause": [UNSAVED]})).output
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "second"))
    await ask(f"pause --reason deploy {told[told.index('--key') :]}", {"/v1/pause": [UNSAVED]})
    first, repeat = posted
    assert repeat == first
