"""A broken invariant ends the term, and leaves no build that the record does not know."""

import asyncio

import pytest

from tollgate.core import apply, ledger
from tollgate.core import records as r
from tollgate.core.ledger import BrokenInvariant


async def test_an_error_in_apply_ends_the_term_and_the_next_leader_lands_the_change(site, monkeypatch):
    def apply_badly(state, record):
        apply.apply(state, record)
        if isinstance(record, r.Planned) and record.kind != "main":
            raise KeyError("a bug")

    old = await site.elect()
    commit = site.host.change("A")
    with monkeypatch.context() as patch:
        patch.setattr(ledger, "apply", apply_badly)
        approving = asyncio.create_task(site.approve(commit))
        with pytest.raises(BrokenInvariant):
            await old.task
        approving.cancel()
        await asyncio.wait([approving])
    assert set(site.farm.starts) <= {event["build"] for event in await site.events("planned")}
    await site.elect()
    assert (await site.verdict((await site.approve(commit)).id)).state == "merged"
