"""Chooses which links of the chain get a build, and how many."""

import math

from tollgate.core.model import Build
from tollgate.core.planner import Planner
from tollgate.policy.scouted.blame import Blame
from tollgate.policy.scouted.chain import Link
from tollgate.policy.scouted.evidence import Evidence
from tollgate.policy.scouted.rates import Rates

# The chance of guilt from which one failure of its own, with others elsewhere, fails a change.
CONVICTED = 0.995
# A spare build is worth its run if it saves this many runs of waiting, summed over the queue.
SPARE_IS_WORTH, MAX_COPIES = 0.5, 4
# The chain is thinned once less than this share of the pool is free, but not past this risk in one build.
COMFORTABLE, BATCH_RISK = 0.1, 0.25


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
    """One pass over the links, front first."""

    def __init__(self, planner: Planner, rates: Rates, reserve: int, flush: bool) -> None:
        """`reserve` builds' room is left for scouts. `flush`: don't wait for a thinned batch to fill."""
        self._planner, self._rates, self._reserve, self._flush = planner, rates, reserve, flush

    def staff(self, links: list[Link], decided: set[int], cause: str) -> None:
        """`decided`: the candidates that need no more builds. `cause`: why the chain last changed."""
        planner, state = self._planner, self._planner.state
        tries = [
            [build for build in state.chain_builds(link.candidate) if build.state != "cancelled"]
            for link in links
        ]
        stride = self._stride(sum(link.open and not own for link, own in zip(links, tries, strict=True)))
        last_built = max((index for index, own in enumerate(tries) if own), default=0)
        gap, gap_risk = 0, 0.0
        for index, (link, own) in enumerate(zip(links, tries, strict=True)):
            gap, gap_risk = gap + 1, gap_risk + link.risk
            behind = links[index + 1] if index + 1 < len(links) else None
            if any(build.state == "passed" for build in own) or link.candidate.id in decided:
                for build in own:
                    planner.cancel(build, "another build has settled it")
                gap, gap_risk = 0, 0.0
                continue
            # What is already built on depends on this link, so it may wait in the pool for workers.
            needed = index <= last_built or bool(link.candidate.broken)
            if planner.spent or not (needed or (link.open and planner.room > self._reserve)):
                break
            live = any(build.live for build in own)
            uncarried = link.suspect or gap >= planner.max_carry or bool(behind and behind.suspect)
            at_end = behind is None or not (behind.open or index < last_built)
            if not own:
                due = gap >= stride or gap_risk >= BATCH_RISK or (at_end and (self._flush or needed))
                left_out = index < last_built and not state.chain_builds(link.candidate)
                wanted = uncarried or link.chance > 0.03 or (due and not left_out)
            else:
                next_failed = behind and tries[index + 1] and not any(map(_is_hopeful, tries[index + 1]))
                wanted = uncarried or at_end or index == 0 or link.chance > 0.2 or bool(next_failed)
            count = int(wanted and not live)
            if uncarried and not link.suspect and stride == 1:
                count = max(count, self._copies() - len(own))
            for _ in range(count):
                rebuilt = any(build.kind == "chain" for build in state.builds_of(link.change))
                why = _why(link, own, rebuilt, cause)
                own.append(planner.start(link.candidate, "chain", link.position, why))
            if live or count:
                gap, gap_risk = 0, 0.0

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


def _why(link: Link, own: list[Build], rebuilt: bool, cause: str) -> str:
    if own and own[-1].live:
        return "a spare, as no later pass could carry it past a flake"
    if own:
        return f"build {own[-1].id} {'was lost' if own[-1].state == 'lost' else 'failed, and may be a flake'}"
    if link.suspect:
        return "it is expected to fail, and this build decides"
    return f"its prefix changed: {cause}" if rebuilt else "its prefix is likely to land"
