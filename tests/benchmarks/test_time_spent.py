"""The phases of a wait must add up to the wait that the lab reports."""

from collections import Counter

import msgspec
import pytest
from click.testing import CliRunner

from benchmarks import host_usage, time_spent
from benchmarks.plays import Case, simulation_of
from benchmarks.timeline import Timeline
from tollgate.audit import evidence
from tollgate.lab.workloads.report import percentile


@pytest.fixture(scope="module")
def day():
    simulation, records = simulation_of(Case("smoke", 1)), []
    simulation.on_record = records.append
    return simulation.run(), records


def test_the_phases_add_up_to_the_reported_waits(day):
    (report, records), timeline = day, Timeline()
    for record in records:
        timeline.note(record)
    waits = list(timeline.waits())
    assert len(waits) == report.merged + report.failed
    assert min(minutes for each in waits for minutes in each.values()) >= 0
    totals = sorted(map(Counter.total, waits))
    assert percentile(totals, 0.5) == pytest.approx(report.wait_p50, abs=0.1)
    assert percentile(totals, 0.99) == pytest.approx(report.wait_p99, abs=0.1)


def test_a_hosts_time_is_counted_only_until_nine_tenths_have_ended(day, tmp_path):
    def sample(at: float, computing: float) -> host_usage.Sample:
        processes = {"cell-1": host_usage.ProcessSample(computing, computing, 1)}
        idle = {"networking": 0, "on_disk": 0, "stolen": 0, "idle": 2 * at - computing}
        return host_usage.Sample(
            at=at, host="a", computing=computing, sent_bytes=0, processes=processes, **idle
        )

    evidence.write_lines(tmp_path / evidence.EVENTS, map(msgspec.to_builtins, day[1]))
    evidence.write_lines(tmp_path / host_usage.FILE, [sample(1000, 0), sample(2000, 500), sample(1e6, 1e6)])
    result = CliRunner().invoke(time_spent.main, ["real", str(tmp_path), "--speed=1", f"--usage={tmp_path}"])
    assert "| a, 2 cores | 25% | 0% | 0% | 0% | 75% | 0.0 | cell-1: 0.50, 0.50 |" in result.output
