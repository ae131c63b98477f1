"""On a team's own CI too, a verdict that trouble caused is overturned once that trouble has ended."""

import pytest

from tests.coordinator.rig import until

pytestmark = pytest.mark.usefixtures("quick_appeals")


def selects_by_the_diff_from_main(ci, pushed):
    return "failed" if "db/" in ci.host.git("diff", "--name-only", f"main...{pushed.commit}") else "passed"


def has_the_change(ci, pushed):
    return "db/new" in ci.host.git("ls-tree", "-r", "--name-only", pushed.commit)


TROUBLES = {
    "controls replay results": lambda ci, pushed: "failed" if has_the_change(ci, pushed) else "passed",
    "it selects by the diff from main": selects_by_the_diff_from_main,
    # For pushes that the gate can't see. A control is quicker, and ends between two of them.
    "it cancels runs": lambda ci, pushed: "error" if has_the_change(ci, pushed) else "passed",
    "it reports cancelled runs as failed": lambda _, pushed: "passed" if pushed.kind == "main" else "failed",
}


async def fails(site, ci, commit):
    state = (await site.elect()).leader.engine.state
    await site.approve(commit)
    await until(lambda: 1 in state.appeals)
    return state.changes[1]


@pytest.mark.parametrize("max_builds", [1, 6])
@pytest.mark.parametrize("trouble", TROUBLES)
async def test_the_verdict_stands_while_the_trouble_lasts_and_is_then_overturned(
    site, ci, trouble, max_builds
):
    site.configure("ci", max_builds=max_builds)
    ci.judge = lambda pushed, _: TROUBLES[trouble](ci, pushed)
    async with ci.serving():
        failed = await fails(site, ci, site.host.commit(site.host.main, {"db/new": "1\n"}))
        assert failed.reason == ("unbuildable" if trouble == "it cancels runs" else "tests")
        appeal = site.current.leader.engine.state.appeals[1]
        rounds = len(appeal.rounds)
        await until(lambda: len(appeal.rounds) < rounds)
        assert failed.confirmation == "confirmed"
    state = (await site.elect()).leader.engine.state
    ci.judge = lambda *_: "passed"
    async with ci.serving():
        await until(lambda: state.changes[1].confirmation == "overturned")
    assert await ci.finish(1) == [failed.reason] and not site.titles()


async def test_a_rebuild_gives_the_cis_only_room_to_the_queue(site, ci):
    site.configure("ci", max_builds=1)
    async with ci.serving():
        await fails(site, ci, site.host.change("broken"))
    state = site.current.leader.engine.state
    await until(lambda: any(each.purpose == "rebuild" and each.ci for each in state.live()))
    (rebuild,) = state.live()
    await site.approve(site.host.change("good"))
    await until(lambda: any(each.change == 2 and each.ci for each in state.live()))
    assert rebuild.state == "cancelled"


async def test_a_failed_commit_is_built_again_though_its_branch_was_pruned(site, ci):
    ci.judge = lambda pushed, files: "failed" if "broken" in files else "passed"
    async with ci.serving():
        await fails(site, ci, site.host.change("broken"))
        await until(lambda: not site.pins)
        await site.current.kill()
    site.host.delete_refs("refs/heads/tollgate-ci")
    site.host.forget_branches()
    state = (await site.elect()).leader.engine.state
    ci.judge = lambda *_: "passed"
    async with ci.serving():
        await until(lambda: state.changes[1].confirmation == "overturned")


async def test_a_commit_that_was_purged_from_the_origin_is_not_pushed_there_again(site, ci):
    ci.judge = lambda pushed, files: "failed" if "broken" in files else "passed"
    async with ci.serving():
        failed = await fails(site, ci, site.host.change("broken"))
        await site.current.kill()
    for branch in ci.branches():
        site.host.git("update-ref", "-d", f"refs/heads/{branch.branch}")
    site.host.delete_refs("refs/tollgate/branches/main/@pins")
    site.host.delete_refs("refs/tollgate/branches/main/@failed")
    await site.start_standby()
    await site._standby[1].fetch([failed.commit])
    site.host.forget_branches()
    state = (await site.elect()).leader.engine.state
    first = state.next_build
    await until(lambda: any(id >= first and each.state == "lost" for id, each in state.builds.items()))
    assert not any(each.ci for id, each in state.builds.items() if id >= first and each.change == 1)
