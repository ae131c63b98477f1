"""When a change's own failed builds are enough to fail it, and what to tell its author."""

import math

from tollgate.base.wording import named_changes
from tollgate.core.planner import Planner
from tollgate.policy.scouted.inference.blame import Blame
from tollgate.policy.scouted.inference.evidence import ABORTED, NAMELESS, SILENCE
from tollgate.policy.scouted.inference.hypotheses import Cause
from tollgate.policy.scouted.planning.futures import PlannedChange

# Whatever blame believes, a change fails once flakes would fail it this rarely, within these bounds.
WRONGLY_FAILED, FEWEST_FAILURES, MOST_FAILURES = 1e-5, 4, 12
TRIES_AT_ONCE = 3
# A partner is named once it is this likely.
PARTNER_NAMED_AT = 0.7


def failures_wanted(planner: Planner, blame: Blame, link: PlannedChange, sure: float) -> int:
    """How many builds on exactly this prefix should be running. 0: those that have failed are enough."""
    failures = planner.failures(link.candidate) if link.candidate else []
    if any(build.reason != "tests" for build in failures):
        return 0
    if not failures:
        if any(cause.name == SILENCE for cause in blame.against(link.change.id)):
            # A timeout must repeat on another machine.
            return 2
        # At the front of a long queue, a second round of builds would hold everyone up.
        holds_up = link.position < planner.max_carry < len(planner.state.queue) // 4
        return FEWEST_FAILURES if holds_up and (link.chance < sure or link.known) else 1
    if link.chance >= sure and not link.known:
        return 0
    flake = max(
        blame.proven_flake_rate((build.failure and build.failure.test) or NAMELESS) for build in failures
    )
    enough = math.ceil(math.log(WRONGLY_FAILED) / math.log(min(max(flake, WRONGLY_FAILED), 0.9)))
    return max(0, min(max(FEWEST_FAILURES, min(enough, MOST_FAILURES)) - len(failures), TRIES_AT_ONCE))


def partners(causes: list[Cause], id: int) -> list[int]:
    """The changes that it fails with. None if it has a defect of its own too."""
    own = [cause for cause in causes if cause.culprit == id and cause.chances[id] > 0.5]
    if not all(cause.partner for cause in own):
        return []
    return sorted(
        {cause.partner for cause in own if cause.partners.get(cause.partner, 0) >= PARTNER_NAMED_AT}
    )


def sentences(causes: list[Cause], id: int) -> list[str]:
    """The evidence against a change. It stays true after the verdict."""
    lines = []
    for cause in sorted(causes, key=lambda cause: -cause.chances[id])[:3]:
        for failure in cause.failures[: 3 if cause.chances[id] > 0.2 else 0]:
            what = {NAMELESS: "failed", SILENCE: "went silent"}.get(failure.test, f"failed {failure.test}")
            where = f"in shard {failure.shard} after {failure.seconds:.0f} s"
            how = "was aborted" if failure.test == ABORTED else f"{what} {where}"
            lines.append(f"Build {failure.trial.build.id} holds it, and {how}.")
        if cause.culprit == id and cause.partner:
            likeliest = sorted(cause.partners, key=lambda other: -cause.partners[other])[:3]
            if cause.partners.get(cause.partner, 0) >= PARTNER_NAMED_AT:
                lines.append(
                    f"It fails only together with change {cause.partner}: builds without that one do not."
                )
            else:
                lines.append(
                    f"It fails only together with another change, such as {named_changes(likeliest[:1])}."
                )
    return lines


def suspicion(blame: Blame, link: PlannedChange) -> list[str]:
    change = link.change
    if not link.unmergeable:
        chance = (
            f"It is {min(link.chance, 0.99):.0%} likely to fail on the changes that are expected to land."
        )
        return [chance, *sentences(blame.against(change.id), change.id)]
    ahead, ahead_link = set[int](), link.ahead
    while ahead_link and change.needs:
        ahead.add(ahead_link.change.id)
        ahead_link = ahead_link.ahead
    if lost := [need for need in change.needs if need not in ahead]:
        return [f"It needs change {lost[0]}, which is not expected to land."]
    rivals = link.candidate.rivals if link.candidate else ()
    return [f"It has a merge conflict with {named_changes(rivals) if rivals else 'main or a change ahead'}."]
