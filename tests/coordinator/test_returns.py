"""Nothing returns that was taken back or replaced, and no outage leaves a good change failed."""

import asyncio

import pytest

from tests.coordinator.forge_rig import ADMIN, APPROVER, Team
from tests.coordinator.rig import until
from tests.coordinator.test_outbox import REFUSE_FENCE
from tollgate.base.errors import Conflict, TollgateError, Unavailable, Undated
from tollgate.coordinator.landing import outbox
from tollgate.core.classes import held_since

pytestmark = pytest.mark.usefixtures("quick_appeals")


@pytest.fixture
async def team(site, monkeypatch):
    return await Team(site, monkeypatch).start()


def version(team, name, *others, author="Ada", on=None):
    """It adds a file of that name, and some that other versions add too."""
    files = {f"src/{each}.txt": "text\n" for each in (name, *others)}
    return team.host.commit(on or team.host.first, files, author=author)


@pytest.mark.parametrize("by", ["an admin", "a review"])
async def test_a_change_that_an_outage_failed_returns(team, by):
    commit = team.host.change("A")
    await (team.approve(commit) if by == "an admin" else team.propose(commit))
    await team.fail_early(team.changes_of(commit)[0])
    assert await team.settle() == {"A"}


@pytest.mark.parametrize(
    ("first", "second", "author", "shared", "is_replaced"),
    [
        ("refs/remotes/origin/feature", "refs/heads/feature", "Bob", (), True),
        ("feature", "origin/feature", "Ada", (), True),
        ("refs/heads/main", "refs/heads/main", "Ada", (), True),
        ("refs/heads/main", "refs/heads/main", "Bob", ("both",), False),
        (None, None, "Ada", ("both",), True),
        ("refs/heads/feature", None, "Ada", ("both",), True),
        (None, "refs/heads/feature", "Ada", ("both",), True),
        (None, None, "Ada", (), False),
        (None, None, "Bob", ("both",), False),
        ("refs/heads/one", "refs/heads/other", "Ada", ("both",), False),
    ],
)
async def test_a_later_approval_replaces_only_the_same_work(team, first, second, author, shared, is_replaced):
    failed = await team.fail_early(await team.approve(version(team, "old", *shared), ref=first))
    new = await team.approve(version(team, "new", *shared, author=author), ref=second)
    assert ("old" not in await team.settle()) == is_replaced
    assert (f"change {new.id}" in (await team.site.change(failed.id)).no_return) == is_replaced


@pytest.mark.parametrize("is_retried", [False, True])
async def test_a_second_revert_replaces_the_first(team, is_retried):
    work = await team.decide(await team.approve(team.host.change("A")))
    first = await team.revert(work)
    if is_retried:
        await team.withdraw(first)
        (first,) = (await team.retry(first)).changes
    await team.fail_early(first)
    await team.withdraw(await team.revert(work, replaces=first.id))
    assert await team.settle() == {"A"}


async def stack_behind_a_slow_change(team):
    """The parent has failed early, and its child is still queued."""
    parent = await team.approve(team.host.change("parent"))
    await team.approve(team.host.change("behind"))
    team.slow.add((await team.approve(team.host.change("slow"))).id)
    child = await team.approve(team.host.change("child", parent.commit))
    await team.fail_early(parent)
    assert (await team.site.change(child.id)).state == "queued"
    return parent, child


@pytest.mark.parametrize("child_fails", ["before the approval", "before the overturn", "last"])
@pytest.mark.parametrize("how", ["approved", "retried alone", "built upon"])
async def test_a_child_follows_its_parents_work(team, how, child_fails):
    parent, child = await stack_behind_a_slow_change(team)
    if child_fails == "before the approval":
        team.slow.clear()
        await team.decide(child)
    if how == "retried alone":
        await team.retry(parent, alone=True)
    else:
        await team.approve(parent.commit if how == "approved" else team.host.change("other", parent.commit))
    if child_fails == "before the overturn":
        team.slow.clear()
        await team.decide(child)
    elif child_fails == "last":
        team.release_builds()
        await until(lambda: parent.id not in team.state.appeals)
    assert await team.settle() >= {"parent", "child"}


async def test_also_if_the_parents_next_change_fails_early_too(team):
    parent, child = await stack_behind_a_slow_change(team)
    team.slow.clear()
    await team.decide(child)
    await team.fail_early(await team.approve(parent.commit))
    assert await team.settle() >= {"parent", "child"}


@pytest.mark.parametrize("ref", [None, "stack"])
async def test_a_top_that_can_only_fail_replaces_nothing_beneath_it(team, ref):
    _, child = await stack_behind_a_slow_change(team)
    await team.approve(team.host.change("top", child.commit), ref=ref)
    assert await team.settle() >= {"parent", "child", "top"}


async def test_a_retry_leaves_out_a_child_that_was_replaced(team):
    parent, child = await stack_behind_a_slow_change(team)
    team.slow.clear()
    await team.decide(child)
    await team.approve(version(team, "child", "mended"))
    retried = await team.retry(parent)
    assert [each.commit for each in retried.changes] == [parent.commit] and "replaced" in retried.skipped[0]


async def test_a_commit_that_has_returned_gets_its_full_proof_first(team):
    first = await team.fail_early(await team.approve(commit := team.host.change("A")))
    await team.until_it_returns(first)
    await team.withdraw(first)
    team.struck.add((again := await team.approve(commit)).id)
    await team.approve(team.host.change("behind"))
    assert not (await team.decide(again)).failed_early


@pytest.mark.parametrize("is_seen_at_once", [False, True])
@pytest.mark.parametrize("how", ["/cancel", "a close", "a push"])
async def test_a_pull_request_can_call_back_a_failed_change_of_an_admins(team, how, is_seen_at_once):
    await team.has_read(pull := team.forge.open(team.host.change("A")))
    failed = await team.fail_early(await team.approve(pull.head))
    team.forge.skip(seconds=5)
    other = team.host.change("B")
    {"/cancel": lambda: pull.say("/cancel"), "a close": pull.close, "a push": lambda: pull.push(other)}[how]()
    if is_seen_at_once:
        await team.has_read(pull)
    assert not await team.settle() and (await team.site.change(failed.id)).no_return


async def test_and_the_change_in_its_place_up_to_its_push(team):
    await team.has_read(pull := team.forge.open(team.host.change("A")))
    failed = await team.fail_early(await team.approve(pull.head))
    await team.until_it_returns(failed)
    pull.close()
    assert not await team.settle()


@pytest.mark.parametrize("how", ["a draft mark", "a push"])
async def test_a_failed_pull_request_stays_out_after_a_step_that_is_undone(team, how):
    pull = await team.propose(commit := team.host.change("A"))
    await team.fail_early(team.changes_of(commit)[0])
    team.forge.skip(seconds=5)
    pull.mark_as_draft() if how == "a draft mark" else pull.push(team.host.change("B"))
    await team.has_read(pull)
    pull.require() if how == "a draft mark" else pull.push(commit)
    assert not await team.settle()


@pytest.mark.parametrize("what", ["its commit", "its parent", "its failed parent"])
async def test_no_request_outlasts_a_withdrawal_while_the_forge_is_slow(team, what):
    await team.propose(commit := team.host.change("A"))
    (change,) = team.changes_of(commit)
    if what == "its failed parent":
        await team.fail_early(change)
    child = team.host.change("B", commit)
    with team.slow_forge() as asked:
        if what == "its commit":
            late = asyncio.create_task(team.approve(commit, APPROVER))
        else:
            request = team.request(child)
            late = asyncio.create_task(team.site.current.service.approve(request, ADMIN))
        await asked.wait()
        await team.withdraw(change)
    await asyncio.wait([late])
    assert isinstance(late.exception(), Conflict) == (what == "its commit")
    assert not await team.settle()


@pytest.mark.parametrize("when", ["before the retry", "after it"])
async def test_a_retry_does_not_land_a_layer_whose_review_is_dismissed(team, when):
    bottom = await team.propose(team.host.change("bottom"))
    top = await team.propose(team.host.change("top", bottom.head))
    await team.withdraw(withdrawn := team.changes_of(bottom.head)[0])
    await team.decide(*team.changes_of(top.head))
    if when == "before the retry":
        top.dismiss()
    assert len((await team.retry(withdrawn)).changes) == (1 if when == "before the retry" else 2)
    top.dismiss()
    assert await team.settle() == {"bottom"}


async def test_the_withdrawal_of_an_old_id_says_that_its_commit_is_queued_again(team):
    await team.withdraw(old := await team.approve(team.host.change("A")))
    (new,) = (await team.retry(old)).changes
    with pytest.raises(Conflict, match=f"may still land in change {new.id}"):
        await team.withdraw(old)
    await team.withdraw(new)
    assert (await team.withdraw(old)).state == "withdrawn"


async def test_no_return_waits_for_the_push_of_another(team):
    parent = await team.approve(team.host.change("parent"))
    children = [await team.approve(team.host.change(name, parent.commit)) for name in "ABCDEF"]
    await team.fail_early(parent)
    await team.decide(*children)
    trap = team.site.current.trap("after push pin", alone=True)
    team.release_builds()
    await until(lambda: trap.sprung)
    trap.go_on.set()
    trap = team.site.current.trap("before push pin", alone=True)
    await until(lambda: len(team.site.current.leader._returns._on_their_way) == len(children))
    trap.go_on.set()
    assert await team.settle() == {"parent", *"ABCDEF"}


@pytest.mark.parametrize("what", ["the commit", "a sibling of its child"])
async def test_a_child_that_can_only_fail_lets_no_undated_approval_in(team, what):
    parent = await team.approve(team.host.change("parent"))
    team.slow.add((await team.approve(team.host.change("slow"))).id)
    await team.approve(team.host.change("child", parent.commit))
    await team.withdraw(parent)
    request = team.request(parent.commit if what == "the commit" else team.host.change("B", parent.commit))
    with pytest.raises(Undated):
        await team.site.ask(lambda service: service.approve(request, ADMIN, is_undated=True))


async def test_a_retry_brings_no_commit_that_was_withdrawn_since(team):
    parent = await team.approve(team.host.change("parent"))
    middle = team.host.change("middle", parent.commit)
    top = await team.approve(team.host.change("top", middle))
    await team.withdraw(parent)
    await team.decide(top)
    await team.withdraw(await team.approve(middle))
    assert "was withdrawn" in (await team.retry(parent)).skipped[0]
    assert await team.settle() == {"parent"}


async def test_a_retry_keeps_the_terms_of_a_childs_latest_approval(team):
    parent, other = [await team.approve(team.host.change(name)) for name in ("parent", "other")]
    child = await team.approve(team.host.change("child", parent.commit))
    for change in (parent, other):
        await team.withdraw(change)
    await team.decide(child)
    (parent,) = (await team.retry(parent, alone=True)).changes
    child = await team.approve(child.commit, after=other.id)
    await team.withdraw(parent)
    await team.decide(child)
    await team.retry(parent)
    assert await team.settle() == {"parent"}


async def test_a_cancel_ends_a_request_that_was_waiting_for_a_place(team):
    await team.has_read(pull := team.forge.open(team.host.change("A")))
    since = held_since.mark(team.state.next_change, team.forge.now() - 20)
    team.forge.skip(seconds=-10)
    pull.say("/cancel")
    await team.approve(pull.head, APPROVER, held_since=since)
    assert not await team.settle()


async def test_a_withdrawal_is_in_force_while_the_origin_lacks_the_failure(team, monkeypatch):
    failed = await team.fail_early(await team.approve(team.host.change("A")))
    monkeypatch.setattr(outbox, "ENDING_SECONDS", 0.1)
    team.host.hook("pre-receive", REFUSE_FENCE)
    team.state.unsaved.add(failed.id)
    with pytest.raises(Unavailable, match="the store has the withdrawal"):
        await team.site.current.service.withdraw(failed.id)
    assert not team.state.may_land(team.state.changes[failed.id])


async def test_an_admins_key_cannot_pass_for_a_pull_requests(team):
    with pytest.raises(TollgateError, match="the gate's own"):
        await team.site.approve(team.host.change("A"), "gitea/4000000000/1")
    await team.site.approve(team.host.change("B"), "gitea/nightly")
    assert await team.settle() == {"B"}


async def test_a_withdrawn_commit_leaves_the_origin_while_its_verdict_is_pending(team):
    failed = await team.fail_early(await team.approve(team.host.change("A")))
    team.host.forget_branches()
    await team.withdraw(failed)
    team.site.current.leader._pins.sweep_soon()
    await until(lambda: not team.host.git("for-each-ref", "--contains", failed.commit))
    assert (await team.site.change(failed.id)).confirmation == "pending"
    assert not await team.settle()


async def test_a_retry_of_a_layer_keeps_it_behind_its_bottom(team):
    bottom = await team.propose(team.host.change("bottom"))
    top = await team.propose(team.host.change("top", bottom.head))
    await team.fail_early(team.changes_of(bottom.head)[0])
    retried = await team.retry(await team.decide(*team.changes_of(top.head)))
    assert [each.commit for each in retried.changes] == [bottom.head, top.head]


@pytest.mark.parametrize(
    ("shared", "title", "is_replaced"), [("a", "Other", False), ("a", "Same", True), ("ab", "Other", True)]
)
async def test_one_shared_file_is_not_enough_to_replace_a_queued_change(team, shared, title, is_replaced):
    old = await team.approve(version(team, "old", *shared), title="Same")
    await team.approve(version(team, "new", *shared), title=title)
    assert team.state.changes[old.id].no_return.startswith("change 3 may have replaced") == is_replaced
    await team.fail_early(old)
    assert ("old" not in await team.settle()) == is_replaced


async def test_the_forges_late_call_off_does_not_refuse_a_new_request(team):
    pull = await team.propose(team.host.change("A"))
    failed = await team.fail_early(team.changes_of(pull.head)[0])
    with team.slow_forge() as asked:
        again = asyncio.create_task(team.approve(pull.head, APPROVER))
        await asked.wait()
        await team.site.ask(lambda service: service.withdraw(failed.id, "it was closed, and reopened"))
    await again
    assert await team.settle() == {"A"}


@pytest.mark.parametrize("ref", [None, "main", "feature"])
async def test_a_commit_that_its_author_has_dropped_does_not_return(team, ref):
    wanted = version(team, "wanted")
    await team.fail_early(await team.approve(version(team, "dropped", on=wanted), ref=ref))
    await team.approve(wanted, ref=ref)
    assert await team.settle() == {"wanted"}


async def fallen(team, parent, commit, **fields):
    """Approves a child, and returns it once it has failed for its parent's pending verdict."""
    child = await team.approve(commit, **fields)
    await team.fail_early(parent)
    return await team.decide(child)


@pytest.mark.parametrize("ref", ["main", "feature"])
async def test_nor_if_it_was_a_change_of_its_own_on_that_branch(team, ref):
    parent = await team.approve(version(team, "wanted"), ref=ref)
    await fallen(team, parent, version(team, "dropped", on=parent.commit), ref=ref)
    await team.approve(parent.commit, ref=ref)
    assert await team.settle() == {"wanted"}


def edit(team, on, first, last, *others):
    """It sets the first and last lines of one file, and adds some others."""
    files = {"src/lib.txt": first + "\n" * 20 + last + "\n"} | {
        f"src/{each}.txt": "text\n" for each in others
    }
    return team.host.commit(on, files, author="Ada")


@pytest.mark.parametrize("how", ["approved", "retried alone"])
@pytest.mark.parametrize("is_on_top", [False, True])
async def test_a_parent_that_is_back_is_no_new_version_of_its_child(team, how, is_on_top):
    base = (await team.decide(await team.approve(edit(team, team.host.first, "a", "z")))).commit
    parent = await team.approve(edit(team, base, "A", "z"), ref="feature")
    commit = edit(team, parent.commit, "A", "Z") if is_on_top else edit(team, base, "a", "Z")
    await fallen(team, parent, commit, after=parent.id)
    await (
        team.approve(parent.commit, ref="feature") if how == "approved" else team.retry(parent, alone=True)
    )
    await team.settle()
    assert team.host.git("show", "main:src/lib.txt").split() == ["A", "Z"]


@pytest.mark.parametrize("is_same_file", [False, True])
async def test_an_amended_child_is_known_by_the_files_that_it_edits_itself(team, is_same_file):
    base = (await team.decide(await team.approve(edit(team, team.host.first, "a", "z")))).commit
    parent = await team.approve(edit(team, base, "A", "z"))
    await fallen(team, parent, edit(team, parent.commit, "A", "Z" if is_same_file else "z", "old"))
    await team.approve(edit(team, parent.commit, "A", "Z"))
    assert ("old" in await team.settle()) != is_same_file


async def fail_for_good(team, parent, child):
    """The parent's verdict is confirmed, so neither can return."""
    team.wants_early_verdicts = False
    team.struck.add(parent.id)
    team.site.configure("queue", confirm_first=True)
    await team.start()
    assert (await team.decide(parent, child)).confirmation == "confirmed"


@pytest.mark.parametrize("has_merged", [False, True])
async def test_a_retry_leaves_out_a_child_whose_branch_was_rewritten_after_it_failed(team, has_merged):
    parent = await team.approve(version(team, "parent"), ref="base")
    await fail_for_good(
        team, parent, await team.approve(version(team, "old", on=parent.commit), ref="feature")
    )
    new = await team.approve(version(team, "new"), ref="origin/feature")
    if has_merged:
        await team.decide(new)
    retried = await team.retry(parent)
    assert await team.settle() == {"parent", "new"} and f"as change {new.id}" in retried.skipped[0]


@pytest.mark.parametrize("is_appeal_open", [False, True])
async def test_nor_does_it_bring_a_replaced_parent_along(team, is_appeal_open):
    parent = await team.approve(version(team, "old"), ref="feature")
    child = await team.approve(version(team, "child"), ref="child", after=parent.id)
    await fail_for_good(team, parent, child)
    if not is_appeal_open:
        team.site.let_appeals_lapse()
    await team.decide(await team.approve(version(team, "new"), ref="feature"))
    with pytest.raises(Conflict, match=f"depends on change {parent.id}.*name that one too"):
        await team.retry(child)
    assert await team.settle() == {"new"}


async def test_a_withdrawal_says_that_its_commit_may_return_inside_another_change(team):
    await team.withdraw(old := await team.approve(team.host.change("A")))
    holder = await team.fail_early(await team.approve(team.host.change("B", old.commit)))
    with pytest.raises(Conflict, match=f"change {holder.id}"):
        await team.withdraw(old)
