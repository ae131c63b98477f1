"""A change is blamed only if its prefix passes when the CI builds that in the same way."""

import pytest

from tests.coordinator.rig import until
from tollgate.core.proof.four_steps import Proof, begins_after


async def outlasts_the_outage(site, ci, commit):
    state = (await site.elect()).leader.engine.state
    await site.approve(commit)
    async with ci.serving():
        await until(lambda: state.health == "red" or not state.queue)
    ci.judge = lambda *_: "passed"
    return await ci.finish(1) == ["merged"]


@pytest.mark.parametrize("max_builds", [1, 6, 120])
@pytest.mark.parametrize("ending", ["failed", "error"])
async def test_an_outage_that_spares_the_controls_branches_fails_nobody(site, ci, max_builds, ending):
    site.configure("ci", max_builds=max_builds)
    ci.judge = lambda pushed, _: "passed" if pushed.branch.startswith("tollgate-ci/main/") else ending
    assert await outlasts_the_outage(site, ci, site.host.change("a"))


async def test_a_control_has_all_of_mains_history(site, ci):
    host = site.host
    host.set_main(release := host.commit(host.main, {"a": "sound\n"}))

    def judge(pushed, _):
        has_release = release in host.git("rev-list", pushed.commit)
        return "passed" if has_release and "sound" in host.git("show", f"{pushed.commit}:a") else "failed"

    ci.judge, state = judge, (await site.elect()).leader.engine.state
    await site.approve(host.commit(release, {"a": "broken\n"}))
    async with ci.serving():
        await until(lambda: state.health == "red" or not state.queue)
    assert state.health != "red"
    assert await ci.finish(1) == ["tests"]


@pytest.mark.parametrize("path", ["db/query", "db/new"])
async def test_a_ci_that_selects_by_a_diff_runs_the_suspects_tests_in_a_control(site, ci, path):
    host = site.host
    for earlier in ("db/query", "web/page"):
        host.set_main(host.commit(host.main, {earlier: "1\n"}))

    def judge(pushed, _):
        return "failed" if "db/" in host.git("diff", "--name-only", f"{pushed.commit}^!") else "passed"

    ci.judge = judge
    assert await outlasts_the_outage(site, ci, host.commit(host.main, {path: "2\n"}))


@pytest.mark.parametrize(("late", "ending"), [("passed", "passed"), ("failed", "lost")])
async def test_a_new_leader_tells_a_controls_two_runs_apart(site, ci, late, ending):
    ci.judge = lambda pushed, _: None if pushed.kind == "main" else "failed"
    await ci.begin()
    async with ci.serving():
        first = await ci.next(kind="main")
    await ci.report(first, "passed")
    await until(lambda: any(each.is_repeat for each in ci.branches()))
    (second,) = (each for each in ci.branches() if each.is_repeat)
    assert site.host.tree(second.commit) == site.host.tree("main")
    await site.current.kill()
    await site.elect()
    assert not (await ci.report(first, late)).counted
    assert (await ci.report(second, "passed")).counted == (ending == "passed")
    assert (await ci.ended(second)).state == ending


async def test_a_last_control_does_not_count_for_being_reported_late(site, ci):
    site.configure("ci", max_builds=4)
    state, held = (await site.elect()).leader.engine.state, {}

    def judge(pushed, _):
        passed = [each for each in state.builds.values() if each.subject and each.state == "passed"]
        is_late = passed and begins_after(state.builds[pushed.build], passed[0])
        if is_late and (pushed.is_repeat or pushed.kind == "chain"):
            held.setdefault(pushed.kind, pushed)
            return None
        return "failed" if pushed.kind == "chain" else "passed"

    ci.judge = judge
    await site.approve(site.host.change("a"))
    async with ci.serving():
        await until(lambda: len(held) == 2)
    # The control's run is over by now.
    await ci.report(held["chain"], "failed")
    site.current.leader.engine.now._offset += 60
    await ci.report(held["main"], "passed")
    deciding = state.builds[held["chain"].build]
    assert not Proof.of(state, state.candidates[deciding.candidate]).last_control(deciding)
