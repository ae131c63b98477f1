"""Counts acknowledged writes that the store loses to bad disks, kills, pauses and partitions.

python -m benchmarks.store_torture bad-disk --rounds 10     # guarded against plain etcd
python -m benchmarks.store_torture random --rounds 40 --seed 1
"""

import asyncio
import contextlib
import itertools
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

import click

from tests.store.rig import NAMES, Trio, eventually, running
from tollgate.local.ports import reserve_url
from tollgate.store.backend import Backend, Write
from tollgate.store.etcd import EtcdBackend, Members, ask
from tollgate.store.guard.process import ELECTION_MS, HEARTBEAT_MS, find_etcd
from tollgate.store.interface import StoreUnavailable


class PlainTrio(Trio):
    """etcd as its own manual runs it, restarted on whatever its disk holds."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self._peers = {name: reserve_url() for name in NAMES}
        self._state = "new"

    def start(self, *names: str, init: bool = True) -> None:
        for name in names:
            settings = {
                "name": name,
                "data-dir": self.folder / name / "etcd",
                "initial-cluster": ",".join(map("=".join, self._peers.items())),
                "initial-cluster-state": self._state,
                "heartbeat-interval": HEARTBEAT_MS,
                "election-timeout": ELECTION_MS,
                "pre-vote": "true",
                **dict.fromkeys(("listen-peer-urls", "initial-advertise-peer-urls"), self._peers[name]),
                **dict.fromkeys(
                    ("listen-client-urls", "advertise-client-urls"), self.config.cluster.stores[name]
                ),
            }
            command = [find_etcd(), *(f"--{flag}={value}" for flag, value in settings.items())]
            self.guards[name] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        self._state = "existing"

    async def ready(self, seconds: float = 0) -> str:
        await asyncio.sleep(3)
        return "unknown"


class PlainMembers(Members):
    async def ask(self, name, path, body, reply, seconds):
        """Without the token, which etcd would take for one of its own."""
        return await ask(self.session, self.urls[name] + path, body, reply, seconds, {})


class Load:
    """Writers of distinct rows, so that a loss does not stop them."""

    def __init__(self, backend: Backend) -> None:
        self.backend = backend
        self.acknowledged: set[bytes] = set()
        self.lost: set[bytes] = set()
        self._numbers = itertools.count()

    async def write(self) -> bool:
        key = b"w/%09d" % next(self._numbers)
        await self.backend.commit(Write(put=[(key, b"x" * 100)]))
        self.acknowledged.add(key)
        return True

    async def keep_writing(self) -> None:
        while True:
            with contextlib.suppress(StoreUnavailable):
                await self.write()
            await asyncio.sleep(0.01)

    async def check(self) -> None:
        expected = set(self.acknowledged)
        rows = await eventually(lambda: self.backend.scan(b"w/", b"w0", 10**7, values=False))
        self.lost |= expected - {key for key, _ in rows}


@contextlib.asynccontextmanager
async def under_load(trio: Trio) -> AsyncIterator[Load]:
    async with running(trio):
        route = PlainMembers if isinstance(trio, PlainTrio) else Members
        load = Load(EtcdBackend(route(trio.config.cluster.stores, trio.config.security), NAMES))
        await eventually(load.write)
        writers = [asyncio.create_task(load.keep_writing()) for _ in range(3)]
        try:
            yield load
        finally:
            for writer in writers:
                writer.cancel()
            await asyncio.wait(writers)
            await load.backend.close()


async def bad_disk_round(trio: Trio, disk: str) -> Load:
    """c falls behind, all three die, b returns on a bad disk beside c, and a returns last."""
    async with under_load(trio) as load:
        await trio.copy_disk("b")
        trio.send("c", signal.SIGSTOP)
        await asyncio.sleep(3)
        await trio.kill(*NAMES)
        (trio.put_back_disk if disk == "old" else trio.wipe)("b")
        trio.start("c")
        await asyncio.sleep(0.5)
        trio.start("b")
        await asyncio.sleep(4)
        with contextlib.suppress(StoreUnavailable):
            await load.write()
            await load.check()
        trio.start("a")
        await trio.ready()
        await load.check()
    return load


async def strike(trio: Trio, dice: random.Random, bad: str) -> None:
    """One fault. Only the member `bad` may come back on an old or empty disk."""
    name, other = dice.sample(NAMES, 2)
    fault = dice.choice(["kill", "kill", "kill all", "pause", "cut", "cut", "isolate", "heal", "start"])
    if fault in ("kill", "kill all"):
        victims = [victim for victim in (NAMES if fault == "kill all" else [name]) if victim in trio.guards]
        await trio.kill(*victims)
        if bad in victims and (trio.folder / bad).exists():
            old = (trio.folder / f"{bad}.old").exists() and dice.random() < 0.6
            (trio.put_back_disk if old else trio.wipe)(bad)
        if name != bad and name in victims and dice.random() < 0.5:
            trio.keep_disk(name)
        trio.start(*[victim for victim in victims if dice.random() < 0.7])
    elif fault == "pause" and name in trio.guards:
        trio.send(name, signal.SIGSTOP)
    elif fault == "cut":
        trio.links.cut(name, other)
    elif fault == "isolate":
        trio.links.isolate(name)
    elif fault == "heal":
        trio.links.heal()
    elif fault == "start":
        revive(trio)


def revive(trio: Trio) -> None:
    for name in trio.guards:
        trio.send(name, signal.SIGCONT)
    trio.start(*[name for name in NAMES if name not in trio.guards])


async def random_faults(folder: Path, rounds: int, seed: int) -> Load:
    dice, recoveries = random.Random(seed), []
    async with under_load(trio := Trio(folder, proxied=True)) as load:
        for _ in range(rounds):
            bad = dice.choice(NAMES)
            for _ in range(dice.randint(3, 7)):
                await strike(trio, dice, bad)
                await asyncio.sleep(dice.choice([0, 0.3, 0.6, 1, 2.5]))
            trio.links.heal()
            revive(trio)
            started = time.monotonic()
            await eventually(load.write)
            recoveries.append(time.monotonic() - started)
            await trio.ready()
            await load.check()
    print(f"recovery: median {statistics.median(recoveries):.1f} s, worst {max(recoveries):.1f} s")
    return load


def tally(title: str, loads: list[Load]) -> int:
    lost, acknowledged = sum(len(load.lost) for load in loads), sum(len(load.acknowledged) for load in loads)
    print(f"{title}: lost {lost:,} of {acknowledged:,} acknowledged writes", flush=True)
    return lost


@click.command(help=__doc__)
@click.argument("scenario", type=click.Choice(["bad-disk", "random"]))
@click.option("--rounds", default=10, type=click.IntRange(min=1))
@click.option("--seed", default=1)
def main(scenario: str, rounds: int, seed: int) -> None:
    scratch, lost = Path(tempfile.mkdtemp(prefix="store-torture-")), 0
    print(f"logs: {scratch}", flush=True)
    if scenario == "random":
        lost = tally(f"guarded, seed {seed}", [asyncio.run(random_faults(scratch, rounds, seed))])
    else:
        for kind, disk in itertools.product((PlainTrio, Trio), ("old", "empty")):
            folders = (Path(tempfile.mkdtemp(dir=scratch)) for _ in range(rounds))
            loads = [asyncio.run(bad_disk_round(kind(folder), disk)) for folder in folders]
            title = f"{'guarded' if kind is Trio else 'plain'}, {disk} disk"
            rounds_lost = sum(bool(load.lost) for load in loads)
            lost += tally(f"{title}, losses in {rounds_lost} of {rounds} rounds", loads) * (kind is Trio)
    raise SystemExit(bool(lost))


if __name__ == "__main__":
    main()
