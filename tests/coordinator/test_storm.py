"""Random work on real git, with flakes, while leader after leader is stopped at a random write.

The seed fixes the choices, but not the timing. The audit then redoes every merge with plain git.
"""

import asyncio
import contextlib
import random

import pytest

from tests.coordinator.rig import POINTS, Site, Trap, until
from tests.git.rig import LINES
from tollgate.base.errors import Conflict

APPROVALS = 16


def write_change(site: Site, chance: random.Random, number: int, earlier: list[str]) -> str:
    """Changes that edit the same line conflict, and a later one may undo an earlier one."""
    host = site.host
    parent = chance.choice((host.first, host.main, host.main, *earlier[-2:]))
    lines = host.git("show", f"{parent}:src/lines.txt").splitlines(keepends=True)
    line = chance.randrange(0, len(lines), 3)
    lines[line] = chance.choice((f"edit {number}\n", LINES.splitlines(keepends=True)[line]))
    name = f"broken-{number}" if chance.random() < 0.1 else f"file-{number}"
    return host.commit(parent, {"src/lines.txt": "".join(lines), f"src/{name}": name})


async def stop_leaders(site: Site, chance: random.Random, calm: asyncio.Event) -> None:
    while not calm.is_set():
        old = site.current
        old.checkpoints.traps += (traps := [Trap(point) for point in chance.sample(POINTS[-6:] + POINTS, 2)])
        await until(lambda: calm.is_set() or old.task.done() or any(trap.sprung for trap in traps))  # noqa: B023
        assert not old.task.done(), old.task.exception()
        if frozen := chance.random() < 0.5:
            old.checkpoints.awake.clear()
        else:
            await old.kill()
        await site.elect()
        old.checkpoints.traps.clear()
        if frozen:
            await old.wake()


@pytest.mark.usefixtures("eager_snapshots")
@pytest.mark.parametrize(("policy", "method", "seed"), [("scouted", "merge", 1), ("wide", "squash", 1)])
async def test_every_approval_ends_once_and_the_audit_agrees(site, policy, method, seed):
    chance, calm = random.Random(f"{seed} {policy} {method}"), asyncio.Event()
    site.configure("queue", policy=policy)
    site.configure("repo", merge_method=method)
    site.farm.flakes, site.farm.lingers = lambda: chance.random() < 0.1, lambda: chance.random() < 0.9
    await site.elect()
    changes, withdrawn = [], set()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(stop_leaders(site, chance, calm))
        for number in range(APPROVALS):
            commit = write_change(site, chance, number, [change.commit for change in changes])
            try:
                changes.append(await site.approve(commit))
            except Conflict as refusal:
                # By chance main has edited at or next to its squashed parent's lines.
                assert method == "squash" and "have been undone since" in str(refusal)
                changes.append(await site.approve(write_change(site, chance, number, [])))
            id, luck = chance.choice(changes[-3:]).id, chance.random()
            with contextlib.suppress(Conflict):
                if luck < 0.1:
                    withdrawn.add((await site.ask(lambda service, id=id: service.withdraw(id))).id)
                elif luck < 0.2:
                    await site.ask(lambda service, id=id: service.promote(id, urgent=False))
        verdicts = [await site.verdict(change.id) for change in changes]
        calm.set()
    assert [verdict.commit for verdict in verdicts] == [change.commit for change in changes]
    assert {verdict.id for verdict in verdicts if verdict.state == "withdrawn"} == withdrawn
    assert len(await site.events("approved")) == APPROVALS
    assert len(await site.events("main_moved")) == 1
    await site.check()
