"""How often a child that was never rebased is refused, and what the check costs, on a real project's history.

Each of its commits is taken for a squashed parent, whose child adds a file and comes some landings later.
Usage: python -m experiments.squash_refusals CLONE COMMITS
"""

import asyncio
import statistics
import sys
import tempfile
import time
from pathlib import Path

from tests.git.rig import Host, open_leaders, run_git
from tollgate.git.merge.undone import UndoneWork
from tollgate.git.mirror import squash_history
from tollgate.git.mirror.mirror import Main

GAPS = (0, 1, 10, 50)


async def play(folder: Path, clone: Path, count: int) -> None:
    host = Host(folder / "origin.git")
    line = run_git(clone, "rev-list", "--first-parent", f"-{count + max(GAPS) + 1}", "HEAD").split()[::-1]
    host.git("fetch", "--quiet", str(clone), "+HEAD:refs/heads/main")
    stacks = {}
    for place in range(1, count + 1):
        parent = host.git("commit-tree", "-mParent", "-p", line[place - 1], host.tree(line[place]))
        stacks[place] = parent, host.commit(parent, {"child": "child\n"})
    async with open_leaders(folder, host) as leaders:
        leader = await leaders.next(merge_method="squash")
        mirror, merger = leader.mirror, leader.merger
        await leader.origin.read_main()
        await mirror.require([child for _, child in stacks.values()])
        histories = [line[0]]
        for place, commit in enumerate(line[1:], 1):
            parent = stacks.get(place, ())[:1]
            histories.append(squash_history.extend(mirror.objects, histories[-1], commit, *parent))
        for gap in GAPS:
            undone, refused, times = UndoneWork(mirror, merger), 0, []
            for place, (parent, child) in stacks.items():
                commit = line[place + gap]
                main = Main(commit, mirror.objects.tree_of(commit), histories[place + gap])
                # The gate follows main once for each landing, whatever is merged.
                await undone._real.follow(main.commit)
                await merger._forks.follow(main.history)
                began, onto = time.perf_counter(), merger.start_from(main.history)
                if await undone.objection(child, {parent}, main, onto):
                    refused += 1
                else:
                    await merger.merge(onto, child, main.history, shared=set())
                times.append(1000 * (time.perf_counter() - began))
            median, p99 = statistics.median(times), statistics.quantiles(times, n=100)[-1]
            print(f"{gap} between: {refused} of {count} refused, median {median:.1f} ms, p99 {p99:.0f} ms")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(play(Path(scratch), Path(sys.argv[1]), int(sys.argv[2])))
