"""Bad input gets a 4xx or one clear line, and changes nothing."""

import pytest

from tests.cluster.harness import refusal, until

UNKNOWN = "1234567890" * 4


@pytest.fixture(scope="module")
def commit(shared):
    return shared.project.branch("good")


@pytest.fixture
def api(shared, commit):
    api, project = shared.api, shared.project

    def state():
        kinds = {event["type"] for event in api.get("/v1/events?after=0")["events"]}
        refs = project.origin_git("for-each-ref", "--format=%(refname)").split()
        ours = [ref for ref in refs if not ref.startswith("refs/heads/")]
        return api.status()["queued"], api.status()["paused"], project.main, ours, "approved" in kinds

    until(lambda: not api.status()["paused"])
    before = state()
    yield api
    assert state() == before


@pytest.mark.parametrize(
    ("fields", "words"),
    [
        ({"commit": UNKNOWN}, UNKNOWN[:8]),
        ({"commit": "main"}, "commit"),
        ({"commit": "12345678"}, "commit"),
        ({"commit": "--upload-pack=true"}, "commit"),
        ({"commit": UNKNOWN + "\n"}, "commit"),
        ({"commit": 7}, "commit"),
        ({"ref": "--upload-pack=true"}, "ref"),
        ({"key": ""}, "key"),
        ({"key": "k" * 5000}, "key"),
        ({"title": "t" * 50_000}, "title"),
        ({"after": 999}, "999"),
        ({"after": 2**70}, "after"),
        ({"after": "first"}, "after"),
        ({"afterr": 1}, "afterr"),
    ],
    ids=lambda value: str(value)[:30],
)
def test_a_bad_approval_is_refused_with_its_cause(api, commit, fields, words):
    status, body = api.ask("POST", "/v1/changes", {"commit": commit, "key": "key"} | fields)
    assert 400 <= status < 500
    assert words in body["error"]


@pytest.mark.parametrize(
    "body",
    [b"", b"{", b"[]", b"{}", b"\xff\xfe", b'{"key": "\xff"}', b"[" * 20_000],
    ids=lambda body: repr(body[:12]),
)
def test_a_body_that_is_no_approval_is_refused(api, body):
    status, reply = api.ask("POST", "/v1/changes", body)
    assert (status, bool(reply["error"])) == (400, True)


def test_an_oversized_body_is_refused(api, commit):
    status, body = api.ask("POST", "/v1/changes", {"commit": commit, "key": "k", "title": "t" * 2**20})
    assert (status, bool(body["error"])) == (413, True)


def test_only_a_commit_that_main_lacks_and_shares_history_with_is_approved(api, shared):
    project = shared.project
    tree = project.git("rev-parse", "good^{tree}")
    orphan = project.git("commit-tree", tree, "-m", "No parent")
    project.git("push", "origin", f"{orphan}:refs/heads/orphan")

    replies = [
        api.ask("POST", "/v1/changes", {"commit": each, "key": each}) for each in (orphan, tree, project.root)
    ]

    assert [status // 100 for status, _ in replies] == [4, 4, 4]
    assert "history" in replies[0][1]["error"]
    assert replies[2][0] == 409


@pytest.mark.parametrize(
    ("method", "path"),
    [
        ("GET", "/v1/changes/999"),
        ("GET", "/v1/changes/abc"),
        ("GET", "/v1/changes/-1"),
        ("GET", "/v1/changes/" + "9" * 5000),
        ("GET", "/v1/changes/999/story"),
        ("GET", "/v1/changes?limit=many"),
        ("GET", "/v1/builds/999"),
        ("GET", "/v1/builds/999/log?shard=0"),
        ("GET", "/v1/events?after=x"),
        ("GET", "/v1/events?after=-5"),
        ("GET", "/v1/events?after=" + "9" * 30),
        ("GET", "/v1/nothing"),
        ("DELETE", "/v1/changes/999"),
        ("POST", "/v1/changes/999/promote"),
        ("PUT", "/v1/status"),
    ],
    ids=lambda value: value[:30],
)
def test_a_bad_address_gets_a_json_error(api, method, path):
    status, body = api.ask(method, path)
    assert (status // 100, bool(body["error"])) == (4, True)


RIGHTS = [
    ("GET", "/v1/changes/999", {"viewer", "approver", "admin"}),
    ("GET", "/v1/status", {"viewer", "approver", "admin"}),
    ("GET", "/v1/events?after=0", {"viewer", "approver", "admin"}),
    ("GET", "/v1/builds/999/log", {"viewer", "approver", "admin"}),
    ("POST", "/v1/changes", {"approver", "admin"}),
    ("DELETE", "/v1/changes/999", {"approver", "admin"}),
    ("POST", "/v1/changes/999/promote", {"admin"}),
    ("POST", "/v1/pause", {"admin"}),
    ("POST", "/v1/resume", {"admin"}),
    ("PUT", "/v1/machines/machine-1/drain", {"admin"}),
    ("DELETE", "/v1/machines/machine-1/drain", {"admin"}),
]


@pytest.mark.parametrize(("method", "path", "allowed"), RIGHTS)
def test_each_token_has_only_its_rights(api, shared, method, path, allowed):
    tokens = {right: shared.cluster.token(right) for right in ("viewer", "approver", "admin", "worker")}
    statuses = {right: api.ask(method, path, token=token)[0] for right, token in tokens.items()}
    api.ask("POST", "/v1/resume")
    api.ask("DELETE", "/v1/machines/machine-1/drain")
    until(lambda: not api.status()["paused"])

    assert {right for right, status in statuses.items() if status != 403} == allowed
    assert not {401, 500} & set(statuses.values())
    assert [api.ask(method, path, token=token)[0] for token in ("", "wrong", "é")] == [401] * 3


@pytest.mark.parametrize(
    ("arguments", "words"),
    [
        (["approve", "no-such-branch"], "no-such-branch"),
        (["approve", "--", "--all"], "--all"),
        (["approve", UNKNOWN], UNKNOWN[:8]),
        (["show", "999"], "999"),
        (["logs", "999"], "999"),
        (["withdraw", "999"], "999"),
        (["drain", "no-such-machine"], "no-such-machine"),
    ],
)
def test_a_client_command_refuses_in_one_line(api, shared, arguments, words):
    environment = {"TOLLGATE_URL": ",".join(api.urls), "TOLLGATE_TOKEN": api.token}
    assert words in refusal(*arguments, cwd=shared.project.clone, **environment)


def test_a_wrong_token_or_no_gate_is_one_line(api, tmp_path):
    assert "token" in refusal("status", TOLLGATE_URL=api.urls[0], TOLLGATE_TOKEN="wrong")
    assert "http://" in refusal("status", TOLLGATE_URL="localhost:7400", TOLLGATE_TOKEN="any")
    assert "TOLLGATE_URL" in refusal("status")
    assert "tollgate up" in refusal("status", "--dir", tmp_path)


@pytest.mark.parametrize(
    ("settings", "options", "words"),
    [
        ("[queue]\nmax_cary = 1", [], "max_cary"),
        ("[queue]\nmax_carry = 'one'", [], "max_carry"),
        ("[queue\n", [], "line 1"),
        ("[repo]\nbranch = 'trunk'", [], "trunk"),
        ("[[jobs]]\nfailure_pattern = '('", [], "failure_pattern"),
        ("[[jobs]]\nrunner = 'shel'", [], "shel"),
        ("", ["--repo", "no-such-repository"], "no-such-repository"),
        ("", ["--repo=--upload-pack=true"], "url"),
        ("", ["--job", ""], "command"),
        ("", ["--shards", 3, "--workers", 2], "--workers"),
    ],
)
def test_up_refuses_bad_settings_and_creates_nothing(gate, project, tmp_path, settings, options, words):
    (tmp_path / "bad.toml").write_text(settings)
    line = gate.refusal(
        "up", "--repo", project.origin, "--job", "true", "--config", tmp_path / "bad.toml", *options
    )
    assert words in line
    assert not gate.folder.exists()


def test_up_refuses_a_repository_with_a_work_tree_or_no_job(gate, project):
    assert "bare" in gate.refusal("up", "--repo", project.clone, "--job", "true")
    assert "--job" in gate.refusal("up", "--repo", project.origin)
    assert not gate.folder.exists()


@pytest.mark.parametrize("command", [["sim"], ["bench", "--speed", "100"]])
def test_a_bad_workload_line_is_named(tmp_path, command):
    header = (
        '{"workload": "w", "seed": 1, "workers": 4, "shards": 1, "run_minutes": 1, "run_spread": 0,'
        ' "flake_rate": 0, "flaky_tests": 1, "test_names": true, "components": 2, "files": 2, "slots": 2}'
    )
    good = '{"at": 1, "approve": "c1", "author": "a", "edits": [[0, 0, 0]]}'
    (tmp_path / "w.jsonl").write_text(f'{header}\n{good}\n{{"at": 2, "aprove": "c2"}}\n')
    line = refusal(*command, "w.jsonl", cwd=tmp_path)
    assert "line 3" in line or "w.jsonl:3" in line
