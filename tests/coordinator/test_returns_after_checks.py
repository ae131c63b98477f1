"""A pull request that left the queue only for a pending check returns by itself, unless it is taken back."""

import pytest
from msgspec.structs import replace

from tests.coordinator.backups import catch_up_from, resume, take_backup
from tests.coordinator.forge_rig import ADMIN, APPROVER, LINT, Team
from tests.coordinator.rig import until
from tollgate.base.config import ChangeClass
from tollgate.base.errors import Conflict
from tollgate.base.wording import MAY_RETURN
from tollgate.migrate.checks import BEFORE_THE_UPGRADE

pytestmark = pytest.mark.usefixtures("quick_appeals")
WAYS = ["a review", "a command", "a token"]


@pytest.fixture
async def team(site, monkeypatch):
    return await Team(site, monkeypatch).start()


async def queued(gate, way="a review"):
    pull = gate.forge.open(gate.host.change("A"))
    if way == "a token":
        await gate.approve(pull.head, APPROVER)
    else:
        pull.review() if way == "a review" else pull.say("/merge")
    await until(lambda: gate.changes_of(pull.head))
    return pull


async def leaves(gate, pull):
    pull.require(pending=LINT)
    left = await gate.decide(gate.changes_of(pull.head)[-1])
    assert left.state == "withdrawn"
    return left


async def comes_back(gate, pull):
    pull.require()
    await until(lambda: gate.state.change_of(pull.head))
    return gate.state.change_of(pull.head)


@pytest.mark.parametrize("way", WAYS)
async def test_it_returns_each_time_and_under_any_leader(team, way):
    pull = await queued(team, way)
    for _ in range(2):
        await leaves(team, pull)
        await until(lambda: pull.status == f"Not queued: {LINT}")
        await team.start()
        await comes_back(team, pull)
    assert await team.settle() == {"A"}


async def test_the_api_tells_whether_it_may_return(team):
    left = await leaves(team, pull := await queued(team))
    assert left.may_return and left.left_for_check and "may return" in left.verdict
    assert "withdraw" in (await team.site.ask(lambda service: service.actions(left.id, ADMIN))).actions
    returned = await comes_back(team, pull)
    left = await team.site.change(left.id)
    assert (left.may_return, left.retried_as) == (False, returned.id) and "may return" not in left.verdict


@pytest.mark.parametrize("way", ["a command", "a token"])
@pytest.mark.parametrize(
    "how", ["/cancel", "a push", "a request for changes", "a withdrawal", "a draft mark", "a failed check"]
)
async def test_it_stays_out_after_anything_that_would_have_withdrawn_it(team, how, way):
    left = await leaves(team, pull := await queued(team, way))
    if how == "a withdrawal":
        await team.withdraw(left)
    else:
        {
            "/cancel": lambda: pull.say("/cancel"),
            "a push": lambda: pull.push(team.host.change("B")),
            "a request for changes": pull.refuse,
            "a draft mark": pull.mark_as_draft,
            "a failed check": lambda: pull.require(refusal="the required check lint has failed"),
        }[how]()
    await team.has_read(pull)
    if how == "a push":
        pull.push(left.commit)
    pull.require()
    await team.has_read(pull)
    assert not await team.settle() and "may return" not in (await team.site.change(left.id)).verdict
    pull.say("/merge")
    await until(lambda: team.state.queue)
    assert await team.settle() == {"A"}


@pytest.mark.parametrize("is_withdrawn", [False, True])
async def test_a_restore_knows_whether_it_was_withdrawn(team, is_withdrawn):
    left = await leaves(team, pull := await queued(team))
    backup = await take_backup(team.site)
    if is_withdrawn:
        await team.withdraw(left)
    await catch_up_from(team.site, backup)
    await resume(team.site)
    pull.require()
    assert await team.settle() == (set() if is_withdrawn else {"A"})


@pytest.mark.parametrize("way", ["a review", "a token"])
@pytest.mark.parametrize("since", ["nothing", "another check", "a failure", "an overturn"])
async def test_a_withdrawal_of_the_first_change_reaches_the_last_in_its_place(team, way, since):
    first = await leaves(team, pull := await queued(team, way))
    second = await comes_back(team, pull)
    if since == "another check":
        await leaves(team, pull)
        await comes_back(team, pull)
    elif since != "nothing":
        await team.fail_early(second)
    if since == "an overturn":
        await team.until_it_returns(second)
    assert (await team.withdraw(first)).called_off
    assert not await team.settle()


async def test_but_not_a_change_that_a_later_request_queued(team):
    await team.withdraw(left := await leaves(team, pull := await queued(team)))
    pull.require()
    pull.say("/merge")
    await until(lambda: team.state.queue)
    with pytest.raises(Conflict, match="may still land"):
        await team.withdraw(left)
    assert await team.settle() == {"A"}


@pytest.mark.parametrize("ending", ["failed", "withdrawn"])
async def test_any_other_ending_of_the_change_that_returned_is_final(team, ending):
    await leaves(team, pull := await queued(team))
    second = await comes_back(team, pull)
    if ending == "withdrawn":
        await team.withdraw(second)
    else:
        team.host.set_main(team.host.commit(team.host.main, {"src/A.txt": "a conflict"}))
        await team.decide(second)
    await team.has_read(pull)
    await team.settle()
    assert [each.state for each in team.changes_of(pull.head)] == ["withdrawn", ending]


@pytest.mark.parametrize("first", ["a check", "an overturn"])
async def test_neither_kind_of_return_uses_up_the_other(team, first):
    pull = await queued(team)
    if first == "a check":
        await leaves(team, pull)
        await comes_back(team, pull)
    await team.until_it_returns(await team.fail_early(team.state.change_of(pull.head)))
    team.slow.clear()
    await leaves(team, pull)
    pull.require()
    assert await team.settle() == {"A"}


async def test_a_dismissal_still_counts_after_several_returns(team):
    pull = await queued(team)
    for _ in range(2):
        await leaves(team, pull)
        await comes_back(team, pull)
    pull.dismiss()
    assert not await team.settle()


async def test_the_layer_that_fell_with_it_returns_each_time(team):
    bottom = await queued(team)
    top = await team.propose(team.host.change("top", bottom.head))
    for _ in range(2):
        await leaves(team, bottom)
        fallen = await team.decide(team.changes_of(top.head)[-1])
        assert fallen.may_return, fallen.verdict
        await comes_back(team, bottom)
        await comes_back(team, top)
    assert await team.settle() == {"A", "top"}


async def test_a_change_that_the_gate_could_not_see_needs_a_new_request(team):
    left = await leaves(team, pull := await queued(team))
    await team.site.current.leader.bridge._ownership.outages.note_changes({pull.number: team.forge.now()})
    pull.require()
    assert not await team.settle() and (await team.site.change(left.id)).no_return


@pytest.mark.parametrize("way", ["a review", "a token"])
async def test_one_that_left_under_format_7_is_told_to_ask_again(team, way):
    pull = await queued(team, way)
    pull.require(pending=LINT)
    # This is the record that release 0.7.0 wrote.
    await team.site.ask(lambda service: service.withdraw(team.state.queue[0], MAY_RETURN + LINT))
    await team.start()
    pull.require()
    await until(lambda: any(BEFORE_THE_UPGRADE in each for each in pull.comments))
    assert not await team.settle()
    pull.say("/merge")
    await until(lambda: team.state.queue)


async def test_a_withdrawal_also_ends_a_request_that_came_while_it_was_out(team):
    left = await leaves(team, pull := await queued(team))
    await team.has_read(pull)
    pull.review()
    await team.withdraw(left)
    pull.require()
    await team.has_read(pull)
    assert not await team.settle()


async def test_a_layer_is_not_refused_because_its_bottom_is_out(team):
    bottom = await queued(team)
    top = await team.propose(team.host.change("top", bottom.head))
    bottom.require(pending=LINT)
    await team.site.ask(lambda service: service.pause("the top stays queued"))
    await team.site.ask(lambda service: service.withdraw(team.state.queue[0], LINT, for_check=True))
    clearance = team.site.current.leader.bridge.clearance
    answer = await clearance._ask(team.changes_of(top.head), reads_main=True)
    assert answer.waiting and not answer.refused


async def test_it_waits_for_a_place_in_its_class(site, monkeypatch):
    site.config = replace(
        site.config, classes=(ChangeClass(name="agents", max_queued=1, approvers=("rob",)),)
    )
    team = await Team(site, monkeypatch).start()
    await leaves(team, pull := await queued(team))
    await team.propose(team.host.change("B"))
    pull.require()
    await until(lambda: site.current.leader.places.refusals["agents"])
    assert not team.state.change_of(pull.head)
    assert await team.settle() == {"A", "B"}


async def both_layers_out(team):
    """Each has left for a check of its own."""
    bottom = await queued(team)
    top = await team.propose(team.host.change("top", bottom.head))
    for pull in top, bottom:
        pull.require(pending=LINT)
        id = team.state.change_of(pull.head).id
        await team.site.ask(lambda service, id=id: service.withdraw(id, LINT, for_check=True))
    return bottom, top


async def test_two_layers_that_left_for_their_own_checks_both_return(team):
    bottom, top = await both_layers_out(team)
    (left,), returns = team.changes_of(top.head), team.site.current.leader._returns
    top.require()
    await team.has_read(top)
    tried = returns._put_off.get(left.id)
    await until(lambda: left.no_return or returns._put_off.get(left.id) != tried)
    bottom.require()
    assert await team.settle() == {"A", "top"}


async def test_but_not_the_top_once_the_bottom_was_cancelled(team):
    bottom, top = await both_layers_out(team)
    bottom.say("/cancel")
    await until(lambda: team.changes_of(bottom.head)[0].is_taken_back)
    bottom.require()
    team.forge.skip(seconds=5)
    bottom.say("/merge")
    await until(lambda: team.state.change_of(bottom.head))
    top.require()
    assert await team.settle() == {"A"}
