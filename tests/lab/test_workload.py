import hashlib

import msgspec
import pytest

from tollgate.base.errors import TollgateError
from tollgate.lab.workloads.catalog import RECIPES, generate, load_workload
from tollgate.lab.workloads.floor import floor_percentiles
from tollgate.lab.workloads.workload import Fault, parse_workload, save_workload

HEADER = '{"workload": "t", "components": 10}'
FIRST = '{"at": 5, "approve": "c1", "edits": [[1, 0, 0]]}'


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ("{oops", "malformed"),
        ('{"at": 6}', "exactly one of"),
        ('{"at": 1, "withdraw": "c1"}', "in order"),
        ('{"at": 6, "withdraw": "c9"}', "c9 is not an earlier approval"),
        ('{"at": 6, "approve": "c1", "edits": [[1, 0, 1]]}', "used twice"),
        ('{"at": 6, "approve": "c2", "edits": [[10, 0, 0]]}', "outside the header's repository"),
        ('{"at": 6, "approve": "../c2", "edits": [[1, 0, 0]]}', "approve"),
        ('{"at": 6, "approve": "c2", "edits": [[1, 0, 0]], "afetr": "c1"}', "afetr"),
        ('{"at": 6, "push": "p", "edits": [[1, 0, 0]], "reverts": "c1"}', "not an earlier push"),
        ('{"at": 6, "fault": "melt", "target": "leader"}', "melt"),
        ('{"at": 6, "fault": "sour", "target": "leader"}', "only a machine can be sour"),
    ],
)
def test_a_bad_line_is_named_with_its_number(line, complaint):
    with pytest.raises(TollgateError, match=f"line 3: .*{complaint}"):
        parse_workload([HEADER, FIRST, line])


def test_an_empty_or_missing_file_is_refused(tmp_path):
    with pytest.raises(TollgateError, match="empty"):
        parse_workload([])
    with pytest.raises(TollgateError, match="neither a file nor"):
        load_workload(tmp_path / "none.jsonl")


@pytest.mark.parametrize("file", ["w.jsonl", "w.jsonl.gz"])
def test_a_saved_workload_reads_back_the_same(tmp_path, file):
    workload = generate("storm", 3)
    save_workload(workload, tmp_path / file)
    assert load_workload(tmp_path / file) == workload


@pytest.mark.parametrize("name", RECIPES)
def test_every_named_workload_is_valid(tmp_path, name):
    save_workload(generate(name), tmp_path / "w")
    assert load_workload(tmp_path / "w").approvals


def test_the_seed_alone_decides_the_traffic():
    assert generate("smoke", 1) == generate("smoke", 1) != generate("smoke", 2)


@pytest.mark.parametrize(
    ("name", "digest", "floor"),
    [
        ("field", "249422fc", (53.8, 69.0)),
        ("field-opaque", "b759b290", (69.0, 95.9)),
        ("field-thaw", "860b9199", (65.3, 87.9)),
        ("field-storm", "69e2193f", (63.4, 126.5)),
        ("field-triple", "a55c82bd", (57.1, 69.4)),
        ("hard", "f8062c7e", (66.2, 130.9)),
        ("real-going", "a65f100c", (49.9, 87.2)),
        ("real-sick", "aefb3547", (53.5, 76.7)),
        ("mixed", "1b4ad9ce", (56.6, 80.9)),
        ("spot", "c6a449a7", (54.3, 97.9)),
        ("outages", "1f1461ff", (51.7, 68.8)),
    ],
)
def test_an_untidy_day_is_the_one_that_the_recorded_figures_are_of(name, digest, floor):
    workload = generate(name, 1)
    assert hashlib.sha256(msgspec.json.encode(workload.approvals)).hexdigest()[:8] == digest
    assert floor_percentiles(workload) == floor


def test_field_faults_differs_from_field_only_by_its_faults():
    assert generate("field-faults", 2).approvals == generate("field", 2).approvals


@pytest.mark.parametrize(
    ("name", "hours", "share"), [("spot", 7, 0.06), ("agents", 5, 0.06), ("target", 3, 0.05)]
)
def test_machines_are_preempted_at_the_stated_rate_and_once_by_the_fifth(name, hours, share):
    lost = (each.share for each in generate(name, 2).outages if each.target == "machine")
    assert sum(lost) == pytest.approx(hours * share + 0.2)


def test_outages_strike_every_machine_for_at_most_ten_minutes():
    outages = [each for each in generate("outages", 2).events if isinstance(each, Fault)]
    assert [(each.kind, each.share, 60 <= each.seconds <= 600) for each in outages] == [("sour", 1, True)] * 7


def test_peak_has_the_stated_rates():
    approvals = [approval for seed in range(3) for approval in generate("peak", seed).approvals]
    broken = [a for a in approvals if a.defects and not a.defects[0].with_]
    assert len(approvals) / 18 == pytest.approx(350, rel=0.05)
    assert len(broken) / len(approvals) == pytest.approx(0.03, rel=0.25)


def test_a_share_strikes_at_least_one():
    fault = Fault(at=0, kind="kill", target="machine", share=0.1)
    assert [fault.victims(population) for population in (0, 2, 25)] == [0, 1, 3]
