"""Two real gates on one pool, each with the jobs of its own branch."""

import pytest

from tests.cluster.harness import Gate, Project, until

FILE = ".tollgate.toml"
SETTINGS = f"""
[repo]
jobs_file = "{FILE}"
[job_limits]
labels = ["gpu"]
secrets = ["PLAIN"]
[[gates]]
name = "release"
branch = "release"
"""
FIRST = "[[jobs]]\nname = 'first'\ncommand = 'echo it is $PLAIN.'\n"


@pytest.fixture(scope="module")
def gate(tmp_path_factory):
    folder = tmp_path_factory.mktemp("jobs-file")
    gate = Gate(folder, Project(folder, {FILE: FIRST}))
    gate.project.git("push", "origin", "HEAD:refs/heads/release")
    (settings := folder / "settings.toml").write_text(SETTINGS)
    try:
        gate.cli(
            "up", "--repo", gate.project.origin, "--config", settings, "--workers", 2, PLAIN="made-up-value"
        )
        yield gate
        gate.check_promises()
        gate.cli("audit", "--gate", "release")
    finally:
        gate.down()


def test_the_servers_secrets_are_masked_though_the_file_lists_none(gate):
    change = gate.json("approve", gate.project.branch("plain"), "--wait")
    log = gate.cli("logs", change["id"]).stdout
    assert "it is " in log and "it is ." not in log and "made-up-value" not in log


def test_an_edit_that_fills_the_pool_lands_on_its_own_branch_alone(gate):
    edit = gate.project.branch("edit", {FILE: FIRST.replace("first", "second") + "shards = 2\n"})
    gate.cli("approve", edit, "--wait", "--gate", "release")
    assert f"second, from {FILE}" in gate.cli("status", "--gate", "release").stdout
    assert gate.api.status()["jobs_file"]["jobs"] == ["first"]


@pytest.mark.parametrize(
    ("more", "lack"),
    [("labels = ['gpu']", "job first needs 1 with the label gpu"), ("shards = 3", "2 live, 3")],
)
def test_an_edit_that_the_pool_cannot_run_pauses_and_says_why(gate, more, lack):
    api = gate.api
    change = api.approve(gate.project.branch("large", {FILE: FIRST + more}))
    until(lambda: lack in (api.status()["paused"] or ""))
    gate.cli("withdraw", change)
    until(lambda: not api.status()["paused"])


@pytest.mark.parametrize(
    ("more", "lack"),
    [("labels = ['gpu']", "job rare needs 1 with the label gpu"), ("shards = 3", "job rare needs 3")],
)
def test_an_edit_that_deletes_a_job_with_no_workers_pauses_until_it_is_waived(gate, more, lack):
    api, project = gate.api, gate.project
    rare = f"\n[[jobs]]\nname = 'rare'\ncommand = 'true'\npaths = ['rare/**']\n{more}\n"
    project.git("fetch", "origin", "main")
    main = project.branch("rare", {FILE: FIRST + rare}, on="FETCH_HEAD")
    project.git("push", "origin", f"{main}:main")
    until(lambda: "rare" in api.status()["jobs_file"]["jobs"])
    change = api.approve(project.branch("without", {FILE: FIRST}, on=main))
    until(lambda: all(each in (api.status()["paused"] or "") for each in (lack, "tollgate waive")))
    gate.cli("waive", change, "--reason", "those workers are gone")
    until(lambda: api.status()["jobs_file"]["jobs"] == ["first"] and not api.status()["paused"])


def test_a_try_runs_mains_jobs_whatever_its_own_file_says(gate):
    gate.cli("try", gate.project.branch("tried", {FILE: "[[jobs]]\ncommand = 'false'\n"}), "--wait")


def test_a_local_copy_is_checked_against_the_running_gates_limits(gate, tmp_path):
    (copy := tmp_path / FILE).write_text(FIRST + "labels = ['prod']")
    assert "allows gpu" in gate.cli("check", copy, status=1).stdout
    copy.write_text(FIRST + "secrets = ['UNLISTED']")
    assert "from the other gates" in gate.cli("check", copy, status=1).stdout


def test_only_an_admin_waives_and_must_say_why(gate):
    api, path = gate.api, "/v1/changes/1/waive"
    assert api.ask("POST", path, {"reason": "why"}, gate.cluster.token("approver"))[0] == 403
    assert api.ask("POST", path, {"reason": " "})[0] == 400
