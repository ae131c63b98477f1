"""Open bugs of the plain proof, in a pool of one build. See docs/reference/known-issues.md."""

from collections.abc import Callable

import pytest

from tests.stories.timed import HUNG_AT, SHARDS, TimedStory
from tollgate.core.model import Build

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md")


def every_third(*, of_main: bool) -> Callable[[Build], bool]:
    seen: dict[int, int] = {}
    return lambda build: (build.kind == "main") == of_main and seen.setdefault(build.id, len(seen)) % 3 == 2


@pytest.mark.parametrize(
    "trouble", ["none", pytest.param("it may pass", marks=OPEN), pytest.param("controls flake", marks=OPEN)]
)
def test_a_change_that_hangs_ends_within_twelve_timeouts(trouble):
    gate = TimedStory("scouted", workers=SHARDS, named=False)
    if trouble == "it may pass":
        gate.is_lucky = every_third(of_main=False)
    if trouble == "controls flake":
        gate.is_down = every_third(of_main=True)
    gate.approve("A", effect="hangs")
    while gate.change("A").state == "queued" and gate.age < 12 * HUNG_AT:
        gate.tick()
    assert gate.change("A").state != "queued"


def test_a_good_change_lands_in_the_end_though_a_service_flaps_at_the_worst_moments():
    """A rehearsal finds the moments. The service then goes by the time alone."""
    rehearsal, moments = TimedStory("scouted", workers=SHARDS), []
    rehearsal.is_down = lambda build: build.kind != "main" and not moments.append(rehearsal.age)
    rehearsal.approve("A")
    rehearsal.finish(runs=40)
    gate = TimedStory("scouted", workers=SHARDS)
    gate.has_outages(*((moment, moment + 1) for moment in moments))
    gate.approve("A", pull=True)
    gate.finish(runs=40)
    gate.hears_appeals_in_time()
    assert gate.change("A").confirmation == "overturned" and gate.commits == ["Z", "A"]
