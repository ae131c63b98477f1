"""Tries on a running gate: through the command and the API, with real workers and real seals."""

import json
import socket
import uuid
from pathlib import Path

import pytest

from tests.cluster.harness import Api, until

# The change's own script is the job, so each try says what it checks.
RUN_PROBE = "[ ! -e probe.sh ] || sh probe.sh"
JOB = '[[jobs]]\nsecrets = ["PLAIN_NAME"]\ntest_pattern = "FAILED (?P<test>.+)"\n'


def ask(api, commit, token=None, key=None):
    return api.ask("POST", "/v1/tries", {"commit": commit, "key": key or uuid.uuid4().hex}, token)


def reaches(api, id, *states):
    return until(lambda: (view := api.get(f"/v1/tries/{id}"))["state"] in states and view)


def result(api, id):
    return reaches(api, id, "passed", "failed", "cancelled", "lost")


def up(gate, *options, settings="", **env):
    (file := gate.folder.parent / "settings.toml").write_text(settings)
    gate.cli("up", "--repo", gate.project.origin, "--job", RUN_PROBE, "--config", file, *options, **env)
    return gate.api


def test_a_try_is_built_on_todays_main_reports_as_a_verdict_does_and_lands_nothing(gate, project):
    api = up(gate, "--workers", 2, settings=JOB)
    assert api.endings(api.approve(project.branch("landed"))) == ["merged"]
    main = project.main
    project.branch("good", {"probe.sh": 'test -e landed && test "$TOLLGATE_KIND" = try'})
    assert f"It passed on main at {main[:12]}" in gate.cli("try", "good", "--wait").stdout

    project.branch("bad", {"probe.sh": "echo FAILED test_a; echo FAILED test_b; echo the reason; exit 1"})
    said = gate.cli("try", "bad", "--wait", status=1).stdout
    assert {"Failed test: test_a", "Failed test: test_b", "    the reason"} <= {*said.split("\n")}
    bad, good = gate.json("tries")
    assert (bad["state"], sorted(bad["tests"]), good["state"]) == ("failed", ["test_a", "test_b"], "passed")
    assert "the reason" in gate.cli("logs", "--try", bad["id"]).stdout

    clash = gate.json("try", project.branch("clash", {"landed": "otherwise\n"}), "--wait", status=1)
    assert (clash["state"], clash["reason"], clash["conflicts"]) == ("failed", "conflict", ["landed"])
    assert "already in main" in gate.refusal("try", main)
    assert "push it first" in gate.refusal("try", project.branch("local", push=False))
    assert (project.main, api.status()["queued"]) == (main, 0)
    assert not [ref for ref in project.origin_git("for-each-ref").split("\n") if good["commit"] in ref][1:]
    gate.check_promises()


def test_tries_need_the_right_to_approve_and_are_bounded_for_each_person(gate, project):
    api = up(gate, "--workers", 1, settings="[tries]\nper_person = 2\n")
    (gate.folder / "tokens/approver").write_text("anns # name: ann\nbobs # name: bob\n")
    viewer = (gate.folder / "tokens/viewer").read_text().strip()
    commit = project.branch("slow", {"probe.sh": "sleep 600"})
    assert ask(api, commit, viewer)[0] == 403
    (status, first), (again, same) = (ask(api, commit, "anns", "one") for _ in range(2))
    assert (status, again, same["id"]) == (201, 200, first["id"])
    assert ask(api, project.branch("other"), "anns", "one")[0] == 409
    assert [ask(api, commit, token)[0] for token in ("anns", "anns", "bobs")] == [201, 429, 201]
    assert api.ask("DELETE", f"/v1/tries/{first['id']}", token="bobs")[0] == 403
    assert api.ask("DELETE", f"/v1/tries/{first['id']}", token="anns")[1]["state"] == "cancelled"
    assert ask(api, commit, "anns")[0] == 201


def test_a_try_gives_way_to_the_queue_and_outlasts_its_leader(gate, project, tmp_path):
    settings = f'[tries]\nshow = ["{tmp_path}"]\n'
    api = up(gate, "--workers", 1, "--coordinators", 2, settings=settings)
    starts, go = tmp_path / "starts", tmp_path / "go"
    starts.touch()
    wait = f"echo $TOLLGATE_BUILD >>{starts}; until [ -e {go} ]; do sleep 0.1; done; test -e urgent"
    id = ask(api, project.branch("slow", {"probe.sh": wait}))[1]["id"]
    until(starts.read_text)
    assert api.endings(api.approve(project.branch("urgent"))) == ["merged"]
    # A run that began before the landing is on the old main.
    until(lambda: str(reaches(api, id, "running")["build"]["id"]) in starts.read_text().split()[1:])
    runs = starts.read_text()
    gate.kill(api.status()["leader"])
    run = reaches(api, id, "running")["build"]
    go.touch()
    ended = result(api, id)
    assert ended["state"] == ("passed" if run["base"] == project.main else "failed")
    assert (ended["build"]["id"], starts.read_text()) == (run["id"], runs)
    gate.check_promises()


def reach(family, address):
    return f"python3 -c 'import socket; socket.socket({family}).connect({json.dumps(address)})'"


def test_a_try_gets_only_the_secrets_paths_and_services_that_are_named_for_tries(gate, project, tmp_path):
    named, listed = tmp_path / "named", tmp_path / "listed"
    for folder in (named, listed):
        folder.mkdir()
        (folder / "file").write_text("text\n")
    (key := named / "key").write_text("a-secret-key\n")
    with (
        socket.create_server(("127.0.0.1", 0)) as open_port,
        socket.create_server(("127.0.0.1", 0)) as shut_port,
        socket.create_server(str(named / "s"), family=socket.AF_UNIX),
        socket.create_server(str(listed / "s"), family=socket.AF_UNIX),
        socket.create_server(abstract := f"\0{uuid.uuid4().hex}", family=socket.AF_UNIX),
    ):
        ports = [each.getsockname()[1] for each in (open_port, shut_port)]
        checks = {
            "named-secret": 'test "$FOR_TRIES_TOKEN"',
            "ordinary-variable": 'test "$ORDINARY"',
            "toolchains-variable": 'test "$JAVA_HOME"',
            "named-path": f"cat {named}/file",
            "named-socket": reach(1, f"{named}/s"),
            "named-port": f"bash -c ': </dev/tcp/127.0.0.1/{ports[0]}'",
            "secret": 'test "$DEPLOY_TOKEN"',
            "listed-secret": 'test "$PLAIN_NAME"',
            "any-other-variable": 'test "$STRIPE_SK"',
            "login": 'test "$DATABASE"',
            "secret-file": 'grep -q . "$SIGNING_KEY_FILE"',
            "path": f"cat {listed}/file",
            "socket": reach(1, f"{listed}/s"),
            "abstract-socket": reach(1, abstract),
            "port": f"bash -c ': </dev/tcp/127.0.0.1/{ports[1]}'",
        }
        probe = "".join(f"{check} >/dev/null 2>&1 && echo has {name}\n" for name, check in checks.items())
        settings = f'{JOB}[tries]\nsecrets = ["FOR_TRIES_TOKEN"]\nshow = ["{named}"]\nports = [{ports[0]}]\n'
        settings += 'variables = ["ORDINARY"]\n'
        variables = dict.fromkeys(("FOR_TRIES_TOKEN", "ORDINARY", "DEPLOY_TOKEN", "PLAIN_NAME"), "a-value")
        variables |= {"JAVA_HOME": "/opt/java", "STRIPE_SK": "a-value"}
        variables |= {"DATABASE": "postgres://me:a-password@db/x", "SIGNING_KEY_FILE": str(key)}
        api = up(gate, "--workers", 1, settings=settings, **variables)
        commit = project.branch("probe", {"probe.sh": f"{probe}true\n"})

        def has(*what):
            lines = gate.cli("logs", *what).stdout.split("\n")
            return [line.removeprefix("has ") for line in lines if line.startswith("has ")]

        assert has("--try", gate.json("try", commit, "--wait")["id"]) == [*checks][:6]
        assert api.endings(change := api.approve(commit)) == ["merged"]
        assert has(change) == [*checks]


def test_a_try_leaves_nothing_that_a_deciding_build_can_read(gate, project, tmp_path):
    caches = [".cache/go-build", ".cache/pip", "go/pkg", ".cargo/git", ".npm", ".cache/ccache"]
    home = Path(tmp_path, "home")
    for name in caches[:3]:
        (home / name).mkdir(parents=True)
        (home / name / "the-machines").touch()
    places = " ".join([*(f"~/{name}" for name in caches), "~", "/tmp", "/var/tmp", "/dev/shm", ".", ".git"])
    (shown := tmp_path / "shown").mkdir()
    api = up(gate, "--workers", 1, HOME=str(home), XDG_CACHE_HOME="", TOLLGATE_SHOW=str(shown))
    plant = f"for at in {places} {shown}; do mkdir -p $at; echo x >$at/planted || exit; done"
    plant += "; ls ~/go/pkg/the-machines"
    tried = project.branch("plant", {"probe.sh": plant, "marker": uuid.uuid4().hex})
    marker = project.git("rev-parse", "HEAD:marker")
    gate.cli("try", tried, "--wait")
    gate.cli("try", project.branch("again", {"probe.sh": "! ls ~/.cache/go-build/planted"}), "--wait")
    search = f"for at in {places} {shown}; do ! ls $at/planted || exit; done; ! git cat-file -e {marker}"
    assert api.endings(api.approve(project.branch("search", {"probe.sh": search}))) == ["merged"]
    assert not [*home.glob("**/planted")]


def test_a_gate_whose_workers_cannot_seal_refuses_tries(gate, project):
    up(gate, "--workers", 1, "--no-isolation")
    assert "no worker can seal one: isolation is off" in gate.refusal("try", project.branch("any"))


def test_a_job_that_is_not_sealed_is_sealed_for_a_try(gate, project, tmp_path):
    up(gate, "--workers", 1, settings="[[jobs]]\nsealed = false\n")
    gate.cli("try", project.branch("probe", {"probe.sh": f"mkdir -p {tmp_path}/written"}), "--wait")
    assert not (tmp_path / "written").exists()


def test_each_gate_has_its_own_tries_which_give_way_to_any_other_gate(gate, project):
    project.git("push", "origin", "HEAD:refs/heads/release")
    api = up(gate, "--workers", 1, settings='[[gates]]\nname = "rel"\nbranch = "release"\n')
    release = Api([f"{url}/gates/rel" for url in api.urls], api.token)
    assert api.endings(api.approve(project.branch("only-on-main"))) == ["merged"]
    gate.cli("try", project.branch("quick", {"probe.sh": "! ls only-on-main"}), "--wait", "--gate", "rel")
    slow = ask(release, project.branch("slow", {"probe.sh": "sleep 600"}))[1]["id"]
    first = reaches(release, slow, "running")["build"]["id"]
    assert api.endings(api.approve(project.branch("urgent"))) == ["merged"]
    until(lambda: reaches(release, slow, "running")["build"]["id"] > first)
    assert gate.json("tries") == []
    assert gate.json("audit", "--gate", "rel")["checked"]["tries"]


JOBS_FILE = """
[[jobs]]
name = "code"
paths = ["src/**"]
command = 'echo "got:$OF_DOCS$OF_SERVER$OF_RELEASE:"; cat "$TOLLGATE_QUARANTINE"'

[[jobs]]
name = "docs"
paths = ["docs/**"]
secrets = ["OF_DOCS"]
command = "false"
"""
ALONE = """
repo.jobs_file = "jobs.toml"
job_limits.secrets = ["OF_SERVER", "OF_RELEASE"]
"""
# One of several gates must list the secrets of its jobs file in the server's too.
AMONG_OTHERS = """
repo.jobs_file = "jobs.toml"
job_limits.secrets = ["OF_SERVER", "OF_DOCS"]
gates = [{ name = "rel", branch = "release", jobs = [{ command = "true", secrets = ["OF_RELEASE"] }] }]
"""


@pytest.mark.parametrize("settings", [ALONE, AMONG_OTHERS], ids=["alone", "among others"])
def test_a_try_runs_those_of_mains_jobs_that_it_needs_and_gets_no_other_jobs_secret(
    gate, project, tmp_path, settings
):
    project.git("push", "origin", "HEAD:refs/heads/release")
    main = project.branch("jobs", {"jobs.toml": JOBS_FILE})
    project.git("push", "origin", f"{main}:refs/heads/main")
    (file := tmp_path / "settings.toml").write_text(settings)
    secrets = dict.fromkeys(("OF_DOCS", "OF_SERVER", "OF_RELEASE"), "a-value")
    gate.cli("up", "--repo", project.origin, "--config", file, "--workers", 2, **secrets)
    gate.cli("quarantine", "add", "test_flaky", "--file", "README", "--reason", "it is flaky")
    tried = gate.json("try", project.branch("code", {"src/a": "a"}, on=main), "--wait")
    assert [each["job"] for each in tried["build"]["shards"]] == ["code"]
    assert gate.cli("logs", "--try", tried["id"]).stdout.split("\n")[-3:] == ["got::", "test_flaky", ""]
    weaker = project.branch("weaker", {"jobs.toml": JOBS_FILE.replace("false", "true")}, on=main)
    assert tried["edited_jobs"] == []
    tried = gate.json("try", weaker, "--wait", status=1)
    assert "in job docs" in tried["summary"] and "own version of job docs is NOT tried" in tried["summary"]
    broken = project.branch("broken", {"jobs.toml": JOBS_FILE.replace("paths", "path")}, on=main)
    tried = gate.json("try", broken, "--wait", status=1)
    assert (tried["reason"], tried["build"]) == ("jobs_file", None) and "jobs.toml: " in tried["summary"]
    retiring = project.branch("retiring", {"jobs.toml": JOBS_FILE.replace('"OF_DOCS"', "")}, on=main)
    project.git("push", "origin", f"{retiring}:refs/heads/main")
    gate.cli("approve", project.branch("next", {"src/b": "b"}, on=retiring), "--wait")
    tried = gate.json("try", project.branch("later", {"src/c": "c"}, on=retiring), "--wait")
    assert "got::" in gate.cli("logs", "--try", tried["id"]).stdout


def test_what_one_job_names_as_secret_is_guarded_in_the_others(gate, project, tmp_path):
    (folder := tmp_path / "named").mkdir()
    (folder / "token").write_text("made-up-token\n")
    (file := tmp_path / "settings.toml").write_text(
        f'[[jobs]]\nname = "lint"\ncommand = "{RUN_PROBE}"\n'
        f'[[jobs]]\ncommand = "true {folder}/token"\nsecrets = ["LICENCE"]\n[tries]\nshow = ["{folder}"]\n'
    )
    gate.cli("up", "--repo", project.origin, "--config", file, "--workers", 2, LICENCE="made-up-licence")
    commit = project.branch("probe", {"probe.sh": f'echo "got:$LICENCE:$(cat {folder}/* 2>&-):"'})
    assert (
        "got:::" in gate.cli("logs", "--try", gate.json("try", commit, "--wait")["id"], "--shard", 0).stdout
    )
    assert gate.api.endings(change := gate.api.approve(commit)) == ["merged"]
    assert "got:***:***:" in gate.cli("logs", change, "--shard", 0).stdout
