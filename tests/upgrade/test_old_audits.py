"""The audit leaves old proofs unchecked, but not an old landing's tree or an old failure's prefix."""

from copy import deepcopy

import pytest

from tests.upgrade.make_fixture import events
from tests.upgrade.old_data import OldData
from tollgate.audit.findings import Findings
from tollgate.audit.record_checks import replay


def breached(record):
    replay(record, findings := Findings())
    return {each.check for each in findings.breaches}


def of_type(record, type):
    return [each for each in record if each["type"] == type]


def with_another_tree(record, landing):
    record = deepcopy(record)
    record[landing["index"] - 1]["landing"]["steps"][0]["tree"] = "0" * 40
    return record


def with_another_prefix(record, verdict):
    """Its deciding build lacks the change that landed just ahead of it."""
    record = deepcopy(record)
    (planned,) = (each for each in of_type(record, "planned") if each["build"] == verdict["build"])
    candidates = {each["candidate"]: each for each in of_type(record, "extended")}
    failed = candidates[planned["candidate"]]
    failed["parent"] = candidates[failed["parent"]]["parent"]
    return record


@pytest.mark.parametrize("stored_format", range(1, 8))
def test_the_audit_catches_a_wrong_tree_or_prefix_in_what_an_old_release_wrote(
    tmp_path, request, stored_format
):
    old = OldData(tmp_path, stored_format, "sqlite")
    request.addfinalizer(old.gate.down)
    old.install()
    old.gate.cli("up")
    record = events(old.gate.api)
    landings, verdicts = of_type(record, "landing_intended"), of_type(record, "rejected")

    assert landings and verdicts and not breached(record)
    assert all("tree" in breached(with_another_tree(record, each)) for each in landings)
    assert all("prefix" in breached(with_another_prefix(record, each)) for each in verdicts)
