"""A burst of endings on a running cluster: how soon webhooks tell of them, and what that costs the leader.

    python -m experiments.webhooks [--changes N] [--kills N] [--without]

The changes are withdrawn 100 at a time. There is a plain receiver, one for Slack, and one that never answers.
"""

import asyncio
import json
import re
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import psutil
from aiohttp import web
from aiohttp.test_utils import TestServer

from tests.cluster.harness import Api, Gate, Project, until

# By receiver, each change that it was told of, and when.
Heard = dict[str, list[tuple[int, float]]]


def withdrawn_in_order(api: Api) -> list[int]:
    ids, after = [], 0
    while (page := api.get(f"/v1/events?after={after}&limit=5000"))["events"]:
        ids += (event["change"] for event in page["events"] if event["type"] == "withdrawn")
        after = page["next"]
    return ids


def play(gate: Gate, settings: str, heard: Heard, changes: int, kills: int) -> None:
    api = gate.up(
        "--workers", 1, "--policy", "classic", "--coordinators", 3, "--store", "etcd", settings=settings
    )
    gate.hold()
    with ThreadPoolExecutor(100) as pool:
        ids = list(pool.map(api.approve, gate.project.many_commits(changes)))
        leader = psutil.Process(gate.pids()[api.status()["leader"]])
        began, used = time.monotonic(), sum(leader.cpu_times()[:2])
        answers = pool.map(lambda id: api.ask("DELETE", f"/v1/changes/{id}") and time.monotonic(), ids[::-1])
        for kill in range(1, kills + 1):
            until(lambda kill=kill: len(heard["plain"]) > kill * changes / (kills + 1))
            gate.kill(until(lambda: api.status()["leader"]))
        answered = dict(zip(ids[::-1], answers, strict=True))
    print(f"{changes} endings in {time.monotonic() - began:.1f} s")
    for name in ("plain", "slack") if settings else ():
        while (count := len(dict(heard[name]))) < changes:
            until(lambda name=name: len(dict(heard[name])) > count)
        lags = sorted(at - answered[id] for id, at in dict(reversed(heard[name])).items())
        again = len(heard[name]) - changes
        print(f"{name}: {lags[changes // 2]:.2f} s after the API, at worst {lags[-1]:.2f} s; {again} repeats")
        if name == "plain" and not kills:
            print(f"the leader's CPU until then: {sum(leader.cpu_times()[:2]) - used:.1f} s")
    if not settings:
        print(f"the leader's CPU: {sum(leader.cpu_times()[:2]) - used:.1f} s")
    order = withdrawn_in_order(api)
    assert all(list(dict(each)) == order for each in heard.values()), "not in the record's order"
    print(*(notice for notice in api.status()["notices"] if "webhook" in notice))


async def run(changes: int, kills: int, without: bool) -> None:
    heard: Heard = defaultdict(list)

    async def take(request: web.Request) -> web.Response:
        name, body = request.match_info["name"], json.loads(await request.read())
        if name == "dead":
            await asyncio.Event().wait()
        ids = re.findall(r"(?m)^Change (\d+)", body["text"]) if name == "slack" else [body["change"]["id"]]
        heard[name] += [(int(id), time.monotonic()) for id in ids]
        return web.Response()

    (app := web.Application()).router.add_post("/{name}", take)
    async with TestServer(app) as server:
        forms = {} if without else {"plain": "plain", "slack": "slack", "dead": "plain"}
        tables = (
            f'[[webhooks]]\nurl = "{server.make_url("/")}{n}"\nformat = "{f}"\nevents = ["withdrawn"]\n'
            for n, f in forms.items()
        )
        with tempfile.TemporaryDirectory(prefix="webhooks-") as folder:
            gate = Gate(Path(folder), Project(Path(folder)))
            try:
                await asyncio.to_thread(play, gate, "".join(tables), heard, changes, kills * bool(forms))
            finally:
                await asyncio.to_thread(gate.down)


@click.command(help=__doc__)
@click.option("--changes", default=3000)
@click.option("--kills", default=0, type=click.IntRange(0, 2), help="Leaders to kill meanwhile.")
@click.option("--without", is_flag=True, help="Configure no webhooks, to compare with.")
def main(changes: int, kills: int, without: bool) -> None:
    asyncio.run(run(changes, kills, without))


if __name__ == "__main__":
    main()
