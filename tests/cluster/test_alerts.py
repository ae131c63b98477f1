"""The example alerts, against a real gate's metrics and in Prometheus's own evaluator."""

import json
import re
import shutil

import pytest

from tests.cluster.harness import ROOT, run, until

ALERTS = ROOT / "deploy" / "prometheus" / "alerts.yml"
LEADER, STANDBY = '{job="tollgate",instance="a"}', '{job="tollgate",instance="b"}'
WELL = {
    "leader": 1,
    "store_up": 1,
    "queued": 5,
    "workers_live": 100,
    "workers_busy": 50,
}
NAMES = set(re.findall(r"tollgate_(\w+)", ALERTS.read_text()))
# What the leader reads from the tenth minute on, and when the alert is due.
TROUBLES = {
    "NoLeader": (dict.fromkeys(WELL, 0), "30m"),
    "StoreDown": ({"store_up": 0}, "12m"),
    "Paused": ({"paused": 1}, "26m"),
    "MainRed": ({"main_red": 1}, "11m"),
    "FrontIsStuck": ({"stalled": 1}, "16m"),
    "PoolIsFull": ({"workers_busy": 99}, "71m"),
    "WorkersMissing": ({"workers_live": 70}, "21m"),
    "MachinesOutOfService": ({"machines_quarantined": 1}, "71m"),
    "OutsidePush": ({"outside_pushes_total": 1}, "11m"),
    "CoordinatorDown": ({"up": 0}, "16m"),
    "StoreMemberDown": ({"probe_success": 0}, "16m"),
}


def test_the_alerts_use_real_metrics_and_link_to_the_runbook(gate):
    served = set(re.findall(r"(?m)^tollgate_(\w+)", gate.up().get("/metrics")))
    headings = re.findall(r"(?m)^## (.*)", (ROOT / "docs/operate/runbook.md").read_text())

    assert set() < NAMES <= served
    assert set(re.findall(r"runbook.md#(.*)", ALERTS.read_text())) <= {
        each.lower().replace(" ", "-") for each in headings
    }


def test_an_idle_leader_shows_that_the_store_is_gone(gate):
    api = gate.up("--store", "etcd")
    until(lambda: not api.status()["paused"])
    assert "tollgate_store_up 1" in api.get("/metrics")
    gate.kill("store-1", "store-2")
    until(lambda: "tollgate_store_up 0" in api.get("/metrics"))
    assert api.send("GET", "/healthz")[0] == 503


def test_each_trouble_sets_off_its_own_alert_and_no_other(tmp_path):
    promtool = shutil.which("promtool") or pytest.skip("promtool is not on PATH")
    assert set(re.findall(r"alert: Tollgate(\w+)", ALERTS.read_text())) == TROUBLES.keys()
    series = {name: (f"tollgate_{name}{LEADER}", WELL.get(name, 0)) for name in NAMES}
    series |= {"up": (f"up{STANDBY}", 1), "probe_success": ('probe_success{job="tollgate-health"}', 1)}

    def case(alert: str, readings: dict[str, int], due: str) -> dict:
        inputs = [
            {"series": name, "values": f"{well}+0x9 {readings.get(key, well)}+0x70"}
            for key, (name, well) in series.items()
        ]
        inputs += [{"series": f"tollgate_{name}{STANDBY}", "values": "0+0x80"} for name in NAMES]
        firing = 'count by (alertname) (ALERTS{alertstate="firing"})'
        own = {"labels": f'{{alertname="Tollgate{alert}"}}', "value": 1}
        checks = [
            {"expr": firing, "eval_time": at, "exp_samples": found}
            for at, found in (("9m", []), (due, [own]))
        ]
        return {"interval": "1m", "input_series": inputs, "promql_expr_test": checks}

    tests = [case(alert, *trouble) for alert, trouble in TROUBLES.items()]
    (tmp_path / "tests.yml").write_text(json.dumps({"rule_files": [str(ALERTS)], "tests": tests}))
    run([promtool, "test", "rules", tmp_path / "tests.yml"])
