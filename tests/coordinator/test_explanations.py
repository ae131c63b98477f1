from tests.coordinator.rig import until


async def test_one_query_explains_a_waiting_a_failed_and_a_merged_change(site):
    await site.elect()
    site.farm.held = True
    first, bad, last = [await site.approve(site.host.change(name)) for name in ("A", "broken", "C")]
    await until(lambda: len(site.farm.running) == 4)
    await site.ask(lambda service: service.pause("release freeze"))
    site.farm.held = False
    state = site.current.leader.engine.state
    await until(lambda: len(state.changes[last.id].builds) == 2 and not state.live_builds)

    head, waiting = [await site.ask(lambda service, id=each.id: service.story(id)) for each in (first, last)]
    assert (head.change.position, head.change.waiting_for) == (1, "the pause to end: release freeze")
    assert (waiting.change.position, waiting.change.waiting_for) == (3, "the 2 changes ahead to end")

    await site.ask(lambda service: service.resume())
    await site.verdict(last.id)
    failed, merged = [await site.ask(lambda service, id=each.id: service.story(id)) for each in (bad, last)]
    # It gets more tries while blame is unsure, and a search for a partner may add scouts.
    first_try, *tries = (build for build in failed.builds if build.kind == "chain")
    (failure,) = (build for build in tries if build.id == failed.change.build)
    assert len(tries) <= 8
    landing = (await site.change(first.id)).merged_as
    for build in (first_try, *tries):
        assert (build.base, build.ahead) in [(site.host.first, [first.id]), (landing, [])]
    abandoned, deciding = merged.builds
    assert failure.reason == "tests"
    assert (abandoned.ahead, deciding.why) == ([first.id, bad.id], f"replaces build {abandoned.id}")
    assert (deciding.id, deciding.base, deciding.ahead) == (merged.change.build, site.host.first, [first.id])


async def test_a_policy_that_cannot_explain_a_change_costs_only_its_evidence(site, monkeypatch):
    await site.elect()
    site.farm.held = True
    change = await site.approve(site.host.change("A"))
    await until(lambda: site.farm.running)
    monkeypatch.setattr(type(site.current.leader.engine.view.policy), "suspicion", lambda *_: [][-1])

    view = await site.ask(lambda service: service.change(change.id))
    assert (view.state, view.position, view.suspect, view.evidence) == ("queued", 1, False, ())
