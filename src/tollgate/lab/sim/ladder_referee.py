"""The referee's check of ladders. It uses none of the core's code, and states each number again."""

import math
from dataclasses import dataclass, field
from itertools import pairwise

from tollgate.lab.sim.attempts import Attempt, Json, Path, promise

FAILURES, MORE_PER_FAILED_SENTRY, LATE_FAILURES, MOST_LADDERS = 12, 4, 3, 2


@dataclass
class _Ladder:
    setup: Json
    opened: int
    rungs: list[Attempt] = field(default_factory=list)
    sentries: list[Attempt] = field(default_factory=list)
    is_complete: bool = False


class LadderReferee:
    """It knows a ladder by the path of its suspect."""

    def __init__(self, builds_of: dict[Path, list[Attempt]]) -> None:
        self._builds_of = builds_of
        self._ladders: dict[Path, _Ladder] = {}
        # By candidate: how many it has had.
        self.tries: dict[int, int] = {}

    def opened(self, path: Path, record: Json, records: int) -> None:
        tries = self.tries[record["candidate"]] = self.tries.get(record["candidate"], 0) + 1
        promise(2, tries <= MOST_LADDERS, f"change {path.last} gets ladder after ladder")
        self._ladders[path] = _Ladder(record["setup"], records)

    def closed(self, path: Path) -> None:
        del self._ladders[path]

    def planned(self, build: Attempt) -> None:
        if build.purpose in ("ladder", "sentry"):
            ladder = self._ladders[build.path.plus([build.subject]) if build.subject else build.path]
            is_alike = build.base == ladder.setup["base"]["commit"] and not (
                ladder.is_complete or build.focus
            )
            promise(3, is_alike, f"build {build.id} is not of its ladder's base, tests and time")
            (ladder.sentries if build.subject else ladder.rungs).append(build)

    def proved(self, path: Path) -> None:
        ladder, what = self._ladders[path], f"the ladder of change {path.last}"
        failures = [each for each in ladder.rungs if each.has_failed]

        def is_struck(sentry: Attempt) -> bool:
            is_alike = any(all(test in each.named for each in failures) for test in sentry.named)
            return sentry.has_failed and (is_alike or not sentry.named)

        struck = [is_struck(each) for each in ladder.sentries if each.state != "lost"]
        promise(3, not any(map(all, pairwise(struck))), f"an outage began during {what}")
        doubt = MORE_PER_FAILED_SENTRY * sum(struck)
        promise(3, len(failures) >= FAILURES + doubt, f"chance may explain {what}")
        assert path.before is not None
        controls = (each for each in self._builds_of[path.before] if each.subject == path.last)
        passed = [each for each in controls if (each.purpose, each.state) == ("control", "passed")]
        passed_at = min((each.ended for each in passed if each.started > ladder.opened), default=math.inf)
        own = (each for each in self._builds_of[path] if each.kind != "main" and each.has_failed)
        late = sum(each.started > passed_at for each in own)
        promise(3, late >= LATE_FAILURES, f"an outage and a flake may explain {what}")
        if passes := sum(each.state == "passed" for each in ladder.rungs):
            ahead = (each for each in self._builds_of[path.before] if each.is_whole)
            steady = sum(each.state == "passed" and each.started > ladder.opened for each in ahead)
            promise(3, doubt + passes < FAILURES <= steady - doubt - passes, f"{what} has a pass")
        ladder.is_complete = True

    def check_verdict(self, control: Attempt, deciding: Attempt) -> None:
        ladder = self._ladders.get(deciding.path)
        stands = ladder and ladder.is_complete and control.started > ladder.opened
        promise(3, stands, f"build {deciding.id} belongs to no complete ladder")
