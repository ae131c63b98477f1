"""The diff from the parent of a build's commit shows what it would on a worker."""

import pytest

from tests.coordinator.rig import until

EVERY_FILE = "every file"


def shown(host, pushed):
    paths = set(host.git("diff", "--name-only", f"{pushed.commit}^", pushed.commit).split())
    return (
        EVERY_FILE if paths >= set(host.git("ls-tree", "-r", "--name-only", pushed.commit).split()) else paths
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
