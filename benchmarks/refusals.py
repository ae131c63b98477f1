"""What a refused flood costs a real leader, and other people's acknowledgements.

The flood ignores `Retry-After`, and each of its requests has a new commit and key, which is the worst case.
"""

import asyncio
import json
import multiprocessing
import secrets
import statistics
import tempfile
import time
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import aiohttp
import click
import psutil

from tests.cluster.harness import Gate, Project

SETTLE_SECONDS = 5
SETTINGS = '[[classes]]\nname = "agents"\nmax_queued = 1\napprovers = ["the approver token"]\n'


def flood(url: str, token: str, connections: int, refused: "Synchronized[int]") -> None:
    async def keep_asking(session: aiohttp.ClientSession) -> None:
        while True:
            body = {"commit": secrets.token_hex(20), "key": secrets.token_hex()}
            async with session.post(f"{url}/v1/changes", json=body) as reply:
                await reply.read()
                refused.value += reply.status == 429

    async def run() -> None:
        headers, unlimited = {"Authorization": f"Bearer {token}"}, aiohttp.TCPConnector(limit=0)
        async with aiohttp.ClientSession(headers=headers, connector=unlimited) as session:
            await asyncio.gather(*(keep_asking(session) for _ in range(connections)))

    asyncio.run(run())


def measure(gate: Gate, commits: list[str], connections: int) -> dict[str, float]:
    api, refused = gate.api, multiprocessing.Value("q", 0)
    leader = psutil.Process(gate.pids()[api.status()["leader"]])
    arguments = (api.urls[0], gate.cluster.token("approver"), connections, refused)
    (flooder := multiprocessing.Process(target=flood, args=arguments)).start()
    try:
        # All of its connections began at once.
        time.sleep(SETTLE_SECONDS * bool(connections))
        began, cpu, before, waits = time.monotonic(), sum(leader.cpu_times()[:2]), refused.value, []
        for commit in commits:
            sent = time.monotonic()
            api.approve(commit)
            waits.append(1000 * (time.monotonic() - sent))
            time.sleep(0.1)
        seconds = time.monotonic() - began
        return {
            "connections": connections,
            "refused_per_second": round((refused.value - before) / seconds),
            "leader_cores": round((sum(leader.cpu_times()[:2]) - cpu) / seconds, 2),
            "median_ack_ms": round(statistics.median(waits)),
            "slowest_ack_ms": round(max(waits)),
        }
    finally:
        flooder.terminate()
        flooder.join()


@click.command(help=__doc__)
@click.option("--connections", "floods", type=int, multiple=True, default=[0, 20, 500, 0, 2000])
@click.option("--approvals", default=40, help="Other people's, during each flood.")
def main(floods: list[int], approvals: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        gate = Gate(Path(folder), project := Project(Path(folder)))
        filler, *commits = project.many_commits(1 + approvals * len(floods))
        # Nothing lands, so the class stays full.
        gate.job = "sleep 3000"
        try:
            api = gate.up("--workers", 1, settings=SETTINGS)
            api.ask("POST", "/v1/changes", {"commit": filler, "key": "k"}, gate.cluster.token("approver"))
            for number, connections in enumerate(floods):
                click.echo(json.dumps(measure(gate, commits[number :: len(floods)], connections)))
        finally:
            gate.down()


if __name__ == "__main__":
    main()
