"""Chooses a build's workers. These functions change nothing.

`stock` holds the machines that can run it, and `copies` are the placements that already run the same tree.
"""

from collections.abc import Iterable, Sequence, Set
from functools import partial
from itertools import chain, islice, zip_longest
from typing import NamedTuple

from msgspec.structs import replace

from tollgate.core.effects import Dispatch
from tollgate.pool.labels import Labels, share_out
from tollgate.pool.machine_health import doubtful_machines
from tollgate.pool.placement import Placement, Request
from tollgate.pool.roster import Roster
from tollgate.pool.stock import Stock, Worker


def waits_for_another_machine(request: Request, stock: Stock, copies: Sequence[Placement]) -> bool:
    """Two copies that hang on one machine blame nobody, so a second one there would be wasted."""
    dispatch = request.dispatch
    if not copies or dispatch.is_hint or dispatch.prefer or len(request.groups) > 1:
        return False
    used = {seat.machine for copy in copies if not copy.is_hint for seat in copy.seats.values()}
    if len(used) != 1:
        return False
    stock, count = stock.able_to(*request.groups), len(request.shards)
    live, free = stock.outside(used)
    return free < count <= live and stock.free >= count


class Choice(NamedTuple):
    # One for each shard in turn, or none if the build has to wait.
    workers: list[Worker]
    # If it has to: the free workers that later builds must leave to it.
    kept: Iterable[Worker] = ()
    # A build that has to wait has too few workers of this kind.
    lacking: Labels = Labels()


def choose_workers(request: Request, roster: Roster, stock: Stock, copies: Sequence[Placement]) -> Choice:
    chosen: dict[int, Worker] = {}
    wanted = request.wanted
    pick = partial(_pick, request.dispatch, roster, copies)
    for needs, shards in request.groups.items():
        able = stock.able_to(needs)
        workers = pick(able, count := wanted.pop(needs))
        leaves_too_few = wanted and workers and not share_out(wanted, stock.after(workers).free_by_kind)
        if leaves_too_few and (shares := share_out(wanted | {needs: count}, stock.free_by_kind)):
            parts = (pick(stock.only([subpool]), shares[needs][subpool.labels]) for subpool in able.subpools)
            workers = list(chain.from_iterable(parts))
        if len(workers) < count:
            return Choice([], chain(chosen.values(), able.free_in(able.best_fits(1))), needs)
        chosen.update(zip(shards, _arrange(request.dispatch, shards, workers, copies), strict=True))
        stock = stock.after(workers) if wanted else stock
    return Choice([chosen[shard] for shard in request.shards])


def _pick(
    dispatch: Dispatch, roster: Roster, copies: Sequence[Placement], stock: Stock, count: int
) -> list[Worker]:
    """Workers for shards that have the same needs, or none if they have to wait.

    They wait for room outside the machines that are barred to them, unless the rest could never hold them.
    They keep off sick machines, and off those of their copies, only while there is room elsewhere.
    """
    if stock.free < count:
        return []
    barred = barred_machines(dispatch, roster, copies)
    if barred and not stock.has_free_outside(barred, count) and count <= stock.outside(barred)[0]:
        return []
    prefer = dispatch.prefer or _machine_to_try(dispatch, roster, stock)
    sick = {machine.name for machine, _ in roster.sick()}
    # Workers with more labels are left to the shards that need those.
    plainest = stock.only(
        [subpool for subpool in stock.subpools if len(subpool.labels) == len(stock.subpools[0].labels)]
    )
    if plainest is not stock and not prefer and plainest.outside(barred | sick)[1] >= count:
        stock = plainest
    used = {seat.machine for copy in copies for seat in copy.seats.values()}
    wishes = (barred | disliked.difference(prefer) for disliked in (sick | used, sick))
    avoid = next((names for names in wishes if not names or stock.has_free_outside(names, count)), barred)
    return _gather(count, stock, prefer, avoid)


def choose_stand_in(
    placement: Placement, shard: int, roster: Roster, copies: Sequence[Placement]
) -> Worker | None:
    """A worker that can take a lost shard at once. Only the leader that started the build has its command."""
    if (request := placement.request) is None:
        return None
    first, machine = request.dispatch, placement.seats[shard].machine
    again = replace(first, attempt=first.attempt + 1, avoid=(*first.avoid, machine))
    others = [copy for copy in copies if copy is not placement]
    stock = roster.stock(roster.blocked).able_to(request.needs(shard))
    return next(iter(_pick(again, roster, others, stock, 1)), None)


def barred_machines(dispatch: Dispatch, roster: Roster, copies: Sequence[Placement]) -> set[str]:
    doubtful = doubtful_machines(roster) if dispatch.attempt > 1 else ()
    hanging = (machine for copy in copies for machine in copy.silent_on)
    # A failing machine's trial is one build.
    on_trial = (machine.name for machine, sickness in roster.sick() if sickness.failure and sickness.trial)
    return {*dispatch.avoid, *doubtful, *hanging, *on_trial}.difference(dispatch.prefer)


def _machine_to_try(dispatch: Dispatch, roster: Roster, stock: Stock) -> list[str]:
    """A sick machine is tried again on a hint, which decides nothing if it goes wrong."""
    sick = roster.sick() if dispatch.is_hint and not dispatch.side_build else ()
    due = (machine.name for machine, sickness in sick if sickness.awaits_trial)
    return [name for name in due if any(stock.free_in(stock.buckets_of(name)))][:1]


def _gather(count: int, stock: Stock, prefer: Sequence[str], avoid: Set[str]) -> list[Worker]:
    """Free workers on as few machines as may be. The machines in `prefer` come first, and take turns."""
    preferred = [stock.buckets_of(name) for name in prefer]
    in_turn = zip_longest(*map(stock.free_in, preferred))
    workers = list(islice(filter(None, chain.from_iterable(in_turn)), count))
    emptied = set(chain.from_iterable(preferred))
    while needed := count - len(workers):
        outside = (bucket for bucket in stock.best_fits(needed) if bucket.machine.name not in avoid)
        bucket = next(each for each in chain(outside, stock.best_fits(needed)) if each not in emptied)
        emptied.add(bucket)
        workers += islice(stock.free_in([bucket]), needed)
    return workers


def _arrange(
    dispatch: Dispatch, shards: Sequence[int], workers: list[Worker], copies: Sequence[Placement]
) -> list[Worker]:
    """Where a retry or a copy must use the same machines, each shard moves to another."""
    workers = sorted(workers, key=lambda worker: (worker.machine.name, worker.name))
    first = (dispatch.attempt - 1) % len(workers)
    workers = workers[first:] + workers[:first]
    used = {(shard, seat.machine) for copy in copies for shard, seat in copy.seats.items()}
    if (failed := dispatch.failed_shard) is not None:
        used |= {(failed, machine) for machine in dispatch.avoid}
    if not used:
        return workers
    return min(
        (workers[step:] + workers[:step] for step in range(len(workers))),
        key=lambda order: sum(
            (shard, worker.machine.name) in used for shard, worker in zip(shards, order, strict=True)
        ),
    )
