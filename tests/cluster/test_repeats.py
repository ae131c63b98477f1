"""A command whose answer is lost is repeated, but never over another admin's later order."""

import asyncio

import pytest

from tests.cluster.harness import until
from tollgate.api.client import Client, Reply

QUARANTINE = ("POST", "/v1/quarantine", {"test": "test_pay", "reason": "flaky", "files": ["README"]})
UNQUARANTINE = ("DELETE", "/v1/quarantine?test=test_pay")


def status_after_a_lost_answer(api, request, meanwhile, *, arrives=True):
    """The first dated copy gets a proxy's 504, once `meanwhile` has run."""

    class BehindAProxy(Client):
        has_failed = False

        async def _exchange(self, url, *rest):
            if self.has_failed or self._headers["Tollgate-Seen"] == "0":
                return await super()._exchange(url, *rest)
            self.has_failed = True
            assert not arrives or (await super()._exchange(url, *rest)).status in (200, 503)
            await asyncio.to_thread(meanwhile)
            return Reply(url, 504, b"")

    async def send():
        async with BehindAProxy(api.urls, api.token, patience=120, dates_requests=True) as client:
            return (await client.request(*request)).status

    return asyncio.run(send())


def orders(api, *types):
    return [each["type"] for each in api.get("/v1/events?limit=10000")["events"] if each["type"] in types]


def test_a_repeat_undoes_no_later_order_and_minds_no_other(gate):
    api = gate.up("--workers", 1)
    gate.hold()
    machine = until(lambda: api.get("/v1/machines")["machines"])[0]["name"]
    drain, undrain = ((method, f"/v1/machines/{machine}/drain") for method in ("PUT", "DELETE"))
    first, second, third = (
        ("POST", f"/v1/changes/{api.approve(gate.project.branch(name))}/promote", {}) for name in "abc"
    )
    another_reason = (*QUARANTINE[:2], QUARANTINE[2] | {"reason": "broken"})
    another_test = (*QUARANTINE[:2], QUARANTINE[2] | {"test": "test_other"})
    for own, later, status in [
        (QUARANTINE, UNQUARANTINE, 409),
        (QUARANTINE, another_reason, 409),
        (UNQUARANTINE, QUARANTINE, 409),
        (UNQUARANTINE, another_test, 200),
        (drain, undrain, 409),
        (undrain, drain, 409),
        (undrain, undrain, 200),
        (second, third, 409),
    ]:
        assert status_after_a_lost_answer(api, own, lambda later=later: api.ask(*later)) == status, own
    assert status_after_a_lost_answer(api, first, lambda: api.ask(*second), arrives=False) == 200
    assert [each["test"] for each in api.get("/v1/quarantine")["tests"]] == ["test_other"]


def test_one_client_may_undo_its_own_orders_in_turn(gate):
    api = gate.up("--workers", 1)

    async def send():
        async with Client(api.urls, api.token, patience=120, dates_requests=True) as client:
            return [(await client.request(*each)).status for each in (QUARANTINE, UNQUARANTINE) * 2]

    assert asyncio.run(send()) == [200] * 4


@pytest.mark.parametrize(
    ("arrives", "is_undone"), [(False, False), (True, False), (True, True)], ids=["lost", "done", "undone"]
)
def test_across_a_failover(gate, arrives, is_undone):
    api = gate.up("--workers", 1, "--coordinators", 2)

    def meanwhile():
        if is_undone:
            api.ask(*UNQUARANTINE)
        gate.kill(until(lambda: api.status()["leader"]))

    status = status_after_a_lost_answer(api, QUARANTINE, meanwhile, arrives=arrives)
    assert (status, len(api.get("/v1/quarantine")["tests"])) == ((409, 0) if is_undone else (200, 1))


def test_across_an_outage_of_the_origin(gate):
    api = gate.up("--workers", 1)
    machine = until(lambda: api.get("/v1/machines")["machines"])[0]["name"]
    away = gate.project.origin.rename(gate.project.origin.with_name("away"))
    drain = ("PUT", f"/v1/machines/{machine}/drain")
    assert status_after_a_lost_answer(api, drain, lambda: away.rename(gate.project.origin)) == 200
    assert orders(api, "drained") == ["drained"]
