"""Checks a verdict of 0.5.0 that rests on a ladder, by the rules and numbers of that release."""

import math
from collections import Counter
from collections.abc import Iterable
from itertools import pairwise, takewhile

from tollgate.audit.ci_checks import is_of_ci
from tollgate.audit.evidence import Event
from tollgate.audit.findings import TRIMMED, Findings
from tollgate.audit.history import HUNG, Build, History, Ladder

FAILURES, MORE_PER_FAILED_CONTROL, CHAIN_FAILURES = 12, 4, 2
FEWEST_SHORT_RUNS, UNSTEADY_SHORT_RUNS = 5, 9
FEWEST_IN_PLACE, UNSTEADY_IN_PLACE = 5, 8
# As a share of a run: how far apart two starts must be.
MARGIN, HUNG_APART = 0.2, 0.05


def check_ladder(history: History, findings: Findings, verdict: Event, deciding: Build) -> None:
    what = f"change {verdict['change']} was failed by build {verdict['build']}"
    ladder = deciding.candidate.ladder if deciding.candidate else None
    is_on_record = ladder and _is_on_record(history, ladder, verdict)
    if history.trimmed and ladder and not is_on_record:
        findings.skip(TRIMMED)
        return
    cited = [ladder.cited.get(name) for name in ("first", "control", "second")] if ladder else []
    stands = is_on_record and cited == [
        verdict[each] for each in ("first_failure", "control", "second_failure")
    ]
    if findings.require("ladder", stands, f"{what}, but its tree had no ladder with those builds") and ladder:
        check = _ShortCheck if "short" in ladder.opened["setup"] else _Check
        check(history, findings, ladder, deciding, what).run(history.builds[verdict["last_control"]])


def _is_on_record(history: History, ladder: Ladder, verdict: Event) -> bool:
    ids = [verdict[name] for name in ("first_failure", "control", "second_failure", "last_control")]
    return all(
        id in history.builds
        for id in (*ids, *ladder.cited.get("witnesses", ()), *ladder.cited.get("again", ()))
    )


def _told(build: Build, causes: Iterable[str]) -> int:
    """The record that first told of such a failure, or 0."""
    return min((build.told[cause] for cause in causes if cause in build.told), default=0)


def _planned(build: Build) -> int:
    return int(build.planned["index"])


def _began(build: Build) -> tuple[int, float]:
    """The record of its start, and the time at which its last shard started."""
    return (build.started["index"], [build.started, *build.moves][-1]["at"]) if build.started else (0, 0.0)


def _passed_at(build: Build) -> float:
    """The record of its pass, if it ran every shard."""
    is_whole_pass = build.state == "passed" and not (build.planned.get("only") or "focus" in build.planned)
    return build.endings[0]["index"] if is_whole_pass else math.inf


def _seconds(build: Build) -> float:
    return float(max((event["result"]["seconds"] for event in build.results), default=0))


class _Check:
    def __init__(
        self, history: History, findings: Findings, ladder: Ladder, deciding: Build, what: str
    ) -> None:
        assert deciding.candidate
        self._history, self._findings, self._ladder, self._what = history, findings, ladder, what
        self._deciding, self._suspect = deciding, deciding.candidate
        self._setup, self._opened = ladder.opened["setup"], ladder.opened["index"]
        self._causes = {first["cause"] for first in self._setup["firsts"]}

    def _require(self, holds: object, otherwise: str) -> None:
        self._findings.require("ladder", holds, f"{self._what}, but {otherwise}")

    def _shows(self, build: Build) -> bool:
        """Whether it had failed as the first failure did, by the time that the ladder was complete."""
        return 0 < _told(build, self._causes) < self._ladder.proved_index

    def _is_control(self, passed: Build, failed: Build) -> bool:
        """Whether it ran the same tests on the exact prefix."""
        whose = (passed.planned["candidate"], passed.planned["subject"])
        if passed.planned["kind"] == "chain":
            return (
                whose[0] == self._suspect.parent and self._history.era.runs_all_tests and not is_of_ci(passed)
            )
        is_without_it = whose == (self._suspect.parent, self._suspect.change)
        return is_without_it and passed.landed_by_base <= failed.landed_by_base

    def run(self, last: Build) -> None:
        builds, cited = self._history.builds, self._ladder.cited
        first, control, second = (builds[cited[name]] for name in ("first", "control", "second"))
        self._beyond_chance()
        self._repeat(first, control, second)
        if HUNG in self._causes:
            self._hung_twice(control)
        if _passed_at(control) > _began(second)[0]:
            self._witnesses(first, control, second)
        self._whole_builds(control, last)

    def _watched_by(self, sentries: list[Build]) -> None:
        ladder, base = self._ladder, self._setup["base"]["commit"]
        is_alike = all(each.planned["base"] == base for each in (*ladder.with_it, *sentries))
        self._require(is_alike, "its ladder's builds had different bases")
        self._no_two_in_a_row(sentries)

    def _no_two_in_a_row(self, sentries: list[Build]) -> None:
        failed = (self._shows(each) for each in sentries if each.state != "lost" or self._shows(each))
        self._require(not any(map(all, pairwise(failed))), "two sentries in a row failed without it")

    def _beyond_chance(self) -> None:
        ladder, base = self._ladder, self._setup["base"]["commit"]
        sentries = [each for each in ladder.without if each.planned["purpose"] == "sentry"]
        later = takewhile(lambda each: _planned(each) > self._opened, reversed(self._history.shared_sentries))
        shared = [each for each in later if _planned(each) < ladder.proved_index]
        self._no_two_in_a_row(sorted(sentries + shared, key=_planned) if shared else [])
        alike = (
            each
            for each in ladder.without
            if each.planned["base"] == base and each.planned.get("also", []) == self._setup.get("also", [])
        )
        needed = FAILURES + MORE_PER_FAILED_CONTROL * sum(map(self._shows, {*sentries, *shared, *alike}))
        self._require(
            sum(map(self._shows, ladder.with_it)) >= needed, f"it did not fail {needed} times alike"
        )
        self._watched_by(sentries)
        self._passes_outweighed(needed)

    def _passes_outweighed(self, failures_needed: int) -> None:
        ladder, proved = self._ladder, self._ladder.proved_index
        passed = (each for each in ladder.with_it if each.state == "passed")
        if not (passes := [each for each in passed if each.endings[0]["index"] < proved]):
            return
        needed = failures_needed + len(passes)
        steady = sum(
            self._opened < _began(each)[0] < _passed_at(each) < proved and self._is_control(each, passes[0])
            for each in self._history.builds.values()
        )
        is_outweighed = needed <= steady and needed < 2 * FAILURES and not any(map(self._shows, passes))
        self._require(is_outweighed, "it passed in its ladder")

    def _repeat(self, first: Build, control: Build, second: Build) -> None:
        own = (each for each in self._setup["firsts"] if each["build"] == first.planned["build"])
        causes = [each["cause"] for each in own if each["cause"] in second.told]
        holds_it = self._suspect.change in self._history.held_by(first) or self._history.trimmed
        self._require(
            holds_it and 0 < _told(first, causes) < self._opened and second in self._ladder.with_it,
            "no failure in its ladder repeats one of a tree that held it",
        )
        self._require(
            self._is_control(control, second)
            and self._opened < _began(control)[0] < _passed_at(control) < self._ladder.proved_index,
            "no control began and passed while its ladder was open",
        )

    def _hung_twice(self, control: Build) -> None:
        ended = (each for each in self._ladder.with_it if each.endings)
        stopped = [_began(each)[1] for each in ended if each.endings[0]["reason"] == "timeout"]
        sentries = (each for each in self._ladder.without if each.planned["purpose"] == "sentry")
        share = MARGIN if any(map(self._shows, sentries)) else HUNG_APART
        is_apart = len(stopped) > 1 and max(stopped) - min(stopped) >= share * _seconds(control)
        self._require(is_apart, "its ladder lacks two timeouts that began well apart")

    def _witnesses(self, first: Build, control: Build, second: Build) -> None:
        witnesses = [self._history.builds[id] for id in self._ladder.cited.get("witnesses", ())]
        may_witness = self._history.era.runs_all_tests and len(witnesses) == 2 and not is_of_ci(second)
        self._require(may_witness, "its second failure began before its control had passed")
        if not may_witness:
            return
        (early, late), (index, at) = witnesses, _began(second)
        margin, proved = MARGIN * _seconds(early), self._ladder.proved_index
        are_of_queue = all(each.planned["purpose"] == "queue" for each in witnesses)
        self._require(
            (are_of_queue or (early in self._history.shared_sentries and late is control))
            and max(map(_passed_at, witnesses)) < proved
            and not (early.moves or late.moves)
            and _began(early)[1] >= _began(first)[1] + margin
            and _passed_at(early) < index
            and self._opened < _began(late)[0] < index
            and _began(control)[0] < index
            and at >= _began(control)[1] + margin,
            "its witnesses do not rule out one outage",
        )

    def _may_be_struck(self, began: int) -> bool:
        """Whether a control failed like the deciding build, and none that was planned before it passed."""
        own = (each for each in self._ladder.without if each.planned["purpose"] == "control")
        named = (each.told.keys() - {"", HUNG} for each in own if each.told.get("", 0) > began)
        earlier = (each for each in self._history.builds.values() if _planned(each) < began)
        good = (
            each
            for each in earlier
            if _began(each)[0] > self._opened and each.state not in ("failed", "lost")
        )
        is_alike = any(not tests or tests & self._deciding.told.keys() for tests in named)
        return is_alike and not any(self._is_control(each, self._deciding) for each in good)

    def _whole_builds(self, control: Build, last: Build) -> None:
        # A change with two defects may stop at either.
        named = Counter(test for each in self._ladder.with_it for test in each.told if test not in ("", HUNG))
        repeated = {test for test, count in named.items() if count > 1 and HUNG not in self._causes}
        told = _told(self._deciding, self._causes | repeated)
        self._require(told, "that build did not fail as its ladder did")
        began = _began(self._deciding)[0]
        self._require(
            began > self._opened and (began > _planned(control) or not self._may_be_struck(began)),
            "that build began before its control was planned",
        )
        outright = {
            *self._suspect.failures,
            *(each for each in self._ladder.with_it if each.state == "failed"),
        }
        self._require(len(outright) >= CHAIN_FAILURES, "no other build of it failed outright")
        self._require(
            self._is_control(last, self._deciding) and told < _passed_at(last) < math.inf,
            "the same tests did not pass on its exact prefix after that",
        )


class _ShortCheck(_Check):
    """For a ladder of short runs, which ask for one test."""

    def _ended(self, build: Build) -> float:
        return build.endings[0]["index"] if build.endings else math.inf

    def _confirms(self, build: Build) -> bool:
        passed = {test for event in build.results for test in event["result"].get("confirmed", ())}
        return passed >= self._causes and not _told(build, self._causes)

    def _in_place(self, own: list[Build], fewest: int) -> None:
        def count(builds: Iterable[Build]) -> int:
            return sum("focus" not in each.planned and bool(_told(each, self._causes)) for each in builds)

        struck = count(each for each in self._ladder.without if each.planned["purpose"] == "sentry")
        needed = fewest + MORE_PER_FAILED_CONTROL * struck
        self._require(
            count(each for each in own if each.planned["kind"] != "main") >= needed,
            f"its test did not fail {needed} times in its usual place",
        )

    def _fails(self, build: Build) -> bool:
        return build.state == "failed" and bool(_told(build, self._causes))

    def run(self, last: Build) -> None:
        ladder, terms, cited = self._ladder, self._setup["short"], self._ladder.cited
        sentries = [each for each in ladder.without if "focus" in each.planned]
        # A later one is a last control, which has the deciding build's base.
        self._watched_by([each for each in sentries if each.planned["index"] < ladder.proved_index])
        passes = [each for each in sentries if each.state == "passed" and self._confirms(each)]
        failures = [each for each in ladder.with_it if "focus" in each.planned and self._fails(each)]
        in_time = [each for each in ladder.with_it if self._ended(each) < ladder.proved_index]
        self._require(not any(map(self._confirms, in_time)), "its test passed in its ladder")
        flakes = sum(map(self._shows, sentries))
        needed = max(terms["runs"], UNSTEADY_SHORT_RUNS if flakes else FEWEST_SHORT_RUNS) + flakes
        self._require(
            min(len(passes), len(failures)) >= needed,
            f"its test did not fail {needed} times with it, and pass as often without it",
        )
        machines = {seat["machine"] for each in failures if each.started for seat in each.started["seats"]}
        self._require(len(machines) >= terms["machines"], "its test failed on too few machines")
        turns = [
            self._history.builds[id] for id in (cited["control"], cited["second"], *cited.get("again", ()))
        ]
        self._require(
            [(each in passes, each in failures) for each in turns] == [(True, False), (False, True)] * 2
            and all(self._ended(one) < _began(other)[0] for one, other in pairwise(turns)),
            "its test did not pass without it and fail with it twice in turn",
        )
        self._require(self._fails(self._deciding), "that build did not fail as its ladder did")
        own = [each for each in self._history.builds.values() if each.candidate is self._suspect]
        self._in_place(own, max(terms.get("in_place", 0), UNSTEADY_IN_PLACE if flakes else FEWEST_IN_PLACE))
        named = [at for each in own if each.planned["kind"] == "chain" and (at := _told(each, self._causes))]
        self._require(
            len(named) >= CHAIN_FAILURES and max(named) > self._ended(turns[0]),
            "its test did not fail two whole builds, one of them after a pass without it",
        )
        self._require(
            last in passes
            and self._is_control(last, self._deciding)
            and _told(self._deciding, self._causes) < self._ended(last),
            "the same test did not pass on its exact prefix after that",
        )
