"""Cancels the chain builds that can hardly land any more.

It goes by each change's own chance, and not by the futures that were laid out. Those differ from round to
round while blame is in doubt, and a build that is cancelled by mistake costs a run.
"""

from experiments.whole_queue_blame.inference.blame import Beliefs
from experiments.whole_queue_blame.inference.columns import Columns
from experiments.whole_queue_blame.planning.futures import PlannedChange
from tollgate.core.model import Build
from tollgate.core.planner import Planner


def cut(
    planner: Planner, futures: list[list[PlannedChange]], columns: Columns, beliefs: Beliefs, below: float
) -> list[Build]:
    """Returns the builds that it cancelled."""
    state = planner.state
    # Each of these is a set of changes, of which one is all but sure to fail.
    failing, queued = [], set(state.queue)
    for cause in beliefs.causes:
        chances = {id: chance for id, chance in cause.lead.chances.items() if id in queued}
        if sum(chances.values()) > 1 - below:
            failing.append(columns.bits(id for id, chance in chances.items() if chance > below / 10))
    landing, doubtful = [], set[int]()
    for link in futures[0]:
        id, chance = link.change.id, link.chance if link.known else beliefs.chance(link.change.id)
        if chance > 1 - below:
            failing.append(columns.bits([id]))
        if link.out or chance > below or not doubtful.isdisjoint(link.change.needs):
            doubtful.add(id)
        else:
            landing.append(id)
    lands = columns.bits(landing)
    wanted = {link.candidate.id for links in futures for link in links if link.candidate}
    cancelled = []
    for build in state.live():
        tested = state.candidates[build.candidate]
        # In turn, a control's pass on one prefix may serve a verdict on another.
        is_control = build.purpose == "control" and build.subject in queued and planner.affords_ladders
        if is_control and tested is not state.root:
            suspect = state.child(tested, build.subject or 0)
            if suspect and suspect.id in wanted:
                continue
        elif build.kind != "chain" or build.candidate in wanted:
            continue
        own = columns.bits([build.subject or build.change or 0])
        ahead = columns.holds(tested) & ~own
        if lacking := lands & (own - 1) & ~ahead:
            why = f"change {columns.ids[lacking.bit_length() - 1]} is expected to land, and is not in it"
        elif held := next((bits for bits in failing if ahead & bits == bits), 0):
            others = "" if held.bit_count() == 1 else ", or one just ahead of it,"
            why = f"change {columns.ids[held.bit_length() - 1]}{others} is expected to fail"
        else:
            continue
        planner.cancel(build, why)
        cancelled.append(build)
    return cancelled
