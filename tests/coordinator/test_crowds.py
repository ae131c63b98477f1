"""A crowd of approvals is inspected ahead of its batch, and costly ones hold up no other."""

import asyncio

import pytest

from tests.coordinator.rig import until
from tests.coordinator.test_admission import at_once, request
from tollgate.base.errors import Conflict
from tollgate.coordinator.approvals import admission, applicants
from tollgate.coordinator.approvals.applicants import Applicant, Line
from tollgate.forge.interface import VettedApproval
from tollgate.git.mirror import surveyor
from tollgate.git.mirror.mirror import Mirror


@pytest.fixture(autouse=True)
def small_crowds(monkeypatch):
    monkeypatch.setattr(admission, "CROWD", 2)
    monkeypatch.setattr(applicants, "LIGHT", 2)
    monkeypatch.setattr(applicants, "HEAVY_COMMITS", 3)
    monkeypatch.setattr(surveyor, "FEW_CHANGES", 1)


def applicant(commit: str, covers: str | None) -> Applicant:
    made = Applicant(VettedApproval(request(commit * 40), ""), 0, False, None)
    made.covers = tuple(each * 40 for each in covers) if covers else None
    return made


async def test_a_light_change_passes_heavy_ones_unless_it_may_be_their_child():
    line = Line()
    covers = {"a": "a12", "b": "ba12", "c": "c", "d": "db", "e": None, "f": "f34", "0": "0"}
    line.join([applicant(*each) for each in covers.items()])
    batches = []
    while line:
        batches.append("".join(each.request.commit[0] for each in line.take_ready()))
    assert batches == ["ac0", "bde", "f"]


async def test_an_approval_passes_a_deep_stack_which_keeps_its_order(site):
    leader = await site.elect()
    site.farm.held, stack = True, [site.host.change("s0")]
    for number in range(1, 9):
        stack.append(site.host.change(f"s{number}", stack[-1]))
    trap = leader.trap("before push pin", alone=True)
    answers = asyncio.ensure_future(at_once(site, *map(request, stack)))
    await until(lambda: trap.sprung)
    other = asyncio.ensure_future(site.approve(site.host.change("other")))
    await until(lambda: len(leader.leader._admission._to_admit) == 7)
    trap.go_on.set()
    changes = [change for change, _ in await answers]
    assert [change.commit for change in sorted(changes, key=lambda each: each.id)] == stack
    assert (await other).id == 5
    assert changes[-1].covers == tuple(reversed(stack))
    site.farm.held = False
    assert (await site.verdict(changes[-1].id)).state == "merged"
    await site.check()


async def test_what_was_inspected_ahead_does_not_outlast_a_move_of_main(site, monkeypatch):
    leader = (await site.elect()).leader
    site.farm.held, inspect, host = True, Mirror.inspect, site.host
    child = host.change("child", parent := host.change("parent"))

    async def then_main_moves(*arguments):
        found = await inspect(*arguments)
        host.set_main(parent)
        if not leader._lander.main_lock.locked():
            await until(lambda: leader.engine.state.main == parent)
        return found

    monkeypatch.setattr(Mirror, "inspect", then_main_moves)
    refusal, (change, _) = await at_once(site, request(parent), request(child))
    assert isinstance(refusal, Conflict)
    assert (change.covers, leader.engine.state.changes[change.id].paths) == ((child,), ("src/child.txt",))
