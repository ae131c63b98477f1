"""What the state keeps of a ladder. `ladder` says what one is."""

from typing import Literal

from msgspec import Struct, field

from tollgate.core.model import Base, Build, Span

# Why one ended without a proof: its tree passed, its sentries failed, its builds failed in another way or
# were lost, it was no longer wanted, or its short runs told nothing.
Setback = Literal["passed", "sentries_failed", "mistaken", "dropped", "unfit"]


class FirstFailure(Struct, frozen=True, gc=False):
    """A failure of any build that held the suspect. That build may be archived before the ladder ends."""

    build: int
    # A test, `HUNG`, or "" for any failure but a timeout.
    cause: str
    started_at: float
    # How long its job had run by then.
    seconds: float


class Witness(Struct, frozen=True, gc=False):
    """One of the queue's own passes, under a job that runs every test."""

    build: int
    started_at: float
    started_index: int
    ended_index: int
    seconds: float
    # It was a build of bare main instead. See `watch`.
    of_main: bool = False

    @staticmethod
    def of(build: Build) -> "Witness":
        began, of_main = build.started_at or 0, build.kind == "main"
        return Witness(build.id, began, build.started_index, build.ended_index, build.seconds, of_main)


class ShortTerms(Struct, frozen=True, gc=False):
    """What a short ladder takes at least: so many runs on each side, and failures on so many machines."""

    runs: int
    machines: int
    # The verdict then takes so many failures of the test in its usual place among the others.
    in_place: int = 5


class Setup(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    """What its builds are given, and which failure they should repeat."""

    base: Base
    also: tuple[Span, ...] = ()
    # The shard to which the failure is thought to keep, if any.
    only: tuple[int, ...] = ()
    firsts: tuple[FirstFailure, ...]
    priority: int = 0
    # Set if they are short runs of the one test in `firsts`. See `short_ladder`.
    short: ShortTerms | None = None


class Cited(Struct, frozen=True, omit_defaults=True, gc=False):
    """The builds that show the order: a failure, a pass without the suspect, and a failure again."""

    first: int
    control: int
    second: int
    # If the second began before the control had passed: the early and the late witness that allow that.
    witnesses: tuple[int, ...] = ()
    # Of a short ladder: a pass that followed the second failure, and a failure that followed that.
    again: tuple[int, ...] = ()


class Ladder(Struct, kw_only=True, omit_defaults=True, gc=False):
    """A candidate has one at a time. One that has ended stays until the next, which learns from it."""

    setup: Setup
    opened_at: float
    opened_index: int
    # How many whole ones came before it, and how many of those had a setback other than being dropped.
    tries: int = 0
    setbacks: int = 0
    # The tests on which short ones before it came to nothing.
    spent: tuple[str, ...] = ()
    # Its builds with the suspect, and its sentries, oldest first.
    builds: list[int] = field(default_factory=list)
    witnesses: list[Witness] = field(default_factory=list)
    cited: Cited | None = None
    setback: Setback | None = None

    @property
    def is_open(self) -> bool:
        return not (self.cited or self.setback)

    @property
    def is_climbing(self) -> bool:
        """Whether it is open, and no short one."""
        return self.is_open and not self.setup.short

    @property
    def causes(self) -> set[str]:
        return {first.cause for first in self.setup.firsts}

    @property
    def may_outlast_red_main(self) -> bool:
        """Its failure can be told from main's, and it has whole controls."""
        return not self.setup.short and "" not in self.causes

    @property
    def whole_tries(self) -> int:
        return self.tries + (not self.setup.short)

    @property
    def spent_tests(self) -> tuple[str, ...]:
        """Once it has ended. The outage that ends a whole one may also have spoilt those before."""
        if not self.setup.short and self.setback in ("dropped", "sentries_failed"):
            return ()
        return (*self.spent, *self.causes) if self.setup.short and self.setback != "dropped" else self.spent

    def told_by(self, build: Build) -> int:
        """The record that told that this build failed as a first failure did, or 0."""
        earliest = 0
        for first in self.setup.firsts:
            if (told := build.told_of(first.cause)) and not 0 < earliest < told:
                earliest = told
        return earliest
