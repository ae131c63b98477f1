"""Times a real leader from the plan of a build until the pool has it, at any depth of the queue.

    python -m benchmarks.dispatch --ahead 2000 [--declared]

The repository and the changes are those of a workload. No policy runs, and no job.
Each line is one step, with the CPU time of the leader's own process, and the bytes that machines must fetch.
"""

import asyncio
import gc
import random
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path
from unittest import mock

import click
import uvloop
from msgspec.structs import replace

from tests.coordinator import rig
from tollgate.cli.options import declared_option
from tollgate.coordinator.merging.rehearsal import Line
from tollgate.core.model import Candidate, Change, Seat, ShardResult
from tollgate.core.policy import Idle
from tollgate.git.merge.merger import Merger
from tollgate.lab.bench.repository import Repository
from tollgate.lab.workloads.catalog import load_workload
from tollgate.lab.workloads.workload import Workload
from tollgate.policy.registry import POLICIES

BEHIND, BURST, THIN, LANDED = 500, 128, 5, 10


class InstantPool(rig.FakePool):
    def dispatch(self, dispatch, ticket) -> None:
        self._listener.build_started(dispatch.build, [Seat(f"worker-{dispatch.build}", "machine")])


class Bench:
    def __init__(self, leader, busy_seconds: float) -> None:
        self.leader, self.engine, self.state = leader, leader.engine, leader.engine.state
        self.streams, self.busy_seconds = set(), busy_seconds

    def extend(self, tip: Candidate, changes: Iterable[Change]) -> list[Candidate]:
        extend = self.engine.submit(lambda gate, _: gate.planner.extend)
        return [tip := extend(tip, change) for change in changes]

    async def play(self, title: str, candidates: list[Candidate], kind: str = "chain") -> None:
        def start(gate, _):
            return [gate.planner.start(each, kind, each.depth, "") for each in candidates]

        waiting = self.engine.submit(start)
        began, cpu = time.monotonic(), time.process_time()
        merges, sent = self.leader._assembler.merges, self.bytes_sent()
        waits = []
        while waiting:
            time.sleep(self.busy_seconds)  # noqa: ASYNC251
            await asyncio.sleep(0 if self.busy_seconds else 0.01)
            self.bytes_sent()
            assert not (ended := [build for build in waiting if not build.live]), ended[0]
            waiting = [build for build in waiting if build.state == "waiting"]
            waits += [time.monotonic() - began] * (len(candidates) - len(waiting) - len(waits))
        count, merges = len(candidates), self.leader._assembler.merges - merges
        print(
            f"{title}: {count / waits[-1]:.1f} builds/s, {merges / waits[-1]:.0f} merges/s,"
            f" first in {waits[0]:.2f} s, all {count} in {waits[-1]:.2f} s,"
            f" {1000 * (time.process_time() - cpu) / count:.1f} ms of CPU"
            f" and {(self.bytes_sent() - sent) / count / 1000:.0f} kB each",
            flush=True,
        )

    def bytes_sent(self) -> int:
        self.streams.update(self.leader.publisher._streams)
        return sum(each.log.length for each in self.streams)

    async def land(self, candidate: Candidate) -> None:
        build = self.state.builds_of(candidate)[0]
        worker = build.seats[0].worker
        result = ShardResult(shard=0, worker=worker, tree=candidate.tree, outcome="passed", seconds=1)
        self.leader.pool._listener.shard_ended(build.id, result)
        self.engine.submit(lambda gate, _: gate.planner.land([build]))
        await rig.until(lambda: candidate.landed)


def compatible(whole: Workload, count: int) -> Workload:
    """The first changes that merge with each other."""
    kept, edited = {}, set()
    for each in whole.approvals:
        if len(kept) < count and edited.isdisjoint(each.edits) and (not each.after or each.after in kept):
            kept[each.id] = each
            edited.update(each.edits)
    return Workload(whole.header, tuple(kept.values()))


async def replace_leader(site: rig.Site, *, rehearses: bool):
    """With one whose mirror is up to date, as a standby's is."""
    load_state, mergers = rig.load_state, []

    async def as_standby(store):
        state, (mirror, merger) = await load_state(store), mergers[0]
        await mirror.refresh()
        if rehearses:
            await Line.of(state).rehearse(mirror, merger)
        return state

    def noted(mirror):
        mergers.append((mirror, Merger(mirror)))
        return mergers[0][1]

    await site.current.kill()
    with mock.patch.multiple(rig, load_state=as_standby, Merger=noted):
        return (await site.elect()).leader


async def measure(folder: Path, name: str, ahead: int, undone: float, declared: bool, busy: float) -> None:
    workload = compatible(load_workload(name, 1), ahead + BEHIND)
    repository, chance = Repository(folder / "authors.git", workload, is_lean=True), random.Random(1)
    commits = []
    for approval in workload.approvals:
        commits.append(commit := repository.commits[approval.id])
        if chance.random() < undone and not any(each.after == approval.id for each in workload.approvals):
            who = "-c", "user.name=author", "-c", "user.email=author@example.com"
            undo = repository.git.line(*who, "commit-tree", "-mUndo", "-p", commit, f"{commit}^^{{tree}}")
            repository.git.run("update-ref", f"refs/changes/undo-{approval.id}", undo)
            commits.append(undo)
    repository.make_origin(folder / "large.git")
    async with rig.open_site(folder) as site:
        site.configure("repo", url=str(folder / "large.git"), poll_seconds=30)
        site.config = replace(site.config, jobs=(replace(site.config.jobs[0], runs_all_tests=declared),))
        bench = Bench((await site.elect()).leader, busy / 1000)
        for first in range(0, len(commits), 250):
            await asyncio.gather(*map(site.approve, commits[first : first + 250]))
        # As in a coordinator, which makes no full collections while it is busy.
        gc.set_threshold(*gc.get_threshold()[:2], 2**30)
        state = bench.state
        queue = [state.changes[id] for id in state.queue]
        chain = bench.extend(state.root, queue[:ahead])
        await bench.play("a new thin chain", chain[THIN - 1 :: THIN])
        await bench.play("every change behind it", bench.extend(chain[-1], queue[ahead:]))
        await bench.land(chain[LANDED - 1])
        await bench.play("the deepest, after a landing", chain[-1:])
        await bench.play("a burst of prefixes", chance.sample(chain[LANDED:], BURST))
        alone = [each for each in queue[LANDED:] if not each.needs and each.id not in state.needed_by]
        pools = (sorted(chance.sample(alone, 8), key=lambda each: each.id) for _ in range(BURST))
        await bench.play("scouts of eight", [bench.extend(state.root, each)[-1] for each in pools], "scout")
        bench.engine.submit(lambda gate, _: [gate.planner.cancel(each, "") for each in state.live()])
        await bench.engine.stored()
        chain = bench.extend(state.root, (each for each in queue[LANDED:ahead] if each is not alone[0]))
        await bench.play("the thin chain, without its first", chain[THIN - 1 :: THIN])
        for title, rehearses in (("a cold new leader", False), ("one that has rehearsed", True)):
            await bench.engine.stored()
            bench = Bench(await replace_leader(site, rehearses=rehearses), busy / 1000)
            await bench.play(f"the deepest, under {title}", [bench.state.candidates[chain[-1].id]])


@click.command(help=__doc__)
@click.option("--workload", default="target", show_default=True)
@click.option("--ahead", default=2000, show_default=True, type=click.IntRange(2 * LANDED, 10_000))
@click.option("--undone", default=0.01, show_default=True, help="The share of changes that the next undoes.")
@declared_option
@click.option("--busy", default=0.0, help="Milliseconds of other work in each round of the event loop.")
def main(workload: str, ahead: int, undone: float, declared: bool, busy: float) -> None:
    with (
        tempfile.TemporaryDirectory(prefix="tollgate-dispatch-") as folder,
        mock.patch.dict(POLICIES, classic=Idle),
        mock.patch.multiple(rig, FakePool=InstantPool, PATIENCE_SECONDS=900),
    ):
        uvloop.run(measure(Path(folder), workload, ahead, undone, declared, busy))


if __name__ == "__main__":
    main()
