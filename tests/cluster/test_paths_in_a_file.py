"""`paths` and `voting = false` in a jobs file, under several gates, and through a restore."""

import pytest

from tests.cluster.harness import Api, Project, tollgate, until

JOBS = """
[[jobs]]
name = "docs"
paths = ["docs/**", "*.toml"]
command = "true"
[[jobs]]
name = "lint"
voting = false
paths = ["go/**"]
command = "false"
[[jobs]]
name = "go"
paths = ["go/**"]
command = "! test -e go/broken"
"""
FILE = '[repo]\njobs_file = "jobs.toml"\n'
RELEASE = """
[[gates]]
name = "rel"
branch = "release"
[[gates.jobs]]
name = "docs"
paths = ["docs/**"]
command = "true"
[[gates.jobs]]
name = "render"
paths = ["shaders/**"]
labels = ["gpu"]
command = "true"
"""


@pytest.fixture
def project(tmp_path):
    return Project(tmp_path, {"jobs.toml": JOBS})


def up(gate, settings):
    (file := gate.folder.parent / "settings.toml").write_text(settings)
    gate.cli("up", "--repo", gate.project.origin, "--config", file, "--workers", 4)
    return gate.api


def outcome(api, change):
    change = api.verdict(change)
    return change["state"], [each["job"] for each in api.get(f"/v1/builds/{change['build']}")["shards"]]


def advice(api, change):
    return [(each["job"], each["state"]) for each in api.change(change)["advice"]]


def test_no_edit_of_the_patterns_spares_itself_a_job(gate, project):
    api = up(gate, FILE)
    docs = api.approve(project.branch("docs/a"))
    assert outcome(api, docs) == ("merged", ["docs"])
    until(lambda: not advice(api, docs))
    assert "docs, lint (no vote), go" in gate.cli("status").stdout
    checked = tollgate("check", project.clone / "jobs.toml").stdout
    assert "on spare workers: lint" in checked
    assert "no file in this clone: go/** of job lint, go/** of job go" in checked
    comment = project.branch("comment", {"jobs.toml": f"# Why\n{JOBS}"})
    assert outcome(api, api.approve(comment)) == ("merged", ["docs", "go"])
    narrowed = JOBS.replace(
        'paths = ["go/**"]\ncommand = "! test -e go/broken"', 'paths = ["x"]\ncommand = "true"'
    )
    sly = project.branch("sly", {"jobs.toml": f"# Why\n{narrowed}", "go/broken": "\n"}, on=comment)
    assert api.endings(api.approve(sly)) == ["failed"]
    wider = project.branch("wider", {"jobs.toml": f"# Why\n{JOBS.replace('*.toml', 'site/**')}"}, on=comment)
    assert api.endings(api.approve(wider)) == ["merged"]
    assert outcome(api, api.approve(project.branch("site/a"))) == ("merged", ["docs"])
    gate.check_promises()
    assert gate.json("audit")["checked"]["jobs"]


def test_a_restore_keeps_which_jobs_ran(gate, project, tmp_path):
    api, config = up(gate, FILE), gate.folder / "tollgate.toml"
    tollgate("store", "backup", backup := tmp_path / "backup", "--config", config)
    code = api.approve(project.branch("go/a"))
    assert outcome(api, code) == ("merged", ["go"])
    until(lambda: advice(api, code) == [("lint", "failed")])
    gate.cli("down")
    tollgate("store", "restore", backup, "--replace", "--take-over", "--config", config)
    gate.cli("up")
    api = gate.api
    gate.cli("resume", until(lambda: api.status().get("pauses"))[0]["id"])
    assert outcome(api, code) == ("merged", ["go"])
    assert advice(api, code) in ([("lint", "failed")], [("lint", "lost")])
    assert outcome(api, api.approve(project.branch("docs/a"))) == ("merged", ["docs"])
    gate.check_promises()


def test_a_gate_that_lacks_a_label_keeps_its_share_for_builds_that_do_not_need_it(gate, project):
    project.git("push", "origin", "HEAD:refs/heads/release")
    main = up(gate, f"[[jobs]]\ncommand = '''{gate.job}'''\n{RELEASE}")
    release = Api([f"{url}/gates/rel" for url in main.urls], main.token)
    gate.hold()
    for commit in project.many_commits(6):
        main.approve(commit)
    until(lambda: main.status()["workers"]["busy"] >= 2)
    assert outcome(release, release.approve(project.branch("docs/a"))) == ("merged", ["docs"])
