"""`tollgate login`, a provider and a running gate."""

import asyncio
import json
import os
import signal
import subprocess
import urllib.request
from pathlib import Path

import pytest

from tests.cluster.harness import ENVIRONMENT, TOLLGATE, Api, Gate, Project, refusal, tollgate, until
from tests.signin.provider import consent, running_provider
from tollgate.local.ports import reserve_url


@pytest.fixture
def gate(tmp_path):
    gate = Gate(tmp_path, Project(tmp_path))
    yield gate
    gate.down()


def log_in(name, url, folder):
    env = ENVIRONMENT | {"TOLLGATE_URL": url, "XDG_CONFIG_HOME": str(folder / name), "BROWSER": "true"}
    pipe = subprocess.PIPE
    command = subprocess.Popen([*TOLLGATE, "login", "--json"], env=env, stdout=pipe, stderr=pipe, text=True)
    try:
        consent(command.stderr.readline().split()[-1], name)
        return "".join(command.communicate())
    finally:
        command.kill()


def children_of(pid):
    return [
        int(each)
        for file in Path(f"/proc/{pid}/task").glob("*/children")
        for each in file.read_text().split()
    ]


def test_check_says_that_the_provider_does_not_answer(tmp_path):
    oidc = f'[oidc]\nissuer = "{reserve_url()}"\nclient_id = "gate"\nadmins = ["ops"]'
    (file := tmp_path / "file").write_text(f'[repo]\nurl = "{tmp_path}"\n[[jobs]]\ncommand = "true"\n{oidc}')
    last = json.loads(tollgate("check", "--config", file, "--json", status=1).stdout)[-1]
    assert (last["name"], last["ok"]) == ("sign-in", False)


def test_people_sign_in_act_under_their_names_and_outlast_the_provider(gate, tmp_path):
    def as_(name, coordinator=1):
        return {"TOLLGATE_URL": api.urls[coordinator], "XDG_CONFIG_HOME": str(tmp_path / name)}

    def login(name):
        return log_in(name, api.urls[0], tmp_path)

    with running_provider(tmp_path) as provider:
        api = provider.serve(gate, "--workers", 2, "--coordinators", 2)
        assert "tollgate login" in refusal("status", **as_("bob"))
        assert "guest@example.com is in none of the groups" in login("guest")
        tokens = {name: json.loads(login(name))["token"] for name in ("vera", "author", "bob", "ada")}
    assert {each.stat().st_mode & 0o777 for each in (tmp_path / "bob").rglob("http*")} == {0o600}
    status, answer = api.send("POST", "/v1/sign-in", {"redirect_uri": api.urls[0]})
    assert status == 503 and "sign-in provider" in answer["error"]

    gate.hold()
    change = api.approve(gate.project.branch("one"))
    assert "needs the approver right" in refusal("withdraw", change, **as_("vera"))
    assert "neither wrote nor approved" in refusal("withdraw", change, **as_("bob"))
    assert "needs the admin right" in refusal("pause", **as_("bob"))
    assert Api(api.urls, tokens["ada"]).send("POST", "/v1/checks", {})[0] == 403
    tollgate("withdraw", change, **as_("author"))
    assert api.change(change)["withdrawn_by"] == "author@example.com"
    gate.release()
    [again] = json.loads(tollgate("retry", change, "--json", **as_("ada")).stdout)
    assert (api.endings(again["id"]), again["approved_by"]) == (["merged"], "ada@example.com")

    tollgate("logout", **as_("ada", 0))
    assert "tollgate login" in refusal("status", **as_("ada"))
    for url in api.urls:
        assert Api([url], tokens["ada"]).ask("GET", "/v1/me")[0] == 401
        assert Api([url], tokens["ada"]).ask("POST", "/v1/pause", {})[0] == 401
        until(lambda url=url: Api([url], tokens["ada"]).send("GET", "/v1/status")[0] == 401)
    tollgate("status", **as_("bob"))


def test_someone_whom_the_provider_removes_is_refused_at_once_at_any_coordinator(gate, tmp_path):
    with running_provider(tmp_path) as provider:
        api = provider.serve(gate, "--workers", 1, "--coordinators", 2, "--store", "etcd")
        for url in api.urls:
            ada = Api([url], json.loads(log_in("ada", url, tmp_path))["token"])
            assert ada.ask("POST", "/v1/pause", {"reason": url})[0] == 200
            to_provider = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            to_provider.open(f"{provider.url}/users/ada/revoke-tokens", b"").close()
            status, answer = ada.ask("POST", "/v1/pause", {"reason": "once removed"})
            assert status == 401 and "provider has ended" in answer["error"]
    assert [each["reason"] for each in api.status()["pauses"]] == api.urls


def test_a_restore_ends_every_sign_in(gate, tmp_path):
    with running_provider(tmp_path) as provider:
        api = provider.serve(gate, "--workers", 1)
        ada = Api(api.urls, json.loads(log_in("ada", api.urls[0], tmp_path))["token"])
        config = ("--config", gate.folder / "tollgate.toml")
        tollgate("store", "backup", tmp_path / "backup", *config)
        gate.cli("down")
        gate.cli("up")
        assert ada.get("/v1/me")["right"] == "admin"
        gate.cli("down")
        tollgate("store", "restore", tmp_path / "backup", "--replace", "--take-over", *config)
        gate.cli("up")
        status, answer = ada.ask("GET", "/v1/me")
        assert status == 401 and "a restore" in answer["error"]
        until(lambda: api.status()["pauses"])
        assert Api(api.urls, json.loads(log_in("ada", api.urls[0], tmp_path))["token"]).get("/v1/me")


def test_an_admin_whom_their_own_take_over_signs_out_is_told_what_to_do(gate, tmp_path):
    with running_provider(tmp_path) as provider:
        api = provider.serve(gate, "--workers", 1)
        ada = {"TOLLGATE_URL": api.urls[0], "XDG_CONFIG_HOME": str(tmp_path / "ada")}
        config = ("--config", gate.folder / "tollgate.toml")
        tollgate("store", "backup", tmp_path / "backup", *config)
        # The backup falls some epochs behind, so the leader that takes over steps down before it answers.
        for _ in range(3):
            gate.cli("down")
            gate.cli("up")
        api.endings(api.approve(gate.project.branch("one")))
        gate.cli("down")
        for file in list(gate.folder.rglob("store.sqlite*")):
            file.unlink()
        tollgate("store", "restore", tmp_path / "backup", *config)
        asyncio.run(gate.cluster.start(gate.cluster.nodes()))
        until(lambda: api.status()["other_gate"])
        log_in("ada", api.urls[0], tmp_path)

        told = refusal("take-over", **ada)
        assert "most likely taken over" in told and "`tollgate login`" in told and "`tollgate status`" in told
        # A command that never had a sign-in has done nothing.
        assert refusal("take-over", **ada) == "Error: your sign-in has ended: run `tollgate login`"
        until(lambda: "caught up" in (api.status()["paused"] or ""))
        log_in("ada", api.urls[0], tmp_path)
        assert "caught up" in tollgate("status", **ada).stdout


def test_while_the_store_is_silent_a_session_learns_only_that(gate, tmp_path):
    with running_provider(tmp_path) as provider:
        api = provider.serve(gate, "--workers", 1, "--store", "etcd")
        person = Api(api.urls, json.loads(log_in("vera", api.urls[0], tmp_path))["token"])
    members = [node.pid for node in gate.cluster.nodes() if node.role == "store"]
    frozen = [*members, *(child for pid in members for child in children_of(pid))]
    try:
        for pid in frozen:
            os.kill(pid, signal.SIGSTOP)
        assert person.send("GET", "/v1/me")[0] == 503
        code, status = person.send("GET", "/v1/status")
        assert (code, status["leader"], status["main"]) == (200, None, None) and "store" in status["paused"]
    finally:
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
    assert person.get("/v1/me")["right"] == "viewer"
