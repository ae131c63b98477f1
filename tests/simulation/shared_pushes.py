"""A push that holds failures must come to the same as ending its changes one by one."""

from collections.abc import Sequence

from msgspec.structs import asdict

from tollgate.core import records as r
from tollgate.core import rules
from tollgate.core.apply import apply
from tollgate.core.gate import Gate
from tollgate.core.model import Change, Landing, Step
from tollgate.core.state import State


def check_one_by_one(before: State, intent: r.LandingIntended, gate: Gate) -> None:
    """The rules must allow each part once it is first in the queue. This uses `before` up."""
    state, at, bar = before, intent.at, gate.planner.verdict_context
    machines = bar.machines
    for part in intent.landing.parts:
        build = state.builds[part.build]
        if isinstance(part, Step):
            assert rules.landing_parts(state, [build], len(part.changes), bar) == [part]
            apply(state, r.LandingIntended(at, Landing("alone", state.main, (part,))))
            apply(state, r.Landed(at, "alone", (f"commit of {build.id}",)))
        else:
            if build.reason == "refused":
                assert state.refused_front is state.candidates[build.candidate]
            else:
                rules.check_rejection(state, build, machines)
            assert rules.verdict_by(state, build, bar), f"{part} would not stand by itself"
            apply(state, r.Rejected(at=at, main=state.main, **asdict(part)))


def check_foreseen(after: State, endings: Sequence[Change]) -> None:
    """A restore takes these endings in place of the records."""
    for ending in endings:
        real = after.changes[ending.id]
        differing = {name for name, value in asdict(ending).items() if value != getattr(real, name)}
        # Nothing reads the needs of a change that has merged.
        assert differing <= ({"needs"} if real.merged_as else set()), (real.id, differing)
