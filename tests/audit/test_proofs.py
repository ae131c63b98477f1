"""The audit's check of a verdict on tests. Each test falsifies one thing in a true record."""

import gzip
from copy import deepcopy
from functools import cache
from pathlib import Path

import pytest
from msgspec import json

from tests.stories.timed import LARGE, SMALL, TimedStory
from tollgate.audit.findings import Findings
from tollgate.audit.proofs import EARLIER_PROOF
from tollgate.audit.record_checks import replay

# The record of the same story, from when a large pool proved a failure by a ladder.
LADDER = "ladder"


@cache
def true_record(workers):
    if workers == LADDER:
        log = gzip.decompress(Path(__file__).with_name("ladder-record.jsonl.gz").read_bytes()).splitlines()
        # It was recorded after the format was raised, and before ladders went. No release wrote such a one.
        log[0] = log[0].replace(b'"format":7', b'"format":6')
    else:
        gate = TimedStory(workers=workers, confirm_first=True)
        gate.approve("B", effect="breaks")
        gate.finish()
        log = gate.world.log
    return [json.decode(data) | {"index": n} for n, data in enumerate(log, 1)]


class Record:
    def __init__(self, workers):
        self.events = deepcopy(true_record(workers))
        (self.verdict,) = self.all("rejected")

    def all(self, type, **fields):
        return [each for each in self.events if each["type"] == type and fields.items() <= each.items()]

    def cites(self, role, build):
        self.verdict[role] = self.verdict[build]

    def edits(self, type, role, **fields):
        for each in self.all(type, build=self.verdict[role]):
            each.update(fields)

    def ends(self, purpose, which, state, reason=None):
        for planned in self.all("planned", purpose=purpose)[which]:
            self.all("build_ended", build=planned["build"])[0].update(state=state, reason=reason)

    @property
    def breaches(self):
        replay(self.events, findings := Findings())
        return findings.breaches


ANY_POOL = {
    "had failed before": lambda it: it.edits("build_ended", "first_failure", state="cancelled", reason=None),
    "no whole control": lambda it: it.edits("planned", "control", focus={"tests": ["B"]}),
    "is no whole control": lambda it: it.edits("planned", "control", only=[0]),
    "control that passed": lambda it: it.edits("build_ended", "control", state="failed", reason="tests"),
    "on its exact prefix": lambda it: it.edits("planned", "last_control", subject=None),
    "not after a failure and a pass": lambda it: it.cites("first_failure", "build"),
    "before another pass": lambda it: it.cites("last_control", "control"),
    "may have ended before": lambda it: it.edits("build_ended", "build", at=10**12),
    "no control": lambda it: it.verdict.update(control=None, whole_results=False),
}
FALSEHOODS = [
    *((workers, *each) for workers in (SMALL, LARGE, LADDER) for each in ANY_POOL.items()),
    (SMALL, "too few failures", lambda it: it.ends("queue", slice(-1, None), "cancelled")),
    (SMALL, "too few passes", lambda it: it.ends("control", slice(-1, None), "cancelled")),
    (
        SMALL,
        "too few",
        lambda it: (it.cites("second_failure", "build"), it.ends("queue", slice(-1, None), "lost")),
    ),
]


@pytest.mark.parametrize(
    ("workers", "objection", "falsify"), FALSEHOODS, ids=[f"{each[0]} {each[1]}" for each in FALSEHOODS]
)
def test_it_objects(workers, objection, falsify):
    record = Record(workers)
    assert not record.breaches
    falsify(record)
    assert objection in str(record.breaches)


def test_the_counts_of_a_ladder_are_listed_as_unchecked():
    replay(Record(LADDER).events, findings := Findings())
    assert (findings.breaches, findings.unchecked) == ([], {EARLIER_PROOF: 1})
    assert findings.checked["prefix"] and findings.checked["control"]
