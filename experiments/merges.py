"""Replays the merges of `tenfold`'s first half hour on its real repository, in three ways.

python -m experiments.merges [SEED [WORKLOAD]]
"""

import asyncio
import contextlib
import os
import sys
import tempfile
from pathlib import Path
from unittest import mock

from tollgate.base.config import Repo
from tollgate.git.merge.in_memory import NeedsGit, TrivialMerges
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Mirror
from tollgate.lab.bench.repository import Repository
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.catalog import load_workload

WAYS = {
    "git makes every merge": mock.patch.object(TrivialMerges, "merge", side_effect=NeedsGit()),
    "trivial ones in memory": mock.patch.object(TrivialMerges, "learn"),
    "and git's file merges reused": contextlib.nullcontext(),
}
ROUNDS = 3


async def replay(folder: Path, origin: Path, simulation: Simulation, commits: dict[str, str]) -> list[str]:
    mirror, state = Mirror(folder, Repo(url=str(origin))), simulation.gate.state
    await mirror.open()
    await mirror.close()
    main, merger = (await mirror.refresh()).history, Merger(mirror)
    await mirror.require(commits[name] for name in simulation.ids)
    merged, before = {state.root_id: merger.start_from(main)}, sum(os.times()[:4])
    for candidate in state.candidates.values():
        if candidate.tree and candidate.parent and candidate.change:
            commit = commits[simulation.names[candidate.change]]
            result = merged[candidate.id] = await merger.merge(merged[candidate.parent], commit, main)
            assert isinstance(result, Merged)
            if candidate.builds:
                merger.save(result)
    await merger.close()
    milliseconds = 1000 * (sum(os.times()[:4]) - before) / len(merged)
    print(
        f"{len(merged)} merges, {merger.by_git / len(merged):.0%} by git, {milliseconds:.2f} ms of CPU each"
    )
    return [each.tree for each in merged.values()]


def main() -> None:
    seed = int(sys.argv[1]) if sys.argv[1:] else 1
    workload = load_workload(sys.argv[2] if sys.argv[2:] else "tenfold", seed)
    simulation = Simulation(workload, sim_config(workload))
    with mock.patch.object(simulation.gate, "archived"):
        simulation.run(until=1800)
    with tempfile.TemporaryDirectory() as scratch:
        repository, origin = Repository(Path(scratch, "authors.git"), workload), Path(scratch, "origin.git")
        repository.make_origin(origin)
        results = set()
        for way, patch in [*WAYS.items()] * ROUNDS:
            print(f"{way}: ", end="", flush=True)
            with patch, tempfile.TemporaryDirectory() as folder:
                results.add(tuple(asyncio.run(replay(Path(folder), origin, simulation, repository.commits))))
    assert len(results) == 1, "the ways gave different trees"


if __name__ == "__main__":
    main()
