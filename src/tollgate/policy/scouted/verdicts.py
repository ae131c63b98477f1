"""When a change's own failed builds are enough to fail it, and what to tell its author."""

import math
from collections import Counter

from tollgate.base.wording import listed, named_changes
from tollgate.core.model import HUNG, Build, Candidate
from tollgate.core.verdicts.ladder import is_a_defect
from tollgate.core.verdicts.ladder_planner import Lead
from tollgate.core.verdicts.proof import BY_CHANCE
from tollgate.policy.scouted.blame import Blame, Hunt
from tollgate.policy.scouted.job import ABORTED, MANY, UNNAMED
from tollgate.policy.scouted.line import Entry, Line
from tollgate.policy.scouted.round import Round

SHOWN = 3
# Without a ladder, one failed build fails its change if blame is this sure, and rests on so many failures.
CERTAIN, FEWEST_FAILURES = 0.998, 4
# Otherwise it takes as many, or so many that flakes would do it as rarely as the proof allows, up to a limit.
MOST_FAILURES = 15
TRIES_AT_ONCE = 5


def known_outcome(round: Round, candidate: Candidate) -> float | None:
    """What the builds of exactly this tree show, whatever blame believes: 0 if it passes, 1 if it fails."""
    state = round.planner.state
    if state.passed(candidate):
        return 0.0
    failed = [build for build in state.chain_builds(candidate) if build.reason and not build.excused]
    ladder = state.ladders.get(candidate.id)
    if not (failed or ladder):
        return None
    # Nothing is worth building on a tree that has hung, or could not be built.
    if (ladder and ladder.cited) or any(build.reason != "tests" for build in failed):
        return 1.0
    ahead = state.candidates[candidate.parent or 0]
    # One outage fails all the copies that begin together, and names no test.
    failed = [build for build in failed if build.named_at or round.job.is_blind]
    if (
        len(failed) > 1
        and (ahead is state.root or state.passed(ahead))
        and is_a_defect(failed, round.job.run)
    ):
        tests = Counter(build.failure.test for build in failed if build.failure)
        if len(failed) >= MOST_FAILURES or max(tests.values(), default=0) >= FEWEST_FAILURES:
            return 1.0
    return None


def failures_wanted(round: Round, entry: Entry, candidate: Candidate) -> int:
    """How many builds on exactly this prefix should be running. 0: those that have failed are enough."""
    planner = round.planner
    if planner.needs_ladder(candidate):
        return 0
    failures, hunts = planner.failures(candidate), round.blame.against(entry)
    if any(build.reason != "tests" for build in failures):
        return 0
    # A job that goes on may have met a flake in one shard, and the defect in another.
    shown = [set(build.named_at) or {UNNAMED} for build in failures]
    expected = set[str]().union(*shown) or {each.anchor.sign for each in hunts}
    if HUNG in expected or ABORTED in expected:
        # A timeout must repeat on another machine, and each abort may take a worker down.
        return 2 if HUNG in expected else 1
    certain = (each for each in hunts if each.finding.chances[entry.column] >= CERTAIN)
    proven = {each.anchor.sign for each in certain if len(each.failures) >= FEWEST_FAILURES}

    def weight(signs: set[str]) -> float:
        """The part of a verdict that a build gives by failing so."""
        rates = {sign: _worst_flake_rate(round, entry, sign) for sign in signs}
        if any(not rates[sign] for sign in signs & proven):
            return 1.0
        usual = round.job.flake_rate(UNNAMED) if signs == {UNNAMED} else 0
        rate = max(min(rates.values(), default=0), usual, BY_CHANCE)
        return 1 / min(max(math.log(BY_CHANCE, rate), FEWEST_FAILURES), MOST_FAILURES)

    lacking = math.ceil((1 - sum(map(weight, shown))) / weight(expected) - 1e-6)
    # At the front of a long queue, a second round of builds would hold everyone up.
    holds_up = (
        entry.column - round.line.head < planner.max_carry < len(planner.state.queue) // FEWEST_FAILURES
    )
    is_due = failures or holds_up or (expected and entry.chance > 0.85)
    return max(0, min(lacking, TRIES_AT_ONCE if is_due else 1))


def _worst_flake_rate(round: Round, entry: Entry, sign: str) -> float:
    """A test that has flaked may now fail far more often. Builds without the suspect limit that.

    It is 0 for a test that is not known to flake. Every job that names nothing flakes sooner or later, so
    there it is the core that counts recent flakes.
    """
    if sign == UNNAMED:
        return 0.0
    failed, runs = round.evidence.without(entry.column, sign)
    if not (round.job.has_flaked(sign) or failed > 1):
        return 0.0
    return min(max(round.job.flake_rate(sign), (failed + SHOWN) / (runs + 1)), 0.5)


def leads(round: Round, entry: Entry) -> list[Lead]:
    """For each defect that blame lays at this change's door, its first failures."""
    builds, column = round.planner.state.builds, entry.column
    # Without regard to each other, or any flake in a culprit's builds would be a lead too.
    chances = {each: each.finding.by_itself.get(column, 0) for each in round.blame.against(entry)}
    hunts = sorted(chances, key=lambda each: -min(chances[each], round.tuning.sure))
    # A ladder that waits for the wrong test, or in the wrong shard, would lose a whole run.
    best = max(chances.values(), default=0)
    is_clear = best > 1 - round.tuning.cancel_below
    found = [
        Lead(failure.build, UNNAMED if failure.sign == MANY else failure.sign, round.shard_of(hunt))
        for hunt in hunts
        if hunt.anchor.sign != ABORTED and chances[hunt] >= best / (2 if is_clear else 8)
        for failure in [each for each in hunt.failures if each.build.id in builds and not each.build.excused][
            :SHOWN
        ]
    ]
    if not is_clear and len({each.shard for each in found}) > 1:
        found = [each._replace(shard=None) for each in found]
    repeated = [Lead(builds[each.build], each.cause) for each in entry.confirmed_by if each.build in builds]
    return found if {each.cause for each in found} >= {each.cause for each in repeated} else repeated


def clearest(blame: Blame, entry: Entry, failures: list[Build]) -> Build:
    """The one to show its author. Another may have ended on a flake first."""
    blamed = {each.anchor.sign for each in blame.against(entry) if each.finding.chances[entry.column] > 0.5}
    tests = [build.failure and build.failure.test for build in failures]
    ranks = [(test in blamed, tests.count(test), n) for n, test in enumerate(tests)]
    return failures[max(ranks)[-1]]


def suspicion(blame: Blame, line: Line, entry: Entry) -> list[str]:
    if not entry.unmergeable:
        chance = (
            f"It is {min(entry.chance, 0.99):.0%} likely to fail on the changes that are expected to land."
        )
        hunts = blame.against(entry)[:SHOWN]
        lines = [chance, *dict.fromkeys(map(_evidence, hunts))]
        if hunts and hunts[0].finding.paired > 0.5 and (other := line.columns.get(hunts[0].finding.partner)):
            lines.append(
                f"It seems to fail only together with another change, such as change {other.change.id}."
            )
        return lines
    if lost := [id for id in entry.change.needs if id not in line.entries or not line.entries[id].lands]:
        return [f"It needs change {lost[0]}, which is not expected to land."]
    rivals = entry.candidate.rivals if entry.candidate else ()
    return [f"It has a merge conflict with {named_changes(rivals) if rivals else 'main or a change ahead'}."]


def _evidence(hunt: Hunt) -> str:
    sign, builds = hunt.anchor.sign, list(dict.fromkeys(str(each.build.id) for each in hunt.failures))[:SHOWN]
    what = {UNNAMED: "failed", MANY: "failed", HUNG: "went silent", ABORTED: "could not be run"}.get(
        sign, f"failed {sign}"
    )
    return f"Build{'s' * (len(builds) > 1)} {listed(builds)} included it, and {what}."
