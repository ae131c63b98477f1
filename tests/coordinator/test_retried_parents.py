"""A parent is retried while its children are still queued."""

import pytest

from tests.coordinator.test_owners import person
from tests.coordinator.test_what_is_approved import drain, held, stack, withdraw  # noqa: F401
from tollgate.api.schemas import RetryRequest
from tollgate.base.errors import Conflict
from tollgate.coordinator.history.catalog import Catalog
from tollgate.coordinator.service.commands import THE_GATE
from tollgate.core.model import REPLACED_BY_RETRY

# ruff: noqa: F811


async def retry(site, *changes, by=THE_GATE, **fields):
    request = RetryRequest(changes=[each.id for each in changes], key="again", replace_queued=True, **fields)
    return await site.ask(lambda service: service.retry(request, by))


@pytest.fixture
async def paused(held):
    await held.ask(lambda service: service.pause("freeze"))
    return held


async def landed(site):
    await site.ask(lambda service: service.resume(every=True))
    return "".join(await drain(site))


async def test_a_parent_that_is_withdrawn_and_retried_in_a_pause_keeps_its_children(paused):
    parent, *children = await stack(paused, "ABC")
    await withdraw(paused, parent)
    first, repeat = await retry(paused, parent), await retry(paused, parent)
    assert [each.id for each in first.changes] == [each.id for each in repeat.changes] == [5, 6, 7]
    assert await landed(paused) == "ABC"
    assert [(await paused.change(each.id)).state for each in children] == ["withdrawn"] * 2


async def test_a_repeat_finishes_a_retry_that_was_cut_short_after_a_withdrawal(paused):
    parent, child, _ = await stack(paused, "ABC")
    await withdraw(paused, parent)
    assert len((await retry(paused, parent, alone=True)).changes) == 1
    await paused.ask(lambda service: service.withdraw(child.id, REPLACED_BY_RETRY))
    await paused.current.kill()
    await paused.elect()
    await retry(paused, parent)
    assert await landed(paused) == "ABC"


async def test_nothing_comes_back_that_a_person_withdrew_or_that_is_built_on_it(paused):
    parent, child, grandchild = await stack(paused, "ABC")
    await withdraw(paused, parent, child)
    await retry(paused, parent)
    assert await landed(paused) == "A"
    assert (await paused.change(grandchild.id)).reason == "parent"


async def test_a_withdrawal_of_the_replaced_child_is_refused_and_one_of_its_successor_holds(paused):
    parent, child = await stack(paused, "AB")
    await withdraw(paused, parent)
    successor = (await retry(paused, parent)).changes[1]
    with pytest.raises(Conflict, match="withdraw any later change"):
        await withdraw(paused, child)
    await withdraw(paused, successor)
    await retry(paused, parent)
    assert await landed(paused) == "A"


async def test_the_child_of_someone_else_is_named_and_left_alone(paused):
    parent = await paused.approve(paused.host.change("A"), author="ann@example.com")
    child = await paused.approve(paused.host.change("B", parent.commit))
    await withdraw(paused, parent)
    [refusal] = (await retry(paused, parent, by=person("ann@example.com"))).skipped
    assert f"change {child.id} will fail" in refusal
    assert (await paused.change(child.id)).state == "queued"


async def requeued(site, *changes):
    await withdraw(site, *changes)
    request = RetryRequest(changes=[each.id for each in changes], key="earlier")
    return (await site.ask(lambda service: service.retry(request, THE_GATE))).changes


async def test_a_child_that_is_named_by_an_earlier_id_is_replaced_too(paused):
    parent, child, grandchild = await stack(paused, "ABC")
    await withdraw(paused, grandchild)
    parent, doomed = await requeued(paused, parent, child)
    await withdraw(paused, parent)
    answer = await retry(paused, parent, child, grandchild)
    assert doomed.id not in [each.id for each in answer.changes]
    assert not answer.skipped
    assert await landed(paused) == "ABC"


async def test_a_named_change_that_was_queued_long_ago_hides_no_child(paused):
    (other,) = await stack(paused, "X")
    await requeued(paused, other)
    parent, _ = await stack(paused, "AB")
    await withdraw(paused, parent)
    await retry(paused, other, parent)
    assert await landed(paused) == "XAB"


async def test_a_child_that_stays_ahead_of_its_parent_is_not_given_as_retried(paused):
    parent, child = await stack(paused, "AB")
    parent, doomed = await requeued(paused, parent, child)
    await withdraw(paused, parent)
    answer = await retry(paused, parent, child, alone=True)
    assert [each.commit for each in answer.changes] == [parent.commit]
    assert f"as change {doomed.id}, which is bound to fail" in answer.skipped[0]


async def test_a_child_is_queued_again_though_one_named_parent_was_queued_already(paused):
    _, second = await requeued(paused, *(old := await stack(paused, "AB")))
    await paused.approve(paused.host.change("C", second.commit))
    await withdraw(paused, second)
    assert not (await retry(paused, *old)).skipped
    assert await landed(paused) == "ABC"


async def test_a_grandchild_that_is_queued_ahead_of_the_child_is_replaced_too(paused):
    parent, child, _ = await stack(paused, "ABC")
    await withdraw(paused, child)
    await paused.approve(child.commit, key="anew")
    await withdraw(paused, parent)
    await retry(paused, parent)
    assert await landed(paused) == "ABC"


@pytest.mark.parametrize("is_a_stack", [False, True])
async def test_a_large_retry_waits_for_the_catalog_no_more_often_than_a_small_one(
    paused, monkeypatch, is_a_stack
):
    """On a busy leader each wait takes so long that a thousand outlast the request."""
    reads, read = [], Catalog.read
    monkeypatch.setattr(Catalog, "read", lambda *given: reads.append(given) or read(*given))

    async def reads_for(names):
        if is_a_stack:
            ended = (await stack(paused, names))[:1]
        else:
            ended = [await paused.approve(paused.host.change(name)) for name in names]
        await withdraw(paused, *ended)
        reads.clear()
        assert len((await retry(paused, *ended)).changes) == len(names)
        return len(reads)

    assert await reads_for("ABC") >= await reads_for("DEFGHIJKLMNOPQ")
