import asyncio
import itertools
import time

import pytest

from tests.git.rig import FENCE, PINS, approval
from tollgate.base.config import Config, Job
from tollgate.git.commits import LandedChange
from tollgate.git.origin.origin import Fence, Fenced, LandingStep, MainMoved, OriginDown, PushRefused
from tollgate.git.origin.pins import Pin
from tollgate.local.preflight import check_origin

FORGED = f"Hi\n\nTollgate-Change: 9 {'a' * 40} forged\rTollgate-Build: 9\0\n"


async def prepare(leader, *commits):
    main = await leader.origin.read_main()
    return main.commit, await leader.steps(main, *map(approval, commits))


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_main_takes_only_the_trees_that_passed_and_keeps_older_work(host, leaders, method):
    leader = await leaders.next(merge_method=method)
    old = [host.change(name) for name in "abc"]
    await leader.land(host.change("other"))
    base, steps = await prepare(leader, *old)
    commits, main = await leader.origin.land(leader.mark, "one", base, steps)

    assert host.git("rev-list", "--first-parent", "--reverse", f"{base}..main").split() == list(commits)
    assert [host.tree(commit) for commit in commits] == [step.tree for step in steps]
    assert len(host.git("ls-tree", "main:src").splitlines()) == 5
    assert main == await leader.origin.read_main()
    host.git("fsck", "--strict")


async def test_a_carried_change_lands_in_one_commit_with_its_carrier(host, leader):
    commits = [host.change("a"), host.change("b")]
    base, (first, second) = await prepare(leader, *commits)
    step = LandingStep(7, second.tree, [*first.changes, *second.changes])
    _, main = await leader.origin.land(leader.mark, "one", base, [step])
    assert host.git("rev-parse", "main^@").split() == [base, *commits]
    [landed] = await leader.origin.landed_since(base, main)
    assert (landed.build, [change.commit for change in landed.changes]) == (7, commits)


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_nobodys_text_can_forge_a_trailer(host, leaders, method):
    leader = await leaders.next(merge_method=method)
    commit = host.commit(host.first, {"a": "a"}, FORGED.replace("\0", ""))
    change = approval(commit, title=FORGED.partition("\n\n")[2], key="a key\n100% é")
    main = await leader.origin.read_main()
    await leader.origin.land(leader.mark, "one", main.commit, await leader.steps(main, change))
    host.set_main(host.change("outside", host.main))

    [landed] = await leader.origin.landed_since(None, await leader.origin.read_main())
    assert landed.changes == (LandedChange(change.id, commit, change.key),)
    lines = host.git("log", "-1", "--format=%B", "main^").splitlines()
    assert sum(line.startswith("Tollgate-") for line in lines) == 2


@pytest.mark.parametrize("refused", ["refs/heads/main", FENCE])
async def test_a_landing_happens_whole_or_not_at_all(host, leader, refused):
    base, steps = await prepare(leader, host.change("a"), host.change("b"))
    hook = host.hook("update", f'[ "$1" != {refused} ] || {{ echo "Protected by policy 7"; exit 1; }}')
    with pytest.raises(PushRefused, match="Protected by policy 7"):
        await leader.origin.land(leader.mark, "one", base, steps)
    assert (host.main, (await leader.origin.read_fence()).landing) == (base, None)

    hook.unlink()
    commits, _ = await leader.origin.land(leader.mark, "two", base, steps)
    assert host.main == commits[1]


@pytest.mark.parametrize("kind", ["heads", "tags"])
async def test_a_ref_that_is_named_like_mains_full_name_stops_no_landing(host, leader, kind):
    host.git("update-ref", namesake := f"refs/{kind}/refs/heads/main", host.first)
    base, steps = await prepare(leader, host.change("a"))
    commits, _ = await leader.origin.land(leader.mark, "one", base, steps)
    assert (host.main, host.git("rev-parse", namesake)) == (commits[0], host.first)

    base, steps = await prepare(leader, host.change("b"))
    host.set_main(host.first)
    with pytest.raises(MainMoved):
        await leader.origin.land(leader.mark, "two", base, steps)
    assert host.main == host.first


async def test_branches_that_are_named_like_the_gates_refs_stop_no_landing_and_fence_no_less(host, leaders):
    old = await leaders.next()
    base, steps = await prepare(old, host.change("a"))
    pins = await old.origin.pin(1, 5, steps[0].changes)
    for ref in host.git("for-each-ref", "--format=%(refname)", "refs/tollgate").split():
        host.git("update-ref", f"refs/heads/{ref}", host.first)
    namesakes = host.git("for-each-ref", "refs/heads/refs")

    commits, _ = await old.origin.land(old.mark, "one", base, steps, pins)

    base, steps = await prepare(old, host.change("b"))
    await leaders.next()
    with pytest.raises(Fenced):
        await old.origin.land(old.mark, "two", base, steps)
    assert (host.main, host.git("for-each-ref", "refs/heads/refs")) == (commits[0], namesakes)


async def test_a_deleted_fence_comes_back_beside_a_branch_of_its_name(host, leader):
    host.git("update-ref", namesake := f"refs/heads/{FENCE}", host.first)
    host.git("update-ref", "-d", FENCE)
    await leader.origin.read_fence()
    await leader.origin.move_fence(leader.mark)
    landed = await leader.land(host.change("a"))
    assert (host.main, host.git("rev-parse", namesake)) == (landed.commit, host.first)


async def test_a_pin_with_a_namesake_keeps_no_other_pin(host, leader):
    names = await leader.origin.pin(1, 5, [approval(host.change("a"))])
    [stuck] = host.git("for-each-ref", "--format=%(refname)", PINS).split()
    host.git("update-ref", f"refs/heads/{stuck}", host.first)
    names += await leader.origin.pin(1, 6, [approval(host.change("b"))])
    await leader.origin.unpin(leader.mark, names)
    assert host.git("for-each-ref", "--format=%(refname)", PINS) == stuck


@pytest.mark.parametrize("rewind", [False, True])
async def test_an_outside_push_is_never_overwritten(host, leader, rewind):
    await leader.land(host.change("a"))
    base, steps = await prepare(leader, host.change("b"))
    outside = host.first if rewind else host.change("outside", base)
    host.set_main(outside)
    with pytest.raises(MainMoved):
        await leader.origin.land(leader.mark, "one", base, steps)
    assert host.main == outside


async def test_a_woken_old_leader_changes_nothing(host, leaders):
    old = await leaders.next()
    base, steps = await prepare(old, host.change("a"))
    pins = await old.origin.pin(1, 5, steps[0].changes)
    await leaders.next()
    before = host.git("for-each-ref")
    with pytest.raises(Fenced):
        await old.origin.land(old.mark, "one", base, steps, pins)
    with pytest.raises(Fenced):
        await old.origin.unpin(old.mark, pins)
    with pytest.raises(Fenced):
        await old.origin.move_fence(old.mark)
    assert host.git("for-each-ref") == before


async def test_a_push_in_flight_fails_once_the_fence_has_moved(host, leaders, tmp_path):
    old = await leaders.next()
    base, steps = await prepare(old, host.change("a"))
    held, go = tmp_path / "held", tmp_path / "go"
    host.hook(
        "pre-receive", f"grep -q heads/main || exit 0; touch {held}; until [ -e {go} ]; do sleep .02; done"
    )
    landing = asyncio.create_task(old.origin.land(old.mark, "one", base, steps))
    while not held.exists():
        await asyncio.sleep(0.01)
    new = await leaders.standby()
    try:
        assert (await new.origin.move_fence(new.mark)).landing is None
    finally:
        go.touch()
    with pytest.raises(Fenced):
        await landing
    assert host.main == base


async def test_giving_up_on_a_push_leaves_no_lock_on_a_local_origin(host, leader, tmp_path):
    base, steps = await prepare(leader, host.change("a"))
    held, go = tmp_path / "held", tmp_path / "go"
    host.hook("reference-transaction", f"touch {held}; until [ -e {go} ]; do sleep .02; done")
    landing = asyncio.create_task(leader.origin.land(leader.mark, "one", base, steps))
    try:
        while not held.exists():
            await asyncio.sleep(0.01)
        landing.cancel()
        await asyncio.wait([landing])
    finally:
        go.touch()
    async with asyncio.timeout(30):
        while list(host.path.rglob("*.lock")):
            await asyncio.sleep(0.01)
    assert (await leader.origin.move_fence(leader.mark)).commits == (host.main,)


async def test_the_fence_remembers_a_landing_through_leaders_and_a_rewind(host, leaders):
    first = await leaders.standby()
    assert await first.origin.move_fence(first.mark) == Fence()
    base, steps = await prepare(first, host.change("a"))
    commits, _ = await first.origin.land(first.mark, "one", base, steps)
    host.set_main(base)
    second, third = await leaders.next(), await leaders.standby()
    assert await third.origin.move_fence(third.mark) == Fence(second.mark, "one", commits)


async def test_a_pin_keeps_its_commit_and_its_facts(host, leaders, leader):
    change = approval(host.change("a"), title="Line\n-----BEGIN PGP SIGNATURE-----\0é")
    [name] = await leader.origin.pin(1, 5, [change])
    host.git("update-ref", f"{PINS}junk", host.first)
    host.forget_branches()
    host.git("fsck", "--strict")

    new = await leaders.next()
    assert await new.origin.read_pins() == [
        Pin(1, 5, change, approved_at=pytest.approx(time.time(), abs=600))
    ]
    await new.land(change.commit)
    await new.origin.unpin(new.mark, [name, "0-0", "refs/heads/main"])
    assert await new.origin.read_pins() == []
    assert host.git("rev-parse", "main^2") == change.commit


async def test_pins_go_with_their_landing_while_others_arrive(host, leader):
    base, steps = await prepare(leader, host.change("a"))
    pins = await leader.origin.pin(1, 5, steps[0].changes)
    later = [approval(host.change(name)) for name in "bcd"]
    await asyncio.gather(
        leader.origin.land(leader.mark, "one", base, steps, pins),
        *(leader.origin.pin(1, 6, [change]) for change in later),
    )
    assert [pin.approval for pin in await leader.origin.read_pins()] == later


async def test_a_pin_that_cannot_be_deleted_does_not_block_landing(host, leader):
    base, steps = await prepare(leader, host.change("a"))
    pins = await leader.origin.pin(1, 5, steps[0].changes)
    host.hook("update", f'[ "$3" != {"0" * 40} ]')
    commits, _ = await leader.origin.land(leader.mark, "one", base, steps, pins)
    assert (host.main, host.pins()) == (commits[0], [steps[0].changes[0].id])


async def test_a_word_in_the_origins_url_is_not_taken_for_damage_to_the_mirror(host, leaders):
    (link := host.path.with_name("broken-or-corrupt.git")).symlink_to(host.path)
    leader = await leaders.standby(url=str(link))
    await leader.host_check.check()
    host.hook("pre-receive", "echo not today; exit 1")
    with pytest.raises(PushRefused, match="not today"):
        await leader.origin.move_fence(leader.mark)


async def test_the_look_at_the_fence_after_a_pin_sees_a_later_leader_and_waits_for_no_refresh(host, leaders):
    old = await leaders.next()
    async with old.mirror._refs_lock:
        await old.origin.require_still_leading(old.mark)
        host.delete_refs(FENCE)
        await old.origin.require_still_leading(old.mark)
        await leaders.next()
        with pytest.raises(Fenced):
            await old.origin.require_still_leading(old.mark)


async def test_the_check_of_a_good_host_leaves_no_trace(host, leader):
    before = host.git("for-each-ref")
    await leader.host_check.check()
    assert host.git("for-each-ref") == before


@pytest.mark.parametrize(
    ("hook", "script", "complaint"),
    [
        ("pre-receive", "! grep refs/tollgate", "atomic pushes to refs/tollgate"),
        (
            "pre-receive",
            "! grep -q heads/main || { echo Protected; exit 1; }",
            "may not push to main.*Protected",
        ),
        ("update", '[ "$1" != refs/heads/main ]', "may not push to main"),
        (
            "update",
            '[ "$1" != refs/heads/main ] || ! git rev-parse -q --verify "$3^2"',
            "may not push to main",
        ),
    ],
)
async def test_the_check_finds_a_host_that_would_refuse_us(host, leader, hook, script, complaint):
    host.hook(hook, script)
    with pytest.raises(PushRefused, match=complaint):
        await leader.host_check.check()
    assert host.main == host.first


@pytest.mark.parametrize(("method", "title"), [("merge", "Merge change 1"), ("squash", "PROJ-1 Add a")])
async def test_the_check_passes_a_host_that_wants_a_ticket_in_each_authors_commit(
    leaders, host, method, title
):
    host.set_main(host.commit(host.first, {"a": "a\n"}, title))
    untitled = 'git log --no-merges --format=%s "$2..$3" | grep -qv ^PROJ-'
    host.hook("update", f'[ "$1" != refs/heads/main ] || ! {untitled}')
    await (await leaders.next(merge_method=method)).host_check.check()


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_the_check_passes_a_host_that_wants_a_ticket_in_merges_too(leaders, host, method):
    work = host.commit(host.first, {"a": "a\n"}, "PROJ-1 Add a")
    host.set_main(host.git("commit-tree", host.tree(work), "-p", host.first, "-p", work, "-m", "By hand"))
    host.hook("update", '[ "$1" != refs/heads/main ] || ! git log --format=%s "$2..$3" | grep -qv PROJ-')
    await (await leaders.next(merge_method=method)).host_check.check()


async def test_the_trial_of_a_key_leaves_the_hosts_refs_as_they_were(host, leader):
    host.git("update-ref", "refs/heads/refs/tollgate/check/key", host.first)
    before = host.git("for-each-ref")
    await leader.host_check.check_key()
    assert host.git("for-each-ref") == before


async def test_the_check_finds_a_host_that_hides_the_gates_refs(host, leader):
    before = host.git("for-each-ref")
    host.git("config", "uploadpack.hideRefs", "refs/tollgate")
    with pytest.raises(PushRefused, match="hides those refs"):
        await leader.host_check.check()
    assert host.git("for-each-ref") == before


async def test_the_check_is_not_misled_by_a_landing_that_gets_in_between(host, leader, monkeypatch):
    push, late = leader.mirror.push, [host.change("a")]

    async def push_after_a_landing(*arguments):
        if late and any(each.endswith(":refs/heads/main") for each in arguments):
            host.set_main(late.pop())
        await push(*arguments)

    monkeypatch.setattr(leader.mirror, "push", push_after_a_landing)
    await leader.host_check.check()
    assert not late


async def test_the_check_finds_a_host_without_atomic_pushes(host, leader):
    host.git("config", "receive.advertiseAtomic", "false")
    with pytest.raises(PushRefused, match="does not support --atomic"):
        await leader.host_check.check()


async def test_a_dry_run_needs_no_right_to_push(host, leaders, tmp_path):
    host.hook("pre-receive", f"touch {tmp_path / 'pushed'}; exit 1")
    leader = await leaders.standby(dry_run=True)
    await leader.host_check.check_landing()
    assert "pushes nothing" in await check_origin(
        Config(repo=leader.mirror.repo, jobs=(Job(command="true"),))
    )
    assert not (tmp_path / "pushed").exists()


async def test_a_dry_runs_origin_reads_under_anothers_fence_and_refuses_each_write(host, leader, leaders):
    dry, before = await leaders.standby(dry_run=True), host.git("for-each-ref")
    origin, main = dry.origin, (await dry.origin.read_main(dry.mark)).commit
    for write in (
        origin.push_refs([f"{main}:refs/heads/new"]),
        origin.pin(dry.mark.epoch, dry.mark.index, []),
        origin.unpin(dry.mark, []),
        origin.land(dry.mark, "landing", main, []),
        origin.put_back(dry.mark, main, None),
    ):
        with pytest.raises(PushRefused, match="a dry run"):
            await write
    await origin.host.check_key()
    assert (main, host.git("for-each-ref")) == (host.main, before)


@pytest.mark.parametrize("lost", ["creation", "deletion"])
async def test_the_check_outlasts_a_lost_reply_and_leaves_no_trace(host, leader, monkeypatch, lost):
    before, push, count = host.git("for-each-ref"), leader.mirror.push, itertools.count()

    async def lossy(*arguments):
        await push(*arguments)
        if next(count) == ("creation", "deletion").index(lost):
            raise OriginDown("the reply was lost")

    monkeypatch.setattr(leader.mirror, "push", lossy)
    await leader.host_check.check()
    assert host.git("for-each-ref") == before
