"""A revert undoes one change, however that landed, and nothing else."""

import asyncio
from unittest import mock

import pytest

from tests.coordinator.rig import until
from tests.git.rig import LINES
from tollgate.api.schemas import RetryRequest
from tollgate.base.errors import Conflict, NotFound, TollgateError
from tollgate.coordinator.service.commands import THE_GATE
from tollgate.core.gate import Gate
from tollgate.runtime.tokens import Caller, Forbidden


def names(site) -> str:
    files = site.host.git("ls-tree", "--name-only", "main:src").split()
    return "".join(file.removesuffix(".txt") for file in files if file != "lines.txt")


async def landed(site, commit: str) -> int:
    change = await site.verdict((await site.approve(commit)).id)
    assert change.state == "merged"
    return change.id


async def revert(site, id: int, replaces: int | None = None) -> int:
    change, _ = await site.ask(lambda service: service.revert(id, THE_GATE, replaces))
    assert (await site.verdict(change.id)).state == "merged"
    return change.id


async def land_first(site) -> None:
    """Lets only the first change of a held queue pass."""
    state, farm = site.current.leader.engine.state, site.farm
    id = state.queue[0]
    await until(lambda: {state.builds[build].change for build in farm.running} >= set(state.queue))
    farm.running = {build: run for build, run in farm.running.items() if state.builds[build].change == id}
    farm.held = False
    await site.verdict(id)
    farm.held = True


def with_main(host, commit: str) -> str:
    tree = host.git("merge-tree", commit, "main")
    merge = host.git("commit-tree", "-mMerge main", "-p", commit, "-p", "main", tree)
    host.git("update-ref", f"refs/heads/updated-{merge}", merge)
    return merge


@pytest.mark.parametrize("method", ["merge", "squash"])
async def test_stacked_changes_and_one_that_merged_main_are_each_undone_alone(site, method):
    site.configure("repo", merge_method=method)
    await site.elect()
    host = site.host
    parent = await site.approve(host.change("A"))
    child = await landed(site, host.change("B", parent.commit))
    updated = await landed(site, host.change("D", with_main(host, host.change("C"))))
    await landed(site, host.change("E"))
    # A new leader has only what the origin kept.
    await site.current.kill()
    host.forget_branches()
    await site.elect()
    for id, left in ((updated, "ABE"), (child, "AE"), (parent.id, "E")):
        undoing = await revert(site, id)
        assert names(site) == left
    await revert(site, undoing)
    assert names(site) == "AE"
    await site.check()


async def test_each_change_of_one_carried_landing_is_undone_alone(site):
    site.configure("queue", policy="wide")
    leader = await site.elect()
    host, state, site.farm.held = site.host, leader.leader.engine.state, True
    a = host.commit(host.first, {"src/A.txt": "A", "src/lines.txt": LINES.replace("line 3", "A")})
    b = host.commit(a, {"src/B.txt": "B", "src/lines.txt": LINES.replace("line 3", "B")})
    changes = [await site.approve(commit) for commit in (a, b, host.change("C"), host.change("D"))]
    await until(lambda: {state.builds[id].change for id in site.farm.running} >= {1, 2, 3, 4})
    # Only the last change's build ends, and the others are lost at that moment.
    for id in [id for id in site.farm.running if state.builds[id].change in (1, 2, 3)]:
        del site.farm.running[id]
        leader.leader.engine.submit(Gate.build_lost, id, "its worker has gone", None)
    site.farm.held = False
    assert len({(await site.verdict(change.id)).merged_as for change in changes}) == 1
    for id, left, line in ((2, "ACD", "A"), (4, "AC", "A"), (1, "C", "line 3")):
        await revert(site, id)
        assert (names(site), host.git("show", "main:src/lines.txt").splitlines()[3]) == (left, line)
    await site.check()


async def test_a_stacked_change_that_came_by_a_push_from_outside_is_undone_alone(site):
    await site.elect()
    host, site.farm.held = site.host, True
    parent = await site.approve(host.change("A"))
    child = await site.approve(host.change("C", host.change("B", parent.commit)))
    host.set_main(host.change("D", child.commit))
    await site.verdict(child.id)
    site.farm.held = False
    await revert(site, child.id)
    assert names(site) == "AD"


async def test_a_revert_that_cannot_be_made_says_why(site):
    await site.elect()
    host = site.host
    first = await landed(site, host.commit(host.first, {"README": "first\n"}))
    await landed(site, host.change("A"))
    second = await landed(site, host.commit(host.main, {"README": "second\n"}))
    failed = await site.verdict((await site.approve(host.change("broken"))).id)

    async def refusal(id: int) -> str:
        with pytest.raises((Conflict, NotFound)) as raised:
            await site.ask(lambda service: service.revert(id, THE_GATE))
        return str(raised.value)

    assert f"later edits in README, from change {second}. Revert" in await refusal(first)
    assert "is failed, not merged" in await refusal(failed.id)
    assert "there is no change 99" in await refusal(99)
    await revert(site, second)
    assert "nothing to revert" in await refusal(second)
    host.set_main(host.first)
    await until(lambda: site.current.leader.engine.state.main == host.first)
    assert "has been rewound" in await refusal(first)


async def test_asking_twice_makes_one_revert_and_a_withdrawn_one_can_be_made_again(site):
    await site.elect()
    id = await landed(site, site.host.change("A"))
    site.farm.held, ada = True, Caller("Ada", "approver")
    answers = await asyncio.gather(*(site.current.service.revert(id, ada) for _ in range(2)))
    assert [(change.id, change.author, new) for change, new in answers] == [
        (2, "Ada", True),
        (2, "Ada", False),
    ]
    await site.ask(lambda service: service.withdraw(2))
    with pytest.raises(Conflict, match="send `replaces: 2`"):
        await revert(site, id)
    assert (await site.ask(lambda service: service.revert(id, ada, 2)))[0].id == 3
    await site.ask(lambda service: service.withdraw(3))
    with pytest.raises(Conflict, match="send `replaces: 3`"):
        await revert(site, id, replaces=2)
    assert (await site.ask(lambda service: service.last_revert(id))).id == 3
    site.farm.held = False
    assert (await revert(site, id, replaces=3), names(site)) == (4, "")


async def test_a_retried_revert_is_the_revert_and_undoes_only_once(site):
    await site.elect()
    host = site.host
    id = await landed(site, host.commit(host.first, {"src/lines.txt": None}))
    site.farm.held = True
    await site.ask(lambda service: service.revert(id, THE_GATE))
    await site.ask(lambda service: service.withdraw(2))
    await site.ask(lambda service: service.retry(RetryRequest(changes=[2], key="again"), THE_GATE))
    change, is_new = await site.ask(lambda service: service.revert(id, THE_GATE, 2))
    assert (change.id, is_new) == (3, False)
    site.farm.held = False
    await site.verdict(3)
    await landed(site, host.commit(host.main, {"src/lines.txt": None, "src/renamed.txt": LINES}))
    with pytest.raises(Conflict, match="change 3 has undone change 1"):
        await revert(site, id, replaces=3)


async def test_a_change_whose_revert_was_reverted_can_be_undone_again(site):
    await site.elect()
    id = await landed(site, site.host.change("A"))
    await revert(site, undoing := await revert(site, id))
    await revert(site, id, replaces=undoing)
    assert names(site) == ""


@pytest.mark.parametrize("more", [{}, {"src/A.txt": "A"}], ids=["alone", "with a file"])
async def test_a_union_merge_does_not_keep_what_a_revert_is_to_remove(site, more):
    host = site.host
    host.set_main(host.commit(host.first, {"NEWS": "news\n", ".gitattributes": "NEWS merge=union\n"}))
    await site.elect()
    id = await landed(site, host.commit(host.main, {"NEWS": "news\na\n"} | more))
    await landed(site, host.commit(host.main, {"NEWS": "news\na\nb\n"}))
    with pytest.raises(Conflict, match="later edits in NEWS, from change 2"):
        await revert(site, id)


async def test_a_revert_fails_if_a_union_merge_with_a_change_ahead_would_keep_its_lines(site):
    host = site.host
    host.set_main(host.commit(host.first, {"NEWS": "news\n", ".gitattributes": "NEWS merge=union\n"}))
    await site.elect()
    id = await landed(site, host.commit(host.main, {"NEWS": "news\na\n"}))
    site.farm.held = True
    await site.approve(host.commit(host.main, {"NEWS": "news\na\nb\n"}))
    undoing, _ = await site.ask(lambda service: service.revert(id, THE_GATE))
    site.farm.held = False
    assert "conflicts with later edits in NEWS" in (await site.verdict(undoing.id)).verdict
    await site.check()


async def test_a_change_that_came_from_outside_is_undone_without_what_a_sibling_landed(site):
    await site.elect()
    host, site.farm.held = site.host, True
    shared = host.change("X")
    first, second = [await site.approve(host.change(name, shared)) for name in "ST"]
    await land_first(site)
    host.set_main(with_main(host, second.commit))
    await site.verdict(second.id)
    site.farm.held = False
    await revert(site, second.id)
    assert (first.covers[1], names(site)) == (shared, "SX")


async def test_with_a_forge_only_an_admin_may_revert(site):
    leader = await site.elect()
    id = await landed(site, site.host.change("A"))
    leader.leader.service.approvals._bridge = mock.AsyncMock(
        time_of=float, adopt=bool, require_own_key=mock.Mock()
    )
    with pytest.raises(Forbidden, match="needs an admin"):
        await leader.service.revert(id, Caller("Ada", "approver"))
    await revert(site, id)


async def test_no_other_approval_may_take_a_reverts_key(site):
    await site.elect()
    id = await landed(site, site.host.change("A"))
    with pytest.raises(TollgateError, match="the gate's own reverts"):
        await site.approve(site.host.change("B"), f"tollgate-revert-{id}-1")
    await revert(site, id)
    assert names(site) == ""


async def test_a_parent_that_shares_its_childs_squash_is_undone_alone(site):
    site.configure("repo", merge_method="squash")
    host = site.host
    host.set_main(host.change("broken"))
    await site.elect()
    parent = await site.approve(host.change("A", host.main))
    fix = await site.approve(host.commit(parent.commit, {"src/broken.txt": None, "src/B.txt": "B"}))
    await site.ask(lambda service: service.promote(fix.id, urgent=True))
    assert (await site.verdict(fix.id)).merged_as == (await site.verdict(parent.id)).merged_as
    await revert(site, parent.id)
    assert names(site) == "B"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an approval does not look for reverted work")
async def test_a_fix_on_a_reverted_branch_brings_the_work_back_or_says_that_it_does_not(site):
    await site.elect()
    await revert(site, await landed(site, feature := site.host.change("A")))
    mended = await site.verdict((await site.approve(site.host.change("B", feature))).id)
    assert names(site) == "AB" or "revert" in repr(mended).lower()
