"""When a change's own failed builds are enough to fail it, and what to tell its author."""

import math

from tollgate.base.wording import named_changes
from tollgate.core.planner import Planner
from tollgate.policy.scouted.inference.blame import Beliefs
from tollgate.policy.scouted.inference.evidence import HANG, UNNAMED, Signature
from tollgate.policy.scouted.inference.findings import Finding
from tollgate.policy.scouted.inference.hypotheses import Kind
from tollgate.policy.scouted.inference.odds import Odds
from tollgate.policy.scouted.planning.futures import PlannedChange
from tollgate.policy.scouted.tuning import Tuning

SHOWN = 3


def _findings(beliefs: Beliefs, id: int) -> list[Finding]:
    found = (each for cause in beliefs.against.get(id, ()) for each in cause.findings if id in each.chances)
    return sorted(found, key=lambda each: -each.chances[id])


def failures_wanted(
    planner: Planner, beliefs: Beliefs, odds: Odds, tuning: Tuning, link: PlannedChange
) -> int:
    """How many builds on exactly this prefix should be running. 0: those that have failed are enough."""
    failures = planner.failures(link.candidate) if link.candidate else []
    if any(build.reason != "tests" for build in failures):
        return 0
    tests = [build.failure and build.failure.test for build in failures]
    signatures = [Signature("test", test) if test else UNNAMED for test in tests]
    signatures = signatures or [each.pattern.signature for each in _findings(beliefs, link.change.id)]
    if HANG in signatures:
        # A timeout must repeat on another machine.
        return 2
    # A test that has flaked may have begun to fail far more often than has been learnt yet.
    is_flaky = bool(signatures) and all(map(odds.has_flaked, signatures))
    fewest, most = tuning.failures_between
    if link.chance >= tuning.sure and not link.known:
        return max(0, (fewest if is_flaky else 1) - len(failures))
    if not failures:
        # At the front of a long queue, a second round of builds would hold everyone up.
        holds_up = link.position < planner.max_carry < len(planner.state.queue) // fewest
        return fewest if holds_up or is_flaky else 1
    flake = min(
        max(*map(odds.proven_flake_rate, signatures), tuning.wrongly_failed), tuning.flake_rates_between[1]
    )
    enough = max(
        math.ceil(math.log(tuning.wrongly_failed, flake)), tuning.flaky_failures if is_flaky else fewest
    )
    return max(0, min(min(enough, most) - len(failures), tuning.tries_at_once))


def partners(beliefs: Beliefs, id: int, tuning: Tuning) -> list[int]:
    """The changes that it surely fails with. None if it has a defect of its own too."""
    own = [each for each in _findings(beliefs, id) if each.chances[id] > 0.5]
    if not all(each.likeliest.kind == Kind.PAIR for each in own):
        return []
    sure = (each for each in own if each.culprit == id and each.certainty >= tuning.partner_named_at)
    return sorted({each.likeliest.other for each in sure})


def _evidence(finding: Finding) -> str:
    signature, builds = finding.pattern.signature, sorted(each.build for each in finding.failures)[:SHOWN]
    what = {"unnamed": "failed", "hang": "went silent", "unbuildable": "could not be run"}
    which = (
        f"Build {builds[0]}"
        if len(builds) == 1
        else f"Builds {', '.join(map(str, builds[:-1]))} and {builds[-1]}"
    )
    return f"{which} included it, and {what.get(signature.kind, f'failed {signature.test}')}."


def suspicion(beliefs: Beliefs, link: PlannedChange, tuning: Tuning) -> list[str]:
    change = link.change
    if not link.unmergeable:
        findings = _findings(beliefs, change.id)[:SHOWN]
        lines = [
            f"It is {min(link.chance, 0.99):.0%} likely to fail on the changes that are expected to land."
        ]
        lines += dict.fromkeys(map(_evidence, findings))
        if others := partners(beliefs, change.id, tuning):
            lines.append(f"It fails only together with {named_changes(others)}.")
        elif findings and (best := findings[0].likeliest).kind == Kind.PAIR and best.culprit == change.id:
            lines.append(f"It seems to fail only together with another change, such as change {best.other}.")
        return lines
    ahead, ahead_link = set[int](), link.ahead
    while ahead_link and change.needs:
        ahead.add(ahead_link.change.id)
        ahead_link = ahead_link.ahead
    if lost := [need for need in change.needs if need not in ahead]:
        return [f"It needs change {lost[0]}, which is not expected to land."]
    rivals = link.candidate.rivals if link.candidate else ()
    return [f"It has a merge conflict with {named_changes(rivals) if rivals else 'main or a change ahead'}."]
