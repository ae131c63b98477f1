"""Checks a verdict that rests on a side proof. It states each of the gate's numbers again."""

from collections import Counter
from collections.abc import Collection, Iterable
from itertools import pairwise

from tollgate.audit.evidence import Event
from tollgate.audit.findings import TRIMMED, Findings
from tollgate.audit.history import HUNG, Build, History, Proof

FAILURES, MORE_PER_FAILED_CONTROL = 12, 4
# If the proof was made on another tree: the failures of the exact one, and how many if no test is named.
EXACT_FAILURES, NAMELESS_FAILURES = 2, 4
# As a share of a run: how far apart two starts must be.
MARGIN = 0.2


def check_side_proof(history: History, findings: Findings, verdict: Event, deciding: Build) -> None:
    what = f"change {verdict['change']} was failed by build {verdict['build']}"
    proof = history.proofs.get(verdict["change"])
    if history.trimmed and not (proof and _is_on_record(history, proof, verdict)):
        findings.skip(TRIMMED)
        return
    cited = [proof.cited.get(name) for name in ("first", "control", "second")] if proof else []
    is_cited = cited == [verdict[name] for name in ("first_failure", "control", "second_failure")]
    stands = is_cited and proof and proof.era is history.era and _is_on_record(history, proof, verdict)
    if findings.require("proof", stands, f"{what}, but no side proof with those builds stood") and proof:
        _Check(history, findings, proof, what).run(deciding, history.builds[verdict["last_control"]])


def _is_on_record(history: History, proof: Proof, verdict: Event) -> bool:
    setup = proof.opened["setup"]
    ids = [verdict[name] for name in ("first_failure", "control", "second_failure", "last_control")]
    ids += [*proof.cited.get("witnesses", ()), *(first["build"] for first in setup["firsts"])]
    are_known = all(id in history.builds and history.builds[id].candidate for id in ids)
    return are_known and setup["candidate"] in history.candidates


def _told(build: Build, causes: Iterable[str]) -> int:
    """The record that first told of such a failure, or 0."""
    return min((build.told[cause] for cause in causes if cause in build.told), default=0)


def _began(build: Build) -> tuple[int, float]:
    return (build.started["index"], build.started["at"]) if build.started else (0, 0.0)


def _passed_at(build: Build) -> float:
    """The record of its pass, if it ran every shard. Else infinite."""
    is_whole_pass = build.state == "passed" and not build.planned.get("only")
    return build.endings[0]["index"] if is_whole_pass else float("inf")


def _seconds(build: Build) -> float:
    return float(max((event["result"]["seconds"] for event in build.results), default=0))


class _Check:
    def __init__(self, history: History, findings: Findings, proof: Proof, what: str) -> None:
        self._history, self._findings, self._proof, self._what = history, findings, proof, what
        self._change, self._setup = proof.opened["change"], proof.opened["setup"]
        self._causes = {first["cause"] for first in self._setup["firsts"]}
        self._with_it = [each for each in proof.builds if not each.planned["subject"]]
        self._without = [each for each in proof.builds if each.planned["subject"]]

    def _require(self, holds: object, otherwise: str) -> None:
        self._findings.require("proof", holds, f"{self._what}, but {otherwise}")

    def _shows(self, build: Build) -> bool:
        return bool(_told(build, self._causes))

    def run(self, deciding: Build, last: Build) -> None:
        builds, cited = self._history.builds, self._proof.cited
        first, control, second = (builds[cited[name]] for name in ("first", "control", "second"))
        self._one_tree()
        self._beyond_chance()
        self._repeat(first, control, second)
        if HUNG in self._causes:
            self._hung_twice(control)
        if _passed_at(control) > _began(second)[0]:
            self._witnesses(first, control, second)
        self._exact_prefix(deciding, last)

    def _one_tree(self) -> None:
        history, id, base = self._history, self._setup["candidate"], self._setup["base"]["commit"]
        tree = history.candidates[id]
        self._require(
            tree.change == self._change
            and all(each.planned["candidate"] == id for each in self._with_it)
            and all(each.planned["candidate"] == tree.parent for each in self._without)
            and all(each.planned["base"] == base for each in self._proof.builds),
            "its proof did not build one tree with it and without it, on one base",
        )
        ahead = (history.changes.get(each) for each in history.held_by(id) - {self._change})
        self._require(
            all(change.state == "merged" for change in ahead if change),
            "a change in its proof's tree has not merged",
        )

    def _beyond_chance(self) -> None:
        self._require(all(each.state != "passed" for each in self._with_it), "it passed in its proof")
        needed = FAILURES + MORE_PER_FAILED_CONTROL * sum(map(self._shows, self._without))
        self._require(sum(map(self._shows, self._with_it)) >= needed, f"it did not fail {needed} times alike")
        sentries = (each for each in self._without if each.planned["purpose"] == "sentry")
        failed = (self._shows(each) for each in sentries if each.state != "lost" or self._shows(each))
        self._require(not any(map(all, pairwise(failed))), "two sentries in a row failed without it")

    def _repeat(self, first: Build, control: Build, second: Build) -> None:
        own = (each for each in self._setup["firsts"] if each["build"] == first.planned["build"])
        causes = [each["cause"] for each in own if each["cause"] in second.told]
        held = self._history.held_by(first.planned["candidate"])
        is_first = 0 < _told(first, causes) < self._proof.opened["index"]
        self._require(
            is_first and (self._change in held or self._history.trimmed) and second in self._with_it,
            "no failure in its proof repeats one of a tree that held it",
        )
        self._require(
            control in self._without and _passed_at(control) < self._proof.proved_index,
            "no control of its proof passed",
        )

    def _hung_twice(self, control: Build) -> None:
        stopped = [
            _began(each)[1]
            for each in self._with_it
            if each.endings and each.endings[0]["reason"] == "timeout"
        ]
        is_apart = len(stopped) > 1 and max(stopped) - min(stopped) >= MARGIN * _seconds(control)
        self._require(is_apart, "its proof lacks two timeouts that began well apart")

    def _witnesses(self, first: Build, control: Build, second: Build) -> None:
        witnesses = [self._history.builds[id] for id in self._proof.cited.get("witnesses", ())]
        may_witness = self._history.era.runs_all_tests and len(witnesses) == 2
        self._require(may_witness, "its second failure began before its control had passed")
        if not may_witness:
            return
        (early, late), (index, at) = witnesses, _began(second)
        margin, proved = MARGIN * _seconds(early), self._proof.proved_index
        self._require(
            all(each.planned["purpose"] == "queue" and _passed_at(each) < proved for each in witnesses)
            and _began(early)[1] >= _began(first)[1] + margin
            and _passed_at(early) < index
            and self._proof.opened["index"] < _began(late)[0] < index
            and _began(control)[0] < index
            and at >= _began(control)[1] + margin,
            "its witnesses do not rule out one outage",
        )

    def _exact_prefix(self, deciding: Build, last: Build) -> None:
        assert deciding.candidate
        # A change with two defects may stop at either.
        named = Counter(test for each in self._with_it for test in each.told if test not in ("", HUNG))
        repeated = {test for test, count in named.items() if count > 1}
        causes: Collection[str] = self._causes if HUNG in self._causes else self._causes | repeated
        alike = {each.planned["build"] for each in deciding.candidate.failures if _told(each, causes)}
        if deciding.planned["candidate"] == self._setup["candidate"] and HUNG not in causes:
            needed = 1
        else:
            needed = NAMELESS_FAILURES if "" in causes else EXACT_FAILURES
        self._require(
            deciding.planned["build"] in alike and len(alike) >= needed,
            "its exact tree did not keep failing as its proof did",
        )
        self._require(
            last.planned["subject"] == self._change
            and last.planned["candidate"] == deciding.candidate.parent
            and last.landed_by_base <= deciding.landed_by_base
            and _told(deciding, causes) < _passed_at(last) < float("inf"),
            "the same tests did not pass on its exact prefix after that",
        )
