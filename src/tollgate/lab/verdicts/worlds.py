"""What may be wrong with the test system, and the gates that are tried there."""

from dataclasses import dataclass, replace
from typing import Any, Literal

from tollgate.core.rules import LARGE_FROM

# "one" outage has failed the first build, and "any" comes at any time near it. An "aimed" one is short, and
# comes just when the next builds reach the test.
Cause = Literal["one", "any", "aimed", "two", "flapping", "flake", "sick"]
# Why the first build failed, if it was for real. Only a scout holds such a tree, and the exact one is good.
#   another: it also held a broken change from further back.
#   partner: the suspect fails with a change ahead, which is then withdrawn.
#   need: the suspect fails without a change ahead, which then lands.
Story = Literal["", "another", "partner", "need"]


@dataclass(frozen=True)
class World:
    cause: Cause
    flake: float = 0.0
    # Whether the gate has seen the test flake before.
    known: bool = False
    story: Story = ""
    # Where a run meets the test system. Unless it is at the test, a failure shows only at the run's end.
    exposure: Literal["test", "start", "set-up"] = "test"
    # Some runs straggle, and a test's place in its run varies by a fifth.
    uneven: bool = False
    shuffled: bool = False
    # The job goes on after a failure, so its result comes only at the end of its run.
    goes_on: bool = False
    # The first build fails by a flake of another test, and so does this share of the others.
    flaked_first: bool = False
    other_flakes: float = 0.0
    # An outage's length is even between these. Otherwise its logarithm is, from 5 s to 4 hours.
    outage_minutes: tuple[float, float] | None = None
    # Minutes that a tree spends first, as on compiling. Its run is so much longer, unless it `catches_up`.
    with_delay: float = 0.0
    without_delay: float = 0.0
    # Of the queue's other builds, if not the same as the controls'.
    other_delay: float | None = None
    catches_up: bool = False
    # Without the suspect, the test is in another shard.
    blind: bool = False
    # A job that is struck does not fail: it is "stuck" for good, or "waits" until the outage ends.
    hang: Literal["", "stuck", "waits"] = ""
    # The suspect's delay is a quiet rebuild, so every build with it goes silent for a while.
    quiet: bool = False
    # The job names the failed test. It is always the same one, which is the worst case.
    named: bool = False
    # The share of builds that lose their worker.
    lost: float = 0.0
    # The leader changes about every ten minutes.
    failovers: bool = False
    # No build has passed yet, so the gate does not know how long one takes.
    young: bool = False

    @property
    def has_change_ahead(self) -> bool:
        return self.story in ("partner", "need")


@dataclass(frozen=True)
class Setting:
    # How many builds the pool runs at once.
    capacity: int
    # Whether the job has `runs_all_tests`.
    declared: bool = False
    # A busy queue runs three copies of a control, and a quiet one runs one.
    busy: bool = True
    confirm_first: bool = False
    # How many controls of other suspects begin in each run, from the first build on.
    other_controls: float = 0.0


_SMALL = LARGE_FROM - 1
RULES = {"small": Setting(_SMALL), "default": Setting(300), "declared": Setting(300, declared=True)}

_SET_UP: dict[str, Any] = {"exposure": "set-up"}
_LEVEL: dict[str, Any] = {"exposure": "set-up", "catches_up": True}
_ONE, _ANOTHER = World("one"), World("any", story="another")
_TWO, _FLAPPING = World("two"), World("flapping")

FAILURES = {
    "one outage": _ONE,
    "one outage, uneven runs": replace(_ONE, uneven=True),
    "one outage, shuffled tests": replace(_ONE, shuffled=True, uneven=True),
    "one outage, 10 min slower": replace(_ONE, with_delay=10),
    "one outage, 10 min quicker": replace(_ONE, without_delay=10),
    "one outage, 20 min quicker": replace(_ONE, without_delay=20),
    "one outage, only controls 10 min later": replace(_ONE, without_delay=10, other_delay=0, uneven=True),
    "one outage, short control lacks the test": replace(_ONE, blind=True),
    "one outage, doomed at the start": replace(_ONE, exposure="start", uneven=True),
    "one outage, doomed in set-up": replace(_ONE, **_SET_UP, uneven=True),
    "one outage, set-up, 10 min quicker": replace(_ONE, **_SET_UP, without_delay=10),
    **{
        f"one outage, set-up, {minutes} min quicker, ends no sooner": replace(
            _ONE, **_LEVEL, without_delay=minutes
        )
        for minutes in (3, 10, 20, 30)
    },
    "one outage, set-up, 20 min quicker, ends no sooner, uneven": replace(
        _ONE, **_LEVEL, without_delay=20, uneven=True
    ),
    "one outage, set-up, only controls 20 min later": replace(
        _ONE, **_LEVEL, without_delay=20, other_delay=0, uneven=True
    ),
    **{
        f"one outage, set-up, others {minutes} min sooner, controls 15 later": replace(
            _ONE, **_LEVEL, with_delay=minutes, without_delay=minutes + 15, other_delay=0
        )
        for minutes in (5, 15)
    },
    "one outage, set-up, 20 min slower, ends no later": replace(_ONE, **_LEVEL, with_delay=20),
    "another's break, one outage": _ANOTHER,
    "another's break, one outage, 10 min slower": replace(_ANOTHER, with_delay=10),
    "another's break, one outage, 20 min slower": replace(_ANOTHER, with_delay=20),
    "another's break, one outage, 10 min quicker": replace(_ANOTHER, without_delay=10),
    "another's break, set-up, 20 min quicker, ends no sooner": replace(_ANOTHER, **_LEVEL, without_delay=20),
    "another's break, set-up, 20 min slower, ends no later": replace(_ANOTHER, **_LEVEL, with_delay=20),
    "two outages": _TWO,
    "two outages, 10 min slower": replace(_TWO, with_delay=10),
    "two outages, 20 min slower": replace(_TWO, with_delay=20),
    "two outages, 10 min quicker": replace(_TWO, without_delay=10),
    "two outages, set-up, 20 min slower, ends no later": replace(_TWO, **_LEVEL, with_delay=20),
    "flapping": _FLAPPING,
    "flapping, 10 min slower": replace(_FLAPPING, with_delay=10),
    "flapping, 10 min quicker": replace(_FLAPPING, without_delay=10),
    **{f"flaky {share:.0%}": World("flake", share) for share in (0.05, 0.25, 0.5)},
    **{
        f"flaky {share:.0%}, known": World("flake", share, known=True, named=True)
        for share in (0.05, 0.25, 0.5)
    },
    "flaky 50%, short control lacks the test": World("flake", 0.5, blind=True),
    "one sick machine of three": World("sick"),
}

_REBUILD = replace(_ANOTHER, with_delay=20, quiet=True)
_REBUILDS = {
    "quiet rebuild of 20 min, one outage": _REBUILD,
    "quiet rebuild of 20 min, one outage, uneven": replace(_REBUILD, uneven=True),
    "quiet rebuild of 20 min, flapping": replace(_REBUILD, cause="flapping"),
    "quiet rebuild of 20 min, flaky 25%": replace(_REBUILD, cause="flake", flake=0.25),
    "quiet rebuild of 20 min, flaky 50%": replace(_REBUILD, cause="flake", flake=0.5),
}
_MAY_HANG = {name: world for name, world in (FAILURES | _REBUILDS).items() if not world.known}
HANGS = {f"stuck: {name}": replace(world, hang="stuck") for name, world in _MAY_HANG.items()} | {
    f"waits: {name}": replace(world, hang="waits")
    for name, world in _MAY_HANG.items()
    if world.cause not in ("flake", "sick")
}

_STORIES: dict[str, Story] = {"needs a change ahead": "need", "partner withdrawn": "partner"}
_SECOND_CAUSES = {
    "one outage": World("any"),
    "one outage, named": World("any", named=True),
    "one outage, 10 min slower": World("any", with_delay=10),
    "flapping": _FLAPPING,
    "flaky 5%": World("flake", 0.05),
    "flaky 5%, named": World("flake", 0.05, named=True),
    "flaky 50%": World("flake", 0.5),
    "sick machine": World("sick"),
    "stuck in one outage": World("any", hang="stuck"),
}
_TWISTS: dict[str, dict[str, Any]] = {
    "named": {"named": True},
    "failovers": {"failovers": True},
    "lost builds": {"lost": 0.25},
    "young gate": {"young": True},
}
_TWISTED = (
    "one outage, shuffled tests",
    "another's break, one outage, 10 min slower",
    "two outages, 10 min quicker",
    "flapping",
    "flapping, 10 min slower",
    "flaky 50%",
)
# What a ladder invites, beyond the worlds of the first studies.
TRAPS = {
    f"{told}, {name}": replace(world, story=story)
    for told, story in _STORIES.items()
    for name, world in _SECOND_CAUSES.items()
} | {
    f"{twist}: {name}": replace(FAILURES[name], **how) for twist, how in _TWISTS.items() for name in _TWISTED
}

# It is the worst case for the short rule.
AIMED = World("aimed", flaked_first=True, goes_on=True, without_delay=10, catches_up=True)
TRAPS["a flake, then an aimed outage of 4 min"] = AIMED

GROUPS = {"failures": FAILURES, "hangs": HANGS, "traps": TRAPS}
WORLDS = FAILURES | HANGS | TRAPS
