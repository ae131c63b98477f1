"""Trouble that no control meets fails a good change. Once it ends, the verdict is overturned."""

import pytest

from tests.cluster.harness import until
from tests.worker.content_server import LFS_ATTRIBUTES, content_server
from tests.worker.test_leftovers import needs_root, small_disk


def check_that_it_is_overturned(gate, good, end_trouble, reason="tests"):
    api = gate.api
    verdict = api.verdict(api.approve(good))
    assert (verdict["reason"], verdict["confirmation"]) == (reason, "confirmed")
    end_trouble()
    until(lambda: api.change(verdict["id"])["confirmation"] == "overturned")
    (retried,) = gate.json("retry", verdict["id"])
    assert api.endings(retried["id"]) == ["merged"]
    gate.check_promises()


@pytest.mark.parametrize(
    "job",
    [
        pytest.param("test ! -e good || test ! -e {down}", id="only its new test needs the service"),
        pytest.param('git diff --quiet "$TOLLGATE_TRUE_BASE" || test ! -e {down}', id="a lint of true edits"),
        pytest.param("! git diff origin/main | grep ^@@ || test ! -e {down}", id="a choice by changed lines"),
        pytest.param(
            "git diff --quiet --diff-filter=A origin/main || test ! -e {down}", id="a choice by added files"
        ),
        pytest.param('test "$TOLLGATE_KIND" = main || test ! -e {down}', id="the cache of results is down"),
        pytest.param(
            "kept={folder}/$TOLLGATE_TREE; test -e $kept || {{ test ! -e {down} && touch $kept; }}",
            id="a cache that the worker does not know replays the controls",
        ),
    ],
)
def test_an_outage_that_controls_miss(gate, project, tmp_path, job):
    gate.job = job.format(down=tmp_path / "down", folder=tmp_path)
    api = gate.up("--workers", 4)
    warm = project.branch("warm")
    assert api.endings(api.approve(warm)) == ["merged"]
    (tmp_path / "down").touch()
    check_that_it_is_overturned(gate, project.branch("good", on=warm), (tmp_path / "down").unlink)


@needs_root
def test_a_want_of_room_that_the_job_does_not_tell_of(gate, project, tmp_path):
    with small_disk(tmp_path / "disk", "size=16m") as disk:
        large = f"{disk}/large-$TOLLGATE_BUILD"
        fill = f"fallocate -l 6M {large} 2>&-; status=$?; rm {large}; exit $status"
        gate.job = f"set +e; test ! -e good || {{ {fill}; }}"
        (disk / "filler").write_bytes(bytes(12 * 2**20))
        api = gate.up("--workers", 2)
        assert api.endings(api.approve(project.branch("warm"))) == ["merged"]
        check_that_it_is_overturned(gate, project.branch("good"), (disk / "filler").unlink)
        gate.down()


def test_a_new_host_of_content_that_answers_404(gate, project, tmp_path):
    with content_server(tmp_path) as server:
        server.failing, api = 404, gate.up("--workers", 2)
        assert api.endings(api.approve(project.branch("warm"))) == ["merged"]
        lfs = {".gitattributes": LFS_ATTRIBUTES, ".lfsconfig": f"[lfs]\nurl = {server.url}/a.git/info/lfs\n"}
        good = project.branch("good", lfs | {"a.bin": server.upload("a.git", b"a")})
        check_that_it_is_overturned(gate, good, lambda: setattr(server, "failing", None), "unbuildable")


def test_a_cache_does_not_turn_one_lucky_pass_into_an_overturn(gate, project, tmp_path):
    """The job has kept a pass of the failed tree, and replays that unless it is told not to."""
    gate.job = f'test "$TOLLGATE_KIND" != main -a -e {tmp_path}/$TOLLGATE_TREE || test ! -e broken'
    api = gate.up("--workers", 4)
    assert api.endings(api.approve(project.branch("warm"))) == ["merged"]
    bad = api.verdict(api.approve(project.branch("broken")))["id"]
    (tmp_path / api.get(f"/v1/builds/{api.change(bad)['build']}")["tree"]).touch()

    def rebuilds():
        builds = api.get(f"/v1/changes/{bad}/story")["builds"]
        return [each["state"] for each in builds if each["purpose"] == "rebuild"]

    states = until(lambda: (found := rebuilds()).count("failed") >= 3 and found)
    assert states.count("passed") == 1 and api.change(bad)["confirmation"] == "confirmed"
