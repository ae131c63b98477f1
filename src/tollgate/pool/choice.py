"""Chooses a build's workers. These functions change nothing.

`stock` holds the machines that can run it, and `copies` are the placements that already run the same tree.
"""

from collections.abc import Sequence, Set
from itertools import chain, islice, zip_longest

from msgspec.structs import replace

from tollgate.core.effects import Dispatch
from tollgate.pool.machine_health import doubtful_machines
from tollgate.pool.placement import Placement, Request
from tollgate.pool.roster import Roster
from tollgate.pool.stock import Stock, Worker


def waits_for_another_machine(request: Request, stock: Stock, copies: Sequence[Placement]) -> bool:
    """Two copies that hang on one machine blame nobody, so a second one there would be wasted."""
    dispatch, count = request.dispatch, len(request.shards)
    if not copies or dispatch.is_hint or dispatch.prefer:
        return False
    used = {seat.machine for copy in copies if not copy.is_hint for seat in copy.seats.values()}
    if len(used) != 1:
        return False
    live, free = stock.outside(used)
    return free < count <= live and stock.free >= count


def choose_workers(
    request: Request, roster: Roster, stock: Stock, copies: Sequence[Placement]
) -> list[Worker] | None:
    """A worker for each shard in turn, or None if the build has to wait.

    It waits for room outside the machines that are barred to it, unless the rest could never hold it. It
    keeps off sick machines, and off those of its copies, only while there is room elsewhere.
    """
    dispatch, count = request.dispatch, len(request.shards)
    if stock.free < count:
        return None
    barred = _barred(dispatch, roster, copies)
    live, free = stock.outside(barred)
    if free < count <= live:
        return None
    prefer = dispatch.prefer or _machine_to_try(dispatch, roster)
    sick = {machine.name for machine, _ in roster.sick()}
    used = {seat.machine for copy in copies for seat in copy.seats.values()}
    wishes = (barred | disliked.difference(prefer) for disliked in (sick | used, sick))
    avoid = next((names for names in wishes if stock.outside(names)[1] >= count), barred)
    return _arrange(request, _gather(count, stock, prefer, avoid), copies)


def choose_stand_in(
    placement: Placement, shard: int, roster: Roster, copies: Sequence[Placement]
) -> Worker | None:
    """A worker that can take a lost shard at once. Only the leader that started the build has its order."""
    if (request := placement.request) is None:
        return None
    first, machine = request.dispatch, placement.seats[shard].machine
    again = replace(first, shards=1, only=(shard,), attempt=first.attempt + 1, avoid=(*first.avoid, machine))
    others = [copy for copy in copies if copy is not placement]
    workers = choose_workers(Request(again, request.ticket), roster, roster.stock(request.needs), others)
    return workers[0] if workers else None


def _barred(dispatch: Dispatch, roster: Roster, copies: Sequence[Placement]) -> set[str]:
    doubtful = doubtful_machines(roster) if dispatch.attempt > 1 else ()
    hanging = (machine for copy in copies for machine in copy.silent_on)
    # A failing machine's trial is one build.
    on_trial = (machine.name for machine, sickness in roster.sick() if sickness.failure and sickness.trial)
    return {*dispatch.avoid, *doubtful, *hanging, *on_trial}.difference(dispatch.prefer)


def _machine_to_try(dispatch: Dispatch, roster: Roster) -> list[str]:
    """A sick machine is tried again on a hint, which decides nothing if it goes wrong."""
    sick = roster.sick() if dispatch.is_hint else ()
    return [machine.name for machine, sickness in sick if sickness.awaits_trial and machine.counted_free][:1]


def _gather(count: int, stock: Stock, prefer: Sequence[str], avoid: Set[str]) -> list[Worker]:
    """Free workers on as few machines as may be. The machines in `prefer` come first, and take turns."""
    preferred = list(filter(None, map(stock.machine, prefer)))
    in_turn = zip_longest(*(machine.free.values() for machine in preferred if machine.counted_free))
    workers = list(islice(filter(None, chain.from_iterable(in_turn)), count))
    emptied = set(preferred)
    while needed := count - len(workers):
        outside = (machine for machine in stock.best_fits(needed) if machine.name not in avoid)
        machine = next(each for each in chain(outside, stock.best_fits(needed)) if each not in emptied)
        emptied.add(machine)
        workers += islice(machine.free.values(), needed)
    return workers


def _arrange(request: Request, workers: list[Worker], copies: Sequence[Placement]) -> list[Worker]:
    """Where a retry or a copy must use the same machines, each shard moves to another."""
    workers = sorted(workers, key=lambda worker: (worker.machine.name, worker.name))
    first = (request.dispatch.attempt - 1) % len(workers)
    workers = workers[first:] + workers[:first]
    used = {(shard, seat.machine) for copy in copies for shard, seat in copy.seats.items()}
    if (failed := request.dispatch.failed_shard) is not None:
        used |= {(failed, machine) for machine in request.dispatch.avoid}
    if not used:
        return workers
    return min(
        (workers[step:] + workers[:step] for step in range(len(workers))),
        key=lambda order: sum(
            (shard, worker.machine.name) in used for shard, worker in zip(request.shards, order, strict=True)
        ),
    )
