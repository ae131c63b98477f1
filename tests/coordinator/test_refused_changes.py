"""A real host refuses one change: it fails in the push that passes it, whatever befalls that push."""

import pytest

from tests.coordinator.backups import catch_up_from, endings_on_origin, take_backup
from tests.coordinator.rig import Trap, lost_reply, until
from tests.coordinator.test_landing import until_paused
from tollgate.coordinator.landing import host_trials
from tollgate.core.pausing import pauses

HAS_A_KEY = "git ls-tree -r --name-only $new | grep -q key"


@pytest.fixture(autouse=True)
def no_long_waits(monkeypatch):
    monkeypatch.setattr(pauses, "MAX_BACKOFF_SECONDS", 0.2)
    monkeypatch.setattr(host_trials, "LOOK_SECONDS", 0.05)
    monkeypatch.setattr(host_trials, "REST_SECONDS", 0.3)


def refuse(site, condition, kind="pre-receive"):
    rule = f"if [ $ref = refs/heads/main ] && {condition}; then echo no keys on main; exit 1; fi"
    each = f"while read old new ref; do {rule}; done" if kind == "pre-receive" else f"ref=$1 new=$3; {rule}"
    return site.host.hook(kind, each)


async def approve(site, *names):
    return [await site.approve(site.host.change(name)) for name in names]


async def set_aside(site):
    """The refused change waits for the one behind it, which is not built until the farm is let go."""
    await approve(site, "key")
    await until_paused(site, "refused to take change 1")
    site.farm.held = True
    await approve(site, "B")
    await until_paused(site, "It fails once the origin takes a later change")


@pytest.mark.parametrize("hook", ["pre-receive", "update"])
@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_it_fails_with_the_hosts_message_and_takes_its_child_along(site, method, hook):
    site.configure("repo", merge_method=method)
    await site.elect()
    refuse(site, HAS_A_KEY, hook)
    key = site.host.change("key")
    for commit in (site.host.change("A"), key, site.host.change("child", key)):
        await site.approve(commit)
    await approve(site, "key2", "B")
    ended = [await site.verdict(id) for id in range(1, 6)]
    assert [each.reason or each.state for each in ended] == [
        "merged",
        "refused",
        "parent",
        "refused",
        "merged",
    ]
    assert "no keys on main" in ended[1].verdict and "no keys on main" in ended[3].verdict
    build = await site.ask(lambda service: service.build(ended[1].build))
    assert (build.kind, build.state, build.change, build.reason) == ("chain", "failed", 2, "refused")
    assert site.titles() == ["A", "B"] and not (await site.current.service.status()).paused
    await site.check()


@pytest.mark.parametrize("policy", ["classic", "wide", "scouted"])
async def test_while_it_is_set_aside_its_author_reads_the_true_cause(site, policy):
    site.configure("queue", policy=policy)
    await site.elect()
    refuse(site, HAS_A_KEY)
    await set_aside(site)
    change = await site.ask(lambda service: service.change(1))
    assert change.evidence == ("The git host refuses its tree.",)


async def test_it_fails_under_a_pace(site):
    site.configure("repo", pushes_per_minute=600)
    await site.elect()
    refuse(site, HAS_A_KEY)
    await approve(site, "key", "B")
    assert [(await site.verdict(id)).state for id in (1, 2)] == ["failed", "merged"]


async def test_a_freeze_that_spares_the_plain_trial_and_ends_before_the_next_change_fails_nobody(site):
    await site.elect()
    hook = refuse(site, "! git diff --quiet $old $new")
    await set_aside(site)
    hook.unlink()
    site.farm.held = False
    assert [(await site.verdict(id)).state for id in (1, 2)] == ["merged", "merged"]
    await site.check()


async def test_a_freeze_that_ends_just_as_the_next_change_is_tried_fails_nobody(site):
    await site.elect()
    thawed = site.folder / "thawed"
    is_b_alone = f"git cat-file -e $new:src/B.txt && ! {HAS_A_KEY}"
    refuse(site, f"{{ {is_b_alone} && touch {thawed}; [ ! -e {thawed} ]; }} && ! git diff --quiet $old $new")
    await approve(site, "key", "B")
    assert [(await site.verdict(id)).state for id in (1, 2)] == ["merged", "merged"]
    assert thawed.exists()
    await site.check()


async def test_a_host_that_refuses_by_chance_fails_nobody_though_one_turn_looks_like_a_rule(site):
    await site.elect()
    asked = site.folder / "asked"
    asked.touch()
    is_b_alone = f"git cat-file -e $new:src/B.txt && ! {HAS_A_KEY}"
    refuse(site, f"{{ {is_b_alone} && echo >>{asked}; [ $(wc -l <{asked}) -lt 2 ]; }} && {HAS_A_KEY}")
    await approve(site, "key", "B")
    assert [(await site.verdict(id)).state for id in (1, 2)] == ["merged", "merged"]
    await site.check()


@pytest.mark.parametrize("point", ["before push main", "after push main"])
@pytest.mark.parametrize("trouble", ["the reply is lost", "the leader dies"])
async def test_its_push_counts_whole_or_is_made_again(site, point, trouble):
    await site.elect()
    refuse(site, HAS_A_KEY)
    await set_aside(site)
    leader = await site.elect()
    state, farm = leader.leader.engine.state, site.farm
    error = lost_reply("push") if trouble == "the reply is lost" else None
    leader.checkpoints.traps.append(intent := Trap("after store landing_intended", alone=True))
    farm.held = False
    await until(lambda: intent.sprung)
    leader.checkpoints.traps.append(trap := Trap(point, error))
    intent.go_on.set()
    await until(lambda: trap.sprung)
    if not error:
        assert state.queue == [1, 2]
        await leader.kill()
        await site.elect()
    assert [(await site.verdict(id)).state for id in (1, 2)] == ["failed", "merged"]
    assert endings_on_origin(site) == {1: "failed", 2: "merged"} and site.titles() == ["B"]
    await site.check()


async def test_a_restore_gets_the_verdict_back_though_the_host_no_longer_refuses(site):
    await site.elect()
    hook = refuse(site, HAS_A_KEY)
    await set_aside(site)
    backup = await take_backup(site)
    site.farm.held = False
    before = await site.verdict(1)
    await site.verdict(2)
    await site.current.kill()
    hook.unlink()
    await catch_up_from(site, backup)
    after = await site.change(1)
    assert (after.state, after.reason, after.build, after.verdict) == (
        "failed",
        "refused",
        before.build,
        before.verdict,
    )
    assert site.titles() == ["B"]
    await site.check()
