"""What the first code with this format wrote opens whole, though fields have been added since."""

import pytest

from tests.upgrade.make_fixture import METHODS
from tollgate.core.model import Build, ShardResult, Symptom
from tollgate.core.state import State
from tollgate.migrate.snapshot import upgrade_snapshot

STORED_FORMAT = 4


@pytest.mark.parametrize("old", METHODS, indirect=True)
def test_a_live_queue_opens_whole(old):
    old.install()
    old.gate.cli("up")
    old.check_answers()
    old.check_that_the_queue_lands()


@pytest.mark.parametrize(
    ("old", "origin"), [("sqlite", "as it was"), ("etcd", "used since")], indirect=["old"]
)
def test_a_backup_catches_up(old, origin):
    old.start_from_early_backup(origin)
    assert "for the upgrade" in old.gate.api.status()["paused"]
    old.check_that_it_has_caught_up()


def ended(outcome, test=None):
    return {"results": [ShardResult(shard=0, worker="w", tree="t", outcome=outcome, seconds=1, test=test)]}


@pytest.mark.parametrize(
    ("fields", "failed_and_silent"),
    [
        (ended("passed") | {"ended_index": 70}, (0, 0)),
        (ended("failed") | {"ended_index": 70}, (70, 0)),
        (ended("failed"), (90, 0)),
        (ended("failed", "b") | {"symptoms": [Symptom(1, 1, "a")], "named_at": {"a": 50, "b": 60}}, (50, 0)),
        # Before format 4, no build said when it had named a test.
        (ended("failed", "a") | {"ended_index": 70}, (70, 0)),
        (ended("timeout", "a") | {"named_at": {"a": 69}, "ended_index": 70}, (0, 70)),
        (ended("timeout", "a") | {"symptoms": [Symptom(1, 1, "a")], "named_at": {"a": 50}}, (90, 90)),
        ({"symptoms": [Symptom(0, 1, None), Symptom(1, 1, "a")], "named_at": {"a": 50}}, (50, 90)),
    ],
)
def test_a_sign_in_a_snapshot_is_never_dated_before_its_record(fields, failed_and_silent):
    build = Build(
        id=1,
        kind="scout",
        candidate=1,
        change=1,
        base="",
        base_depth=0,
        job="",
        shards=2,
        planned_at=0,
        **fields,
    )
    upgrade_snapshot(State(format=4, index=90, builds={1: build}), b"{}")
    assert (build.failed_index, build.silent_index) == failed_and_silent
