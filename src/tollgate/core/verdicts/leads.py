"""Chooses the failure that a ladder should repeat."""

from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from tollgate.core.model import HUNG, Build, Candidate
from tollgate.core.state import State
from tollgate.core.verdicts import controls
from tollgate.core.verdicts.ladder import Evidence
from tollgate.core.verdicts.ladder_model import FirstFailure, Ladder

MOST_CAUSES = 4
RECENT_FAILURES = 12


class Lead(NamedTuple):
    """A failure that may be a suspect's."""

    build: Build
    # As in `FirstFailure`.
    cause: str
    # The shard, if it is expected there in the suspect's tree and in the one ahead.
    shard: int | None = None


def holding(state: State, suspect: Candidate, leads: Iterable[Lead]) -> Iterable[Lead]:
    return (each for each in leads if each.build.job == state.job and state.holds(each.build, suspect))


def own_leads(state: State, suspect: Candidate) -> list[Lead]:
    """From the failures of this very tree: what most of them agree on, or else any failure."""
    builds = (each for each in state.builds_of(suspect) if each.kind != "main" and not each.excused)
    troubled = (each for each in builds if (each.told_of("") or each.told_of(HUNG)) and not each.focus)
    failed = [each for each in troubled if not controls.was_only_slow(state, each)]
    # A tree may both hang and fail a test. The verdict must be for whichever ends its chain builds.
    ended = [each for each in failed if (each.kind, each.purpose, each.state) == ("chain", "queue", "failed")]
    was_mistaken = suspect.id in state.ladders and state.ladders[suspect.id].setback == "mistaken"
    failed = (ended if was_mistaken and len(ended) > 1 else failed)[-RECENT_FAILURES:]
    hung = [each for each in failed if each.told_of(HUNG) and not _has_failed_outright(each)]
    # Those that name nothing may have met an outage, and those that have not ended may yet hang.
    on_the_way = {test for each in hung for test in each.named_at}
    # But they do speak against a hang if they were silent too, or have just ended a hang's ladder.
    all_count = was_mistaken and HUNG in state.ladders[suspect.id].causes
    others = (
        each for each in failed if (each.named_at or each.silent_index or all_count) and each not in hung
    )
    if len(hung) > sum(bool(each.failure or each.named_at.keys() - on_the_way) for each in others):
        return [Lead(each, HUNG) for each in hung]
    tests = Counter(test for each in failed for test in each.named_at)
    named = sum(bool(each.named_at) for each in failed)
    least = 1 if len(failed) == 1 else max(2, named / 3)
    causes = [test for test, count in tests.most_common(MOST_CAUSES) if count >= least] or [""]
    return [Lead(each, cause) for cause in causes for each in failed]


def _has_failed_outright(build: Build) -> bool:
    """Its first failure gives its reason, whether it has ended or not."""
    return build.failure is not None and build.failure.outcome != "timeout"


def is_misled(state: State, suspect: Candidate, leads: Iterable[Lead]) -> bool:
    """Whether its first ladder has yet to show a failure that the policy no longer expects."""
    ladder, named = state.ladders[suspect.id], {each.cause for each in leads} - {""}
    if ladder.tries or not (ladder.is_climbing and named) or named & ladder.causes:
        return False
    return not any(map(ladder.told_by, state.builds_of(suspect)))


def may_flake(state: State, ladder: Ladder) -> bool:
    return any(not each or each in state.flaky_tests for each in ladder.causes)


def failing_shard(state: State, suspect: Candidate, evidence: Evidence) -> tuple[int, ...]:
    """Where its ladder's failure shows, once that is clear. Tests that move keep their place in one tree."""
    ladder = evidence.ladder
    own = (
        each for each in state.builds_of(suspect) if each.kind != "main" and not (each.focus or each.excused)
    )
    # An earlier failure that names nothing may be an outage's, in any shard.
    failed = (each for each in own if ladder.told_by(each) and (each.named_at or each.is_of_ladder))
    shards = Counter(min(map(each.sign_of, ladder.causes))[1] for each in evidence.without_outages(failed))
    may_be_a_flake = len(ladder.causes) > 1 or may_flake(state, ladder)
    return tuple(shard for shard, count in shards.most_common(1) if count > may_be_a_flake)


def first_failures(leads: Iterable[Lead]) -> tuple[FirstFailure, ...]:
    """For each cause, the failure that began first. Tests come before a hang, and that before any failure."""
    by_cause: dict[str, FirstFailure] = {}
    for build, cause, _ in leads:
        known, began = by_cause.get(cause), build.started_at or 0
        if build.told_of(cause) and not build.excused and not (known and known.started_at <= began):
            by_cause[cause] = FirstFailure(build.id, cause, began, build.sign_of(cause)[0])
    named = [first for cause, first in by_cause.items() if cause not in (HUNG, "")]
    return tuple(named or filter(None, [by_cause.get(HUNG) or by_cause.get("")]))[:MOST_CAUSES]
