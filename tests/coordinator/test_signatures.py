"""A gate with a signing key, on a plain git host that requires signatures."""

import asyncio
from unittest import mock

import pytest

from tests.coordinator.rig import Trap, until
from tests.git.keys import REQUIRE_SIGNATURES, new_key, signed_change, trust
from tests.git.rig import FENCE
from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.coordinator.approvals import signatures
from tollgate.coordinator.service.commands import THE_GATE
from tollgate.git.origin.host_check import HostCheck


@pytest.fixture
def ann(site, tmp_path):
    """An author's key. The host trusts it and the gate's."""
    gate, author = new_key(tmp_path / "gate"), new_key(tmp_path / "ann")
    site.configure("repo", signing_key=str(gate))
    trust(site.host.path, gate, author)
    site.host.hook("pre-receive", REQUIRE_SIGNATURES)
    return author


async def landed(site, commit):
    change = await site.verdict((await site.approve(commit)).id)
    assert change.state == "merged"
    return change


def trees_that_the_gate_signed(site):
    """In the origin and in the leader's mirror, reachable or not."""
    trees = set()
    for git_dir in (site.host.path, site.current.leader._mirror.git_dir):
        git = f"--git-dir={git_dir}"
        listed = site.host.git(git, "cat-file", "--batch-all-objects", "--batch-check").split("\n")
        commits = "\n".join(line[:40] for line in listed if " commit " in line)
        log = site.host.git(git, "rev-list", "--stdin", "--no-walk", "--header", stdin=commits).split("\0")
        signed = [each for each in log if "\ngpgsig " in each and "\ncommitter Tollgate" in each]
        trees |= {each.split("\ntree ")[1][:40] for each in signed}
    return trees


async def test_commits_that_the_host_would_not_verify_are_refused_and_pause_nobody(site, ann, tmp_path):
    await site.elect()
    host, below = site.host, site.host.change("below")
    unsigned, strangers = host.change("unsigned"), signed_change(host, "odd", new_key(tmp_path / "eve"))
    a, b = (signed_change(host, name, ann) for name in "ab")
    commits = [a, unsigned, signed_change(host, "above", ann, below), strangers, b]
    first, *refusals, last = await asyncio.gather(*map(site.approve, commits), return_exceptions=True)
    assert f"{unsigned[:12]} is not signed" in str(refusals[0])
    assert f"{below[:12]} is not signed" in str(refusals[1])
    assert f"unverified commit {strangers}" in str(refusals[2])
    assert [(await site.verdict(each.id)).state for each in (first, last)] == ["merged"] * 2
    assert not await site.paused()
    await site.check()


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_landings_and_reverts_are_signed_across_a_failover_and_no_other_tree_is(site, ann, method):
    site.configure("repo", merge_method=method)
    host, trap = site.host, Trap("before push main")
    change = host.change if method == "squash" else lambda name: signed_change(host, name, ann)
    await site.elect(trap)
    first = await site.approve(change("a"))
    await until(lambda: trap.sprung)
    await site.elect()
    assert (await site.verdict(first.id)).state == "merged"
    site.farm.held = True
    revert, _ = await site.ask(lambda service: service.revert(first.id, THE_GATE, None))
    await site.current.kill()
    await site.elect()
    site.farm.held = False
    assert (await site.verdict(revert.id)).state == "merged"
    assert (await site.verdict((await site.approve(change("broken"))).id)).state == "failed"
    host.git("verify-commit", *host.git("rev-list", f"{host.first}..main").split())
    on_main = set(host.git("log", "--first-parent", "--format=%T", "main").split())
    assert trees_that_the_gate_signed(site) == on_main
    await site.check()


async def test_signed_landings_that_the_host_lost_are_put_back(site, ann):
    await site.elect()
    host = site.host
    await landed(site, signed_change(host, "a", ann))
    await site.check()
    main, fence = host.main, host.git("rev-parse", FENCE)
    lost = await landed(site, signed_change(host, "b", ann))
    await site.check()
    host.git("update-ref", "--stdin", stdin=f"update {FENCE} {fence}\nupdate refs/heads/main {main}\n")
    await until(lambda: host.main == lost.merged_as)
    await landed(site, signed_change(host, "c", ann))
    await site.check()


async def test_authors_need_sign_only_while_the_host_requires_it(site, ann):
    (site.host.path / "hooks/pre-receive").unlink()
    await site.elect()
    await landed(site, site.host.change("a"))
    hook = site.host.hook("pre-receive", REQUIRE_SIGNATURES)
    with pytest.raises(TollgateError, match="is not signed"):
        await site.approve(commit := site.host.change("b"))
    hook.unlink()
    await landed(site, commit)


async def test_a_busy_gate_seldom_asks_a_host_that_has_no_such_rule(site, ann, monkeypatch):
    monkeypatch.setattr(signatures, "SAVED_QUESTIONS", 1)
    monkeypatch.setattr(signatures, "RULE_SECONDS", 3600)
    monkeypatch.setattr(HostCheck, "requires_signatures", question := mock.AsyncMock(return_value=False))
    site.farm.held = True
    await site.elect()
    for name in "abcd":
        await site.approve(site.host.change(name))
    assert question.await_count == 2


async def test_a_host_that_refuses_every_landing_gets_no_author_blamed(site, ann):
    leader = await site.elect()
    await landed(site, signed_change(site.host, "a", ann))
    site.host.hook("pre-receive", "! grep ' refs/heads/main$'")
    with pytest.raises(Unavailable, match="the gate may not push to main"):
        await leader.service.approve(ApprovalRequest(commit=signed_change(site.host, "b", ann), key="b"))


async def test_the_pause_over_a_key_that_has_lost_the_hosts_trust_names_the_remedy(site, ann, tmp_path):
    await site.elect()
    site.farm.held = True
    await site.approve(signed_change(site.host, "a", ann))
    trust(site.host.path, tmp_path / "gate")
    site.farm.held = False
    await until(lambda: site.current.leader.engine.view.pauses.find("push_refused"))
    assert "withdraw its change" in await site.paused()
