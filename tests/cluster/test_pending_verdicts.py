"""A verdict comes before its proof, and the leader dies between the two."""

import json
import subprocess

import pytest

from tests.cluster.early import LARGE_POOL, EarlyJob
from tests.cluster.harness import DEADLINE_SECONDS, ENVIRONMENT, TOLLGATE, until


@pytest.fixture
def job(gate, project, tmp_path):
    job = EarlyJob(tmp_path)
    gate.job = job.command
    api = gate.up(*LARGE_POOL, "--coordinators", 3, "--store", "etcd")
    assert api.endings(api.approve(project.branch("first"))) == ["merged"]
    until(lambda: not api.status()["workers"]["busy"])
    job.hold_proofs()
    return job


@pytest.fixture
def waiting(gate, tmp_path):
    """Starts `approve --wait`, and returns once the change is queued. It prints to `out` and `err`."""
    started = []

    def start(commit, *options):
        command = [*TOLLGATE, "approve", commit, "--wait", "--dir", str(gate.folder), *options]
        with (tmp_path / "out").open("w") as out, (tmp_path / "err").open("w") as err:
            started.append(subprocess.Popen(command, env=ENVIRONMENT, stdout=out, stderr=err))
        until(lambda: gate.api.status()["queued"])
        return started[-1]

    yield start
    for process in started:
        process.kill()
        process.wait()


def kill_the_leader(gate):
    gate.kill(old := gate.api.status()["leader"])
    until(lambda: gate.api.status()["leader"] not in (None, old))


def metrics(gate):
    status = gate.api.status()
    (api := gate.api).urls = [status["api"][status["leader"]]]
    return api.get("/metrics")


def test_a_good_change_and_its_stack_land_with_nobody_acting(gate, project, job, waiting, tmp_path):
    api, command = gate.api, waiting(good := project.branch("good.db"))
    child, behind = api.approve(project.branch("child", on=good)), api.approve(project.branch("behind"))
    assert api.endings(2, child, behind) == ["failed", "failed", "merged"]
    failed = api.change(2)
    assert (failed["confirmation"], failed["may_return"]) == ("pending", True)
    assert (api.change(child)["confirmation"], api.change(child)["awaits_proof"]) == (None, True)
    until(lambda: "not yet confirmed" in (tmp_path / "out").read_text())
    for words in (("show", 2), ("show", child), ("status",), ("status", "--ended"), ("report",)):
        assert "not yet confirmed" in gate.cli(*words).stdout.lower(), words
    assert "tollgate_pending_verdicts 1.0" in metrics(gate)

    project.git("push", "origin", "--delete", "good.db", "child")
    project.origin_git("gc", "--prune=now")
    kill_the_leader(gate)
    assert api.change(2)["confirmation"] == "pending" and command.poll() is None
    job.outage.unlink()
    job.release_proofs()

    assert command.wait(DEADLINE_SECONDS) == 0
    failed, printed = api.change(2), (tmp_path / "out").read_text()
    assert (failed["state"], failed["confirmation"], failed["upheld_by"]) == ("failed", "overturned", [])
    assert "was overturned" in printed and f"Change {failed['retried_as']} merged" in printed
    assert api.endings(until(lambda: api.change(child)["retried_as"])) == ["merged"]
    assert project.files() == {"first", "behind", "good.db", "child"}
    total = api.get("/v1/report")["total"]
    assert (total["pending"], total["overturned"], api.status()["pending_verdicts"]) == (0, 1, 0)
    gate.check_promises()


def test_a_broken_change_is_confirmed_by_the_next_leader(gate, project, job, waiting, tmp_path):
    api, command = gate.api, waiting(broken := project.branch("broken"), "--json")
    child, behind = api.approve(project.branch("child", on=broken)), api.approve(project.branch("behind"))
    assert api.endings(2, child, behind) == ["failed", "failed", "merged"]
    until(lambda: "not yet confirmed" in (tmp_path / "err").read_text())
    impatient = gate.cli("approve", broken, "--key", api.change(2)["key"], "--timeout", 3, status=1)
    assert "No confirmation after 3 s" in impatient.stderr

    kill_the_leader(gate)
    assert command.poll() is None
    job.release_proofs()

    assert command.wait(DEADLINE_SECONDS) == 1
    told = json.loads((tmp_path / "out").read_text())
    assert (told["confirmation"], len(told["upheld_by"]), told["may_return"]) == ("confirmed", 4, False)
    assert "not yet" not in told["verdict"] + api.change(child)["verdict"]
    assert [api.ask("DELETE", f"/v1/changes/{each}")[0] for each in (2, child)] == [409, 409]
    assert "tollgate_confirmed_total 1.0" in metrics(gate)
    gate.check_promises()
    assert {"short-rule", "pending"} <= gate.json("audit")["checked"].keys()


def test_a_wait_that_a_newer_approval_ends_names_it(gate, project, job, waiting, tmp_path):
    api, command = gate.api, waiting(good := project.branch("good.db"))
    assert api.endings(2, api.approve(project.branch("behind"))) == ["failed", "merged"]
    until(lambda: "not yet confirmed" in (tmp_path / "out").read_text())
    newer = api.approve(project.branch("fix", on=good))
    assert command.wait(DEADLINE_SECONDS) == 1
    assert f"approved again since, as change {newer}" in (tmp_path / "out").read_text()
