"""The partner that a change fails with may be found after its verdict has been told."""

from types import SimpleNamespace

from tollgate.forge.ticker import Ticker


async def test_a_pull_request_is_looked_at_once_for_each_cause_that_is_found():
    failed = SimpleNamespace(
        state="failed", reason="tests", because_of=(), passes_alone=False, searching=True
    )

    async def change(id):
        return failed

    ticker = Ticker(None, SimpleNamespace(change=change), None, None, None)
    ticker.follow(2, 8)
    for found in ({}, {"because_of": (1,)}, {"because_of": (), "passes_alone": True, "searching": False}):
        vars(failed).update(found)
        assert [await ticker.late_news() for _ in range(2)] == [[8], []]
