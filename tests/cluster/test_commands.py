"""The client commands, as a developer meets them."""

import json
import subprocess

import pytest

from tests.cluster.harness import ENVIRONMENT, TOLLGATE, tollgate, until
from tollgate.cli.main import MODULES


@pytest.fixture
def gate(shared):
    yield shared
    shared.release()
    shared.check_promises()


def test_approve_takes_a_name_from_the_clone_and_wait_exits_by_the_verdict(gate):
    good = gate.project.branch("good")
    gate.project.branch("bad", {"broken": "the build is broken\n"})

    merged = gate.json("approve", "good", "--wait")
    failed = gate.cli("approve", "HEAD", "--wait", status=1)

    assert (merged["commit"], merged["merged_as"]) == (good, gate.project.main)
    assert (merged["title"], merged["ref"]) == ("Add good", "refs/heads/good")
    assert f"tollgate logs {merged['id'] + 1}" in failed.stdout
    assert gate.cli("logs", merged["id"] + 1).stdout == "testing\nthe build is broken\n"
    assert "| the build is broken" in gate.cli("show", merged["id"] + 1).stdout
    assert gate.json("logs", merged["build"], "--build")["shards"] == [
        {"shard": 0, "text": "testing\npassed\n"}
    ]
    assert "failed: tests" in gate.cli("status", "--ended").stdout
    assert "main" in gate.refusal("approve", "good")


def test_a_commit_that_was_not_pushed_is_refused_until_it_is(gate):
    gate.project.branch("local", push=False)
    assert "push" in gate.refusal("approve", "local")

    gate.project.git("push", "origin", "local")
    change = gate.json("approve", "local", "--key", "once", "--wait")

    assert gate.json("approve", "local", "--key", "once")["id"] == change["id"]


def test_a_later_push_to_the_branch_is_not_approved(gate):
    approved = gate.project.branch("moving")
    gate.hold()
    change = gate.json("approve", "moving")["id"]

    gate.project.branch("moving", {"unreviewed": "new\n"})
    gate.project.origin_git("gc", "--prune=now")
    gate.release()

    assert gate.api.verdict(change)["commit"] == approved
    assert {"moving", "unreviewed"} & gate.project.files() == {"moving"}


def test_a_wait_that_times_out_leaves_the_change_queued_until_it_is_withdrawn(gate):
    gate.project.branch("slow")
    gate.hold()

    change = gate.json("approve", "slow", "--wait", "--timeout", 0.5, status=1)

    assert change["state"] == gate.json("show", change["id"])["state"] == "queued"
    assert [each["id"] for each in gate.json("status")["changes"]] == [change["id"]]
    assert gate.json("status", "--author", "nobody")["changes"] == []
    assert "withdrawn" in gate.cli("withdraw", change["id"]).stdout
    assert "ended" in gate.refusal("promote", change["id"])


def test_logs_are_followed_while_the_job_runs(gate):
    gate.hold()
    change = gate.api.approve(gate.project.branch("followed"))
    command = [*TOLLGATE, "logs", "-f", str(change), "--dir", gate.folder]

    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=ENVIRONMENT) as follower:
        assert follower.stdout.readline() == "testing\n"
        gate.release()
        assert follower.stdout.read().endswith("passed\n")
    assert follower.returncode == 0


def test_other_peoples_text_is_never_a_command_to_the_terminal(gate):
    text = "[red]\x1b]0;title\x07 $(id) 日本\u202e"
    gate.hold()
    commit = gate.project.branch("odd", {"broken": text})
    change = gate.api.approve(commit, title=text + "\nforged line", author=text)
    shown = [gate.cli("pause", "--reason", text), gate.cli("status")]
    assert "$(id) ??" in gate.cli("status", PYTHONIOENCODING="latin-1").stdout
    gate.cli("resume")
    gate.release()
    until(lambda: gate.api.change(change)["state"] == "failed")
    shown += [gate.cli("show", change), gate.cli("logs", change)]

    for output in (done.stdout for done in shown):
        assert "[red]" in output and "$(id) 日本" in output
        assert not {"\x1b", "\x07", "\u202e"} & set(output)
        assert "\nforged" not in output
    assert json.loads(gate.cli("logs", change, "--json").stdout)["shards"][0]["text"].endswith(text)


@pytest.mark.parametrize("command", MODULES)
def test_every_command_has_help(command):
    assert tollgate(command, "--help").stdout.startswith(f"Usage: tollgate {command}")
