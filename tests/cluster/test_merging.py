"""From an approval to its verdict, with real jobs."""

import json
import shlex
import sys
from pathlib import Path

import pytest

from tests.cluster.harness import ROOT, Gate, Project, run, until

# Otherwise it would stay to delete the temporary files of earlier runs of the whole suite.
OWN_TEMP = "--basetemp=.git/pytest"
SUITE = f"PYTHONPATH=src {shlex.quote(sys.executable)} -m pytest -q -p no:cacheprovider {OWN_TEMP} tests"
NEW_TEST = """
from tollgate.runtime import tokens

def test_a_folder_is_made(tmp_path):
    tokens.create_tokens(tmp_path / "new")
    assert (tmp_path / "new").is_dir()
"""


@pytest.mark.parametrize("policy", ["classic", "wide", "scouted"])
def test_of_two_changes_that_pass_apart_and_fail_together_the_later_is_rejected(tmp_path, policy):
    """The project is Tollgate's own source, with one module of its tests."""
    paths = [*(ROOT / "src").rglob("*.py"), ROOT / "tests" / "test_tokens.py"]
    files = {str(path.relative_to(ROOT)): path.read_text() for path in paths}
    project = Project(tmp_path, files | {".gitignore": "__pycache__\n"})
    gate = Gate(tmp_path, project)
    gate.job += f" && {SUITE}"
    renamed = {name: text.replace("create_tokens", "make_tokens") for name, text in files.items()}
    rename = project.branch("rename", renamed)
    caller = project.branch("caller", {"tests/test_folder.py": NEW_TEST})
    run(["sh", "-c", SUITE], project.clone)
    try:
        api = gate.up("--policy", policy, settings="[[jobs]]\nfailure_pattern = '^FAILED (?P<test>\\S+)'")
        gate.hold()
        first, second, third = (api.approve(commit) for commit in (rename, caller, project.branch("notes")))
        gate.release()

        assert api.endings(first, second, third) == ["merged", "failed", "merged"]
        failed = api.change(second)
        assert failed["reason"] == "tests"
        assert api.get(f"/v1/builds/{failed['build']}")["state"] == "failed"
        assert "has no attribute 'create_tokens'" in gate.cli("logs", second).stdout
        assert "tests/test_folder.py::test_a_folder_is_made" in gate.cli("show", second).stdout
        assert "tests/test_folder.py" not in project.files()
        deciding = api.get(f"/v1/builds/{api.change(third)['build']}")
        assert deciding["tree"] == project.origin_git("rev-parse", "main^{tree}")
        gate.check_promises()
    finally:
        gate.down()


def test_a_conflict_names_its_paths_and_a_child_fails_with_its_parent(gate, project):
    api = gate.up()
    ours, theirs = (project.branch(name, {"same.txt": name}) for name in ("ours", "theirs"))
    child = project.branch("child", on=theirs)
    gate.hold()
    changes = [api.approve(commit) for commit in (ours, theirs, child)]
    gate.release()

    assert [api.verdict(number)["reason"] for number in changes] == [None, "conflict", "parent"]
    assert "same.txt" in gate.cli("show", changes[1]).stdout
    assert project.files() == {"same.txt"}
    gate.check_promises()


def test_a_job_gets_its_shard_and_tree_and_no_secret(gate, project, tmp_path):
    gate.job = "HEAD_TREE=$(git rev-parse 'HEAD^{tree}') env"
    gate.job += f" >{tmp_path}/seen-$TOLLGATE_BUILD-$TOLLGATE_SHARD"
    gate.cli(
        "up", "--repo", project.origin, "--job", gate.job, "--shards", 2, TOLLGATE_TOKEN="the-operators-own"
    )
    build = gate.api.verdict(gate.api.approve(project.branch("a")))["build"]

    tree = project.origin_git("rev-parse", "main^{tree}")
    secrets = [path.read_text().strip() for path in (gate.folder / "tokens").iterdir()]
    for shard in (0, 1):
        seen = (tmp_path / f"seen-{build}-{shard}").read_text()
        assert {f"TOLLGATE_TREE={tree}", f"HEAD_TREE={tree}", "TOLLGATE_SHARDS=2"} <= set(seen.splitlines())
        assert not [secret for secret in (*secrets, "the-operators-own") if secret in seen]


def test_squashing_keeps_history_linear_and_a_childs_undoing_of_its_parent(gate, project):
    api = gate.up(settings='[repo]\nmerge_method = "squash"')
    parent = project.branch("parent", {"README": "changed\n", "feature": "new\n"})
    child = project.branch("child", {"README": "start\n"}, on=parent)

    assert api.endings(api.approve(parent)) == ["merged"]
    assert api.endings(api.approve(child), api.approve(project.branch("other"))) == ["merged"] * 2

    assert project.origin_git("log", "--format=%an", f"{project.root}..main").split() == ["Author"] * 3
    assert project.origin_git("rev-list", "--merges", "main") == ""
    assert project.origin_git("show", "main:README") == "start"
    assert project.files() == {"feature", "other"}
    assert api.ask("POST", "/v1/changes", {"commit": parent, "key": "again"})[0] == 409
    gate.check_promises()


def test_a_dry_run_builds_and_never_moves_main(gate, project):
    api = gate.up(settings="[repo]\ndry_run = true")
    change = api.approve(project.branch("a"))

    until(lambda: any(api.get(f"/v1/builds/{build}")["state"] == "passed" for build in gate.change_runs()))

    assert "dry run" in gate.cli("status").stdout.lower()
    assert api.change(change)["state"] != "merged"
    gate.cli("down")
    assert project.main == project.root


def test_a_changed_job_voids_the_builds_of_the_old_one(gate, project):
    api = gate.up("--policy", "classic")
    gate.hold()
    change = api.approve(project.branch("a"))
    old_build = gate.chain_builds(1)[change]

    gate.cli("up", "--job", "test ! -e a")
    gate.release()

    assert api.verdict(change)["state"] == "failed"
    assert api.get(f"/v1/builds/{old_build}")["state"] == "cancelled"
    assert project.main == project.root
    gate.check_promises()


def test_an_urgent_change_lands_while_paused_and_the_others_keep_their_order(gate, project):
    api = gate.up()
    gate.cli("pause", "--reason", "an incident")
    *waiting, fix = (api.approve(project.branch(name)) for name in ("a", "b", "fix"))

    gate.cli("promote", fix, "--urgent")

    assert api.verdict(fix)["state"] == "merged"
    assert "an incident" in api.status()["paused"]
    assert project.files() == {"fix"}
    assert api.change(waiting[0])["position"] < api.change(waiting[1])["position"]
    gate.cli("resume")
    assert api.endings(*waiting) == ["merged"] * 2
    gate.check_promises()


def test_up_without_a_repository_makes_one_to_try(gate, project):
    origin = gate.json("up")["origin"]
    manifest = json.loads((gate.folder / "cluster.json").read_text())
    project.git("remote", "set-url", "origin", origin)
    project.git("fetch", "origin")
    project.branch("first", on="origin/main")

    assert gate.json("approve", "first", "--wait")["state"] == "merged"
    assert manifest["origin"] == origin
    assert {node["role"] for node in manifest["nodes"]} == {"git", "cell", "coordinator", "worker"}
    assert all(Path(node["dir"]).is_dir() for node in manifest["nodes"])
    gate.check_promises()


def test_a_ref_is_only_shown_even_if_it_reads_as_a_refspec(gate, project):
    api = gate.up()
    refspec = "main:refs/heads/other"

    change = api.verdict(api.approve(project.branch("a"), ref=refspec))

    assert (change["state"], change["ref"]) == ("merged", refspec)
    assert not project.origin_git("for-each-ref", "refs/heads/other")
