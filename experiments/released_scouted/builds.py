"""Chooses which links of the chain get a build, and how many."""

import math
from collections.abc import Container

from experiments.released_scouted.blame import Blame
from experiments.released_scouted.chain import Link
from experiments.released_scouted.evidence import Evidence
from experiments.released_scouted.rates import Rates
from tollgate.core.model import Build
from tollgate.core.planner import Planner

# The chance of guilt from which one failure of its own, with others elsewhere, fails a change.
CONVICTED = 0.995
# A spare build is worth its run if it saves this many runs of waiting, summed over the queue.
SPARE_IS_WORTH, MAX_COPIES = 0.5, 4
# The chain is thinned once less than this share of the pool is free, but not past this risk in one build.
COMFORTABLE, BATCH_RISK = 0.1, 0.25
# From these chances of failing, a change has a build of its own, and one more after a failure.
NEVER_THINNED_FROM, RETRY_FROM = 0.03, 0.2


def deciding_build(
    planner: Planner, link: Link, evidence: Evidence, blame: Blame, rates: Rates
) -> Build | None:
    """The build to fail this change by, if there is no reasonable doubt left."""
    failures = planner.failures(link.candidate)
    if not failures or planner.state.passed(link.candidate):
        return None
    against = {failure.trial.build for failure in blame.against(link.change.id - evidence.offset)}
    # Prefer a build that shows the defect to one that flaked before it got there.
    telling = [build for build in failures if build.id in against]
    if link.candidate.broken or len(failures) >= rates.failures_that_prove:
        return (telling or failures)[-1]
    if link.chance >= CONVICTED and len(against) > 1 and (telling or len(failures) > 1):
        return (telling or failures)[-1]
    return None


class Staffing:
    """One pass over the links of one future, front first."""

    def __init__(self, planner: Planner, rates: Rates, links: list[Link], reserve: int, flush: bool) -> None:
        """`reserve` builds' room is left for others. `flush`: don't wait for a thinned batch to fill."""
        self._planner, self._rates, self._links = planner, rates, links
        self._reserve, self._flush = reserve, flush
        builds = planner.state.builds
        # For each link, its chain builds that were not cancelled.
        self._tries = [
            [
                build
                for id in link.candidate.builds
                if (build := builds.get(id)) and build.kind == "chain" and build.state != "cancelled"
            ]
            for link in links
        ]
        self._last_built = max((index for index, own in enumerate(self._tries) if own), default=0)
        ready = sum(link.open and not own for link, own in zip(links, self._tries, strict=True))
        self.stride = self._stride(ready)
        # The changes since the last build that may yet pass, and their risk.
        self._gap, self._gap_risk = 0, 0.0

    def staff(self, decided: Container[int], cause: str) -> None:
        """`decided`: the candidates that need no more builds. `cause`: why the chain last changed."""
        planner = self._planner
        for index, (link, own) in enumerate(zip(self._links, self._tries, strict=True)):
            self._gap += 1
            self._gap_risk += link.risk
            states = [build.state for build in own]
            if "passed" in states or link.candidate.id in decided:
                for build in own:
                    planner.cancel(build, "another build has settled it")
            else:
                # What is already built on depends on this link, so it may wait in the pool for workers.
                needed = index <= self._last_built or link.candidate.broken
                if planner.spent or not (needed or (link.open and planner.room > self._reserve)):
                    return
                live = "running" in states or "waiting" in states
                missing = self._missing(index, live)
                for _ in range(missing):
                    why = _why(planner, link, own, cause)
                    own.append(planner.start(link.candidate, "chain", link.position, why))
                if not (live or missing):
                    continue
            self._gap, self._gap_risk = 0, 0.0

    def _missing(self, index: int, live: bool) -> int:
        """How many builds to start on this link."""
        link, own = self._links[index], self._tries[index]
        behind = self._links[index + 1] if index + 1 < len(self._links) else None
        if link.suspect:
            return int(not live)
        # A suspect's verdict needs main to be exactly its prefix, so no pass from behind it can help.
        if self._gap >= self._planner.max_carry or (behind and behind.suspect):
            return max(int(not live), (self._copies() if self.stride == 1 else 1) - len(own))
        if live:
            return 0
        at_end = behind is None or not (behind.open or index < self._last_built)
        if own:
            # The next pass would carry it. It is tried again if there may be none, or it may be no flake.
            next_tries = self._tries[index + 1] if behind else []
            next_failed = bool(next_tries) and not any(map(_is_hopeful, next_tries))
            return int(at_end or next_failed or index == 0 or link.chance > RETRY_FROM)
        if link.chance > NEVER_THINNED_FROM:
            return 1
        if index < self._last_built and not self._planner.state.chain_builds(link.candidate):
            return 0  # An earlier pass thinned it out.
        batch_is_full = self._gap >= self.stride or self._gap_risk >= BATCH_RISK
        return int(batch_is_full or (at_end and (self._flush or index <= self._last_built)))

    def _stride(self, ready: int) -> int:
        """One build for how many changes."""
        planner = self._planner
        free = max(1, planner.room - self._reserve)
        stride = max(math.ceil(ready / free), math.ceil(COMFORTABLE * planner.capacity / free))
        # Half the limit, so that the next pass can still carry a batch that flaked.
        return max(1, min(stride, planner.max_carry // 2))

    def _copies(self) -> int:
        """How many builds at once for a change that no later pass can carry."""
        planner, copies = self._planner, 1
        if planner.room > self._reserve + COMFORTABLE * planner.capacity:
            held_up = len(planner.state.queue)
            while copies < MAX_COPIES and held_up * self._rates.flake_rate**copies > SPARE_IS_WORTH:
                copies += 1
        return copies


def _is_hopeful(build: Build) -> bool:
    return build.live or build.state == "passed"


def _why(planner: Planner, link: Link, own: list[Build], cause: str) -> str:
    if own and own[-1].live:
        return "a spare, as no later pass could carry it past a flake"
    if own:
        return f"build {own[-1].id} {'was lost' if own[-1].state == 'lost' else 'failed, and may be a flake'}"
    if link.suspect:
        return "it is expected to fail, and this build decides"
    rebuilt = any(build.kind == "chain" for build in planner.state.builds_of(link.change))
    return f"its prefix changed: {cause}" if rebuilt else "its prefix is likely to land"
