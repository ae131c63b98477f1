"""The diff from the parent of a build's commit shows what it would on a worker."""

import itertools
from types import SimpleNamespace

import pytest

from tests.coordinator.rig import until
from tests.git.conftest import leader, leaders  # noqa: F401
from tests.git.rig import Host, run_git
from tollgate.base.config import Ci
from tollgate.ci import preparer
from tollgate.core.model import Build

EVERY_FILE = "every file"


def shown(origin, pushed):
    paths = set(origin.git("diff", "--name-only", f"{pushed.commit}^", pushed.commit).split())
    return (
        EVERY_FILE
        if paths >= set(origin.git("ls-tree", "-r", "--name-only", pushed.commit).split())
        else paths
    )


@pytest.mark.parametrize(
    ("declared", "path", "chain", "control"),
    [
        ({}, "db/query", EVERY_FILE, EVERY_FILE),
        ({"runs_all_tests": True}, "db/query", {"db/query"}, set()),
        ({"selects_tests": True}, "db/query", {"db/query"}, {"db/query"}),
        ({"selects_tests": True}, "db/new", {"db/new"}, EVERY_FILE),
    ],
)
async def test_by_what_the_ci_declares(site, ci, declared, path, chain, control):
    host, seen = site.host, {}
    host.set_main(main := host.commit(host.main, {"db/query": "1\n", "web/page": "1\n"}))
    site.configure("ci", **declared)
    state = (await site.elect()).leader.engine.state

    def judge(pushed, _):
        build = state.builds[pushed.build]
        seen["control" if build.subject else build.kind] = shown(host, pushed)
        assert host.git("merge-base", "main", pushed.commit) == main
        return "failed" if build.kind == "chain" else "passed"

    ci.judge = judge
    await site.approve(host.commit(main, {path: "2\n"}))
    async with ci.serving():
        await until(lambda: "control" in seen)
    assert (seen["chain"], seen["control"]) == (chain, control)


async def test_a_ci_that_picks_tests_by_names_lands_no_change_that_breaks_another_package(site, ci):
    host = site.host
    host.set_main(host.commit(host.main, {"db/query": "sound\n", "web/test": "uses db\n"}))

    def judge(pushed, _):
        runs_it = "web/" in host.git("diff", "--name-only", f"{pushed.commit}^", pushed.commit)
        return (
            "failed" if runs_it and "sound" not in host.git("show", f"{pushed.commit}:db/query") else "passed"
        )

    ci.judge = judge
    await site.elect()
    await site.approve(host.commit(host.main, {"db/query": "broken\n"}))
    await site.approve(host.change("good"))
    assert await ci.finish(1, 2) == ["tests", "merged"]
    assert host.git("log", "--grep=A base that", "main") == ""


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path / "origin.git")


@pytest.mark.parametrize("when", ["while it is made", "before its push"])
async def test_a_made_parent_outlasts_a_sweep(host, leader, monkeypatch, when):  # noqa: F811
    host.set_main(host.commit(host.first, {f"{number}/file": f"{number}" for number in range(3)}))
    main, upkeep = await leader.origin.read_main(), leader.mirror.maintenance
    turns = itertools.count(0 if when == "while it is made" else 2)
    monkeypatch.setattr(upkeep, "_work_bytes", lambda: 2**50)

    async def sweep(*_):
        if next(turns) == 2:
            await upkeep.tidy()
            await upkeep.tidy()

    async def plain_diff(*_):
        return (main.commit,), False

    if when == "while it is made":
        monkeypatch.setattr(preparer, "Turns", lambda: SimpleNamespace(take=sweep))
    build = Build(
        id=1,
        kind="main",
        candidate=1,
        change=None,
        base=main.commit,
        base_depth=0,
        job="",
        shards=1,
        planned_at=0,
    )
    maker = preparer.Parents(Ci(checks=("test",)), leader.mirror, plain_diff)
    made = await maker.make(build, main.tree)
    await sweep()
    assert upkeep.sweeps == 1
    run_git(leader.mirror.git_dir, "rev-list", "--objects", made)
