"""The referee's check of ladders. It uses none of the core's code, and states each number again."""

from dataclasses import dataclass, field
from itertools import pairwise

from tollgate.lab.sim.attempts import Attempt, Json, Path, promise

HUNG = "(a timeout)"
FAILURES, MORE_PER_FAILED_SENTRY, MARGIN, HUNG_APART = 12, 4, 0.2, 0.05
FEWEST_SHORT_RUNS, UNSTEADY_SHORT_RUNS, SHORT_MACHINES = 5, 9, 3
FEWEST_IN_PLACE, UNSTEADY_IN_PLACE = 5, 8


def told(build: Attempt, cause: str) -> int:
    """How many records came before the first word of that failure, or 0."""
    if cause == HUNG:
        return build.silent
    return build.failed.get(cause, 0) if cause else build.failed_outright


@dataclass
class _Ladder:
    setup: Json
    opened: int
    with_it: list[Attempt] = field(default_factory=list)
    sentries: list[Attempt] = field(default_factory=list)
    sentries_in_place: list[Attempt] = field(default_factory=list)
    cited: Json | None = None

    def told(self, build: Attempt) -> int:
        return min(filter(None, (told(build, each["cause"]) for each in self.setup["firsts"])), default=0)


class LadderReferee:
    """It knows a ladder by the path of its suspect."""

    def __init__(self, builds: dict[int, Attempt]) -> None:
        self._builds = builds
        self._ladders: dict[Path, _Ladder] = {}
        # The sentries of bare main, which count for every whole ladder.
        self._shared: list[Attempt] = []
        # The candidates that have had a ladder's build.
        self._climbed = set[int]()

    def opened(self, path: Path, setup: Json, records: int, machines: int) -> None:
        for first in setup["firsts"]:
            build = self._builds[first["build"]]
            is_real = told(build, first["cause"]) and build.started_at == first["started_at"]
            promise(
                3, is_real and path.last in build.path, f"build {build.id} is no failure with {path.last}"
            )
        if terms := setup.get("short"):
            is_strict = terms["runs"] >= FEWEST_SHORT_RUNS and terms["machines"] >= min(
                SHORT_MACHINES, machines
            )
            promise(3, is_strict, f"the short ladder of change {path.last} asks for too little")
        self._ladders[path] = _Ladder(setup, records)

    def closed(self, path: Path) -> None:
        del self._ladders[path]

    def planned(self, build: Attempt) -> None:
        if build.purpose not in ("ladder", "sentry"):
            return
        if build.purpose == "sentry" and not build.subject:
            self._shared.append(build)
            return
        ladder = self._ladders[build.path.plus([build.subject]) if build.subject else build.path]
        if "short" in ladder.setup and not build.focus:
            ladder.sentries_in_place += [build] * bool(build.subject)
            return
        is_alike = build.base == ladder.setup["base"]["commit"] and not ladder.cited
        is_last_control = ladder.cited and build.subject and build.focus
        promise(3, is_alike or is_last_control, f"build {build.id} is not of its ladder's base and time")
        asked = (ladder.setup["firsts"][0]["cause"],) if "short" in ladder.setup else ()
        promise(3, build.focus == asked, f"build {build.id} runs other tests than its ladder")
        (ladder.sentries if build.subject else ladder.with_it).append(build)
        if not (build.subject or build.focus):
            self._climbed.add(build.candidate)

    def check_in_turn(self, deciding: Attempt) -> None:
        """Runs in turn may follow a ladder only if the tree passes with fewer files in its diff."""
        is_allowed = deciding.candidate not in self._climbed or deciding.also
        promise(3, is_allowed, f"the verdict by build {deciding.id} overlooks a ladder")

    def proved(self, path: Path, cited: Json, *, runs_all_tests: bool) -> None:
        ladder, what = self._ladders[path], f"the ladder of change {path.last}"
        own = ladder.sentries
        if "short" not in ladder.setup:
            shared = (each for each in self._shared if each.planned > ladder.opened)
            ladder.sentries = sorted([*own, *shared], key=lambda each: each.id)
        for row in own, ladder.sentries:
            sentries = (each for each in row if each.state != "lost" or ladder.told(each))
            in_a_row = any(ladder.told(one) and ladder.told(other) for one, other in pairwise(sentries))
            promise(3, not in_a_row, f"an outage began during {what}")
        if "short" in ladder.setup:
            self._check_short(ladder, cited, what)
        else:
            self._check_whole(path, cited, what, runs_all_tests=runs_all_tests)
        ladder.cited = cited

    def _check_short(self, ladder: _Ladder, cited: Json, what: str) -> None:
        terms, test = ladder.setup["short"], ladder.setup["firsts"][0]["cause"]
        promise(3, all(each.state != "passed" for each in ladder.with_it), f"{what} has a pass")
        failures = [each for each in ladder.with_it if each.reason == "tests" and test in each.failed]
        passes = [each for each in ladder.sentries if each.state == "passed" and test in each.confirmed]
        flakes = sum(test in each.failed for each in ladder.sentries)
        needed = max(terms["runs"], UNSTEADY_SHORT_RUNS) + flakes if flakes else terms["runs"]
        promise(3, min(len(failures), len(passes)) >= needed, f"chance may explain {what}")
        machines = {machine for each in failures for machine in each.machines}
        promise(3, len(machines) >= terms["machines"], f"a sick machine may explain {what}")
        turns = [self._builds[id] for id in (cited["control"], cited["second"], *cited["again"])]
        alternate = all(each in side for each, side in zip(turns, [passes, failures] * 2, strict=True))
        in_turn = all(one.ended < other.started for one, other in pairwise(turns))
        promise(3, alternate and in_turn, f"two outages may explain {what}")

    def _check_whole(self, path: Path, cited: Json, what: str, *, runs_all_tests: bool) -> None:
        ladder = self._ladders[path]
        failures, flakes = (
            list(filter(ladder.told, ladder.with_it)),
            list(filter(ladder.told, ladder.sentries)),
        )
        enough = len(failures) >= FAILURES + MORE_PER_FAILED_SENTRY * len(flakes)
        promise(3, enough, f"chance may explain {what}")
        if passes := [each for each in ladder.with_it if each.state == "passed"]:
            doubt = len(passes) + MORE_PER_FAILED_SENTRY * len(flakes)
            ahead = (each for each in self._builds.values() if each.path is path.before and each.is_whole)
            steady = sum(each.state == "passed" and each.started > ladder.opened for each in ahead)
            is_outweighed = doubt < FAILURES <= steady - doubt and not any(map(ladder.told, passes))
            promise(3, is_outweighed, f"{what} has a pass")
        first, control, second = (self._builds[cited[name]] for name in ("first", "control", "second"))
        causes = [each["cause"] for each in ladder.setup["firsts"] if each["build"] == first.id]
        promise(3, second in failures and any(told(second, each) for each in causes), f"{what} has no repeat")
        is_control = control.path is path.before and control.is_whole and control.started > ladder.opened
        promise(3, is_control, f"{what} has no control")
        if HUNG in causes:
            stopped = [each.started_at for each in ladder.with_it if each.reason == "timeout"]
            is_hang = (
                len(stopped) > 1
                and max(stopped) - min(stopped) >= (MARGIN if flakes else HUNG_APART) * control.seconds
            )
            promise(3, is_hang, f"{what} has only silence")
        if control.ended > second.started:
            promise(3, runs_all_tests and "witnesses" in cited, f"{what} is out of turn")
            early, late = witnesses = [self._builds[id] for id in cited["witnesses"]]
            passed = all(each.state == "passed" and each.is_whole for each in witnesses)
            of_a_kind = (
                late is control if early.purpose == "sentry" else early.purpose == late.purpose == "queue"
            )
            promise(3, of_a_kind and not early.subject, f"the witnesses of {what} may not keep time")
            promise(3, not (early.lost_workers or late.lost_workers), f"a witness of {what} began twice")
            margin = MARGIN * early.seconds
            is_early = early.started_at >= first.started_at + margin and early.ended < second.started
            is_late = ladder.opened < late.started < second.started
            is_apart = second.started_at >= control.started_at + margin
            promise(3, passed and is_early and is_late and is_apart, f"one outage may explain {what}")

    def _is_struck(self, ladder: _Ladder, deciding: Attempt) -> bool:
        """Whether a control failed like it, and none that was planned before it did well."""
        ahead = (each for each in self._builds.values() if each.path is deciding.path.before)
        its = (each for each in ahead if each.subject == deciding.path.last or each.kind == "chain")
        own = [each for each in its if each.purpose != "sentry" and each.started > ladder.opened]
        failed = (
            each for each in own if each.purpose == "control" and each.failed_outright > deciding.started
        )
        is_alike = any(
            not (tests := {*filter(None, each.failed)}) or tests & {*deciding.failed} for each in failed
        )
        return is_alike and all(
            each.state in ("failed", "lost") for each in own if each.planned < deciding.started
        )

    def check_verdict(self, record: Json, deciding: Attempt, last: Attempt, own: list[Attempt]) -> None:
        """`own` are all the builds of its tree."""
        change, ladder = record["change"], self._ladders.get(deciding.path)
        promise(3, ladder and ladder.cited, f"change {change} has no complete ladder")
        assert ladder and ladder.cited
        named = [record[name] for name in ("first_failure", "control", "second_failure")]
        same = named == [ladder.cited[name] for name in ("first", "control", "second")]
        promise(3, same, f"the verdict on change {change} cites other builds than its ladder")
        if "short" in ladder.setup:
            failed = ladder.told(deciding)
            promise(3, failed, f"build {deciding.id} did not fail its ladder's test")
            named = [at for each in own if each.kind == "chain" and (at := ladder.told(each))]
            fewest = UNSTEADY_IN_PLACE if any(map(ladder.told, ladder.sentries)) else FEWEST_IN_PLACE
            needed = max(fewest, ladder.setup["short"]["in_place"])
            needed += MORE_PER_FAILED_SENTRY * sum(
                bool(ladder.told(each)) for each in ladder.sentries_in_place
            )
            in_place = sum(each.kind != "main" and not each.focus and bool(ladder.told(each)) for each in own)
            promise(3, in_place >= needed, f"change {change} may only make its test need others")
            is_repeated = len(named) > 1 and max(named) > self._builds[record["control"]].ended
            promise(3, is_repeated, f"chance may have failed the whole builds of change {change}")
            is_last = last in ladder.sentries and last.confirmed and last.ended > failed
            promise(3, is_last, f"an outage may be going on since build {last.id}")
            return
        is_later = deciding.started > self._builds[record["control"]].planned or not self._is_struck(
            ladder, deciding
        )
        promise(3, is_later and deciding.started > ladder.opened, f"build {deciding.id} began too early")
        counts = {
            test: sum(test in each.failed for each in ladder.with_it) for test in deciding.failed if test
        }
        repeated = (deciding.failed[test] for test, count in counts.items() if count > 1)
        alike = min(filter(None, (ladder.told(deciding), *repeated)), default=0)
        promise(3, alike, f"build {deciding.id} did not fail as its ladder did")
        promise(3, last.is_whole and last.ended > alike, f"an outage may be going on since build {last.id}")
