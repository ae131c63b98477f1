"""A class on a running cluster: the API, the command line, the metrics and Chromium, through a failover."""

import json
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect

from tests.cluster.conftest import gate, project  # noqa: F401
from tests.cluster.harness import until
from tests.dashboard.test_actions import page  # noqa: F401

# ruff: noqa: F811

SETTINGS = '[[classes]]\nname = "agents"\nmax_queued = 1\napprovers = ["the admin token"]\n'


def test_the_excess_waits_its_turn_and_every_view_shows_the_class(gate, project, page):
    api = gate.up("--coordinators", 2, "--workers", 2, settings=SETTINGS)
    gate.hold()
    first, second, own = (project.branch(name) for name in ("first", "second", "own"))
    assert gate.json("approve", first)["class"] == "agents"
    for url in api.urls:
        body, headers = {"commit": second, "key": "k"}, {"Authorization": f"Bearer {api.token}"}
        with pytest.raises(urllib.error.HTTPError) as refusal:
            api._opener.open(urllib.request.Request(f"{url}/v1/changes", json.dumps(body).encode(), headers))
        with refusal.value as reply:
            assert (reply.status, reply.headers["Retry-After"]) == (429, "2")
    assert "Add --wait" in gate.refusal("approve", second)
    assert "did not come in time" in gate.refusal("approve", second, "--timeout", 1)
    status, change = api.ask(
        "POST", "/v1/changes", {"commit": own, "key": "o"}, gate.cluster.token("approver")
    )
    assert (status, change["class"]) == (201, None)
    with ThreadPoolExecutor() as threads:
        waiting = threads.submit(gate.json, "approve", second, "--wait")
        try:
            # Playwright has this thread's event loop.
            threads.submit(gate.kill, api.status()["leader"]).result()
            until(lambda: (classes := api.status()["classes"]) and classes[0]["held"] == 1)
            assert "1 of 1" in gate.cli("status").stdout
            page.goto(f"{api.status()['api'][api.status()['leader']]}/#/?token={api.token}")
            expect(page.locator(".classes tbody tr", has_text="agents")).to_contain_text("1 of 1")
        finally:
            gate.release()
        assert waiting.result()["id"] > change["id"]
    gate.check_promises()
    assert "agents" in gate.cli("report").stdout
    usage = next(each for each in gate.json("report")["classes"] if each["name"] == "agents")
    assert usage["merged"] == 2 and usage["worker_seconds"]["total"] > 0
    page.get_by_role("link", name="Report").click()
    expect(page.locator(".usage.classes")).to_contain_text("agents")
    metrics = api.get("/metrics")
    for sample in ('wait_seconds_count{class="agents"} 2', 'max_queued{class="agents"} 1'):
        assert f"tollgate_class_{sample}" in metrics
    assert 'tollgate_class_worker_seconds_total{class="agents"}' in metrics
