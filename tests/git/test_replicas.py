"""A host that serves fetches from a replica which lags."""

import asyncio

import pytest

from tests.git.replica import Replica
from tests.git.rig import FENCE, approval
from tollgate.git.mirror.fetcher import NotOnOrigin
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin import replicas
from tollgate.git.origin.origin import FenceLost, MainMoved, OriginDown, PushRefused
from tollgate.git.origin.replicas import Lagging


@pytest.fixture
async def replica(host, leader, monkeypatch):
    monkeypatch.setattr(replicas, "CATCH_UP_SECONDS", 0)
    return Replica(host, monkeypatch)


def catch_up_after_a_read(leader, replica, monkeypatch):
    monkeypatch.setattr(replicas, "CATCH_UP_SECONDS", 60)
    refresh = leader.mirror.refresh

    async def refresh_and_copy(**options):
        main = await refresh(**options)
        replica.copy()
        return main

    monkeypatch.setattr(leader.mirror, "refresh", refresh_and_copy)


@pytest.mark.parametrize("copied", [None, FENCE, "refs/heads/main"])
@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_landings_go_on_whatever_the_replica_has_yet_to_copy(
    host, leaders, monkeypatch, method, copied
):
    leader = await leaders.next(merge_method=method)
    commits = [host.change(name) for name in "abc"]
    replica = Replica(host, monkeypatch)
    for commit in commits:
        main = await leader.land(commit)
        if copied:
            replica.copy(copied)
        assert await leader.origin.read_main(leader.mark) == main and leader.origin.lags
    replica.copy()
    assert await leader.origin.read_main(leader.mark) == main and not leader.origin.lags
    assert main.commit == host.main


async def test_a_new_leader_believes_no_stale_read(host, leader, leaders, replica):
    await leader.land(host.change("a"))
    successor = await leaders.standby()
    with pytest.raises(Lagging):
        await successor.origin.read_main()
    replica.copy()
    assert (await successor.origin.read_main()).commit == host.main


async def test_pins_are_read_only_from_a_fetch_that_has_the_latest_fence(host, leader, replica, monkeypatch):
    await leader.origin.pin(1, 1, [approval(host.change("a"))])
    await leader.origin.move_fence(leader.mark)
    catch_up_after_a_read(leader, replica, monkeypatch)
    assert len(await leader.origin.read_pins()) == 1


async def test_a_pin_is_not_confirmed_while_the_replica_hides_a_later_leader(host, leader, leaders, replica):
    await leader.land(host.change("a"))
    await leader.origin.read_main(leader.mark)
    await leader.origin.require_still_leading(leader.mark)
    replica.copy()
    await leaders.next()
    with pytest.raises(Lagging):
        await leader.origin.require_still_leading(leader.mark)


async def test_a_push_that_was_sent_twice_is_not_taken_for_refused(host, leader, replica, monkeypatch):
    async def push_twice(*arguments):
        await Mirror.push(leader.mirror, *arguments)
        catch_up_after_a_read(leader, replica, monkeypatch)
        raise PushRefused("the second copy was refused")

    monkeypatch.setattr(leader.mirror, "push", push_twice)
    assert (await leader.land(host.change("a"))).commit == host.main


async def test_an_outside_push_that_the_replica_lacks_is_not_taken_for_a_refusal(
    host, leader, replica, monkeypatch
):
    main = await leader.origin.read_main()
    steps = await leader.steps(main, approval(host.change("a")))
    host.set_main(host.change("hotfix"))
    catch_up_after_a_read(leader, replica, monkeypatch)
    with pytest.raises(MainMoved):
        await leader.origin.land(leader.mark, "one", main.commit, steps)


async def test_main_is_followed_while_outside_pushes_keep_ahead_of_the_replica(host, leader, replica):
    host.set_main(first := host.change("one"))
    replica.copy()
    host.set_main(host.change("two", first))
    assert (await leader.origin.read_main(leader.mark)).commit == first


async def test_a_leader_that_cannot_ask_the_primary_follows_main_but_not_back(host, leader, monkeypatch):
    async def refuse(*_):
        raise OriginDown("the host is read-only")

    monkeypatch.setattr(replicas, "values_for_a_push", refuse)
    host.set_main(pushed := host.change("hotfix"))
    assert (await leader.origin.read_main(leader.mark)).commit == pushed
    host.set_main(host.first)
    with pytest.raises(OriginDown, match="read-only"):
        await leader.origin.read_main(leader.mark)


async def test_an_older_fence_gets_time_to_catch_up_even_if_pushes_are_shown_it(host, leader, monkeypatch):
    older = host.git("rev-parse", FENCE)
    main = await leader.land(host.change("a"))
    newer = host.git("rev-parse", FENCE)
    host.git("update-ref", FENCE, older)
    ask, fences = replicas.values_for_a_push, iter([older, older])

    async def ask_and_catch_up(*arguments):
        values = await ask(*arguments)
        host.git("update-ref", FENCE, next(fences, newer))
        return values

    with monkeypatch.context() as patch:
        patch.setattr(replicas, "values_for_a_push", ask_and_catch_up)
        patch.setattr(replicas, "CATCH_UP_SECONDS", 60)
        assert await leader.origin.read_main(leader.mark) == main
    host.git("update-ref", FENCE, older)
    monkeypatch.setattr(replicas, "CATCH_UP_SECONDS", 0)
    with pytest.raises(FenceLost):
        await leader.origin.read_main(leader.mark)


async def test_a_commit_that_was_just_pushed_gets_time_to_reach_a_replica_that_has_lagged(
    host, leader, monkeypatch
):
    replica = Replica(host, monkeypatch, shares_objects=False)
    commit, fetch = host.change("a"), leader.mirror.fetch
    monkeypatch.setattr(replicas, "CATCH_UP_SECONDS", 600)
    with pytest.raises(NotOnOrigin):
        await replicas.fetch_just_pushed(leader.mirror, commit)
    await leader.origin.move_fence(leader.mark)
    await leader.origin.read_main()

    async def fetch_and_copy(commits):
        problems = await fetch(commits)
        replica.copy()
        return problems

    monkeypatch.setattr(leader.mirror, "fetch", fetch_and_copy)
    await replicas.fetch_just_pushed(leader.mirror, commit)
    assert leader.mirror.has(commit)


async def test_the_check_of_a_host_waits_for_its_replica(host, leader, replica, monkeypatch):
    peek = leader.mirror.peek

    async def peek_and_copy(ref):
        found = await peek(ref)
        await asyncio.to_thread(replica.copy)
        return found

    monkeypatch.setattr(leader.mirror, "peek", peek_and_copy)
    await leader.host_check.check()
    assert not host.refs("refs/tollgate/check")
