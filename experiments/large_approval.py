"""How much one large approval delays the others, on a real local cluster. Prints one line of JSON.

    python experiments/large_approval.py [--megabytes 500] [--files 5] [--unlisted]

Small changes are approved three times a second. One approval in their midst brings that many random files.
`--unlisted` keeps its commit under a ref that the origin does not list for a push, as a forge may.
"""

import asyncio
import os
import tempfile
import time
from pathlib import Path

import click

from tollgate.api.client import Client
from tollgate.audit.shell import Git
from tollgate.base.config import Config, Job, Repo
from tollgate.cli.output import print_json
from tollgate.lab.bench.figures import Spread
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape

GAP_SECONDS, BEFORE, AFTER = 1 / 3, 15, 500


def commit(origin: Git, ref: str, files: dict[str, bytes]) -> str:
    header = f"commit {ref}\ncommitter A <a@example.com> 1 +0000\ndata 0\n"
    parent = "" if ref == "refs/heads/main" else "from refs/heads/main^0\n"
    entries = (
        b"M 100644 inline %s\ndata %d\n%s\n" % (name.encode(), len(data), data)
        for name, data in files.items()
    )
    origin.run("fast-import", "--quiet", "--depth=0", feed=b"".join([(header + parent).encode(), *entries]))
    return origin.line("rev-parse", ref)


async def approve(client: Client, commit: str) -> dict:
    sent = time.time()
    change = await client.call("POST", "/v1/changes", {"commit": commit, "key": commit})
    acknowledged = time.time()
    while change["state"] == "queued":
        await asyncio.sleep(0.2)
        change = await client.get(f"/v1/changes/{change['id']}")
    assert change["state"] == "merged", change
    return {"id": change["id"], "sent": sent, "ack": acknowledged - sent, "verdict": time.time() - sent}


async def play(cluster: LocalCluster, large: str, small: list[str]) -> dict:
    await cluster.up()
    try:
        async with Client(cluster.manifest.api, cluster.manifest.token, patience=600) as client:
            tasks = []
            for number, each in enumerate(small):
                if number == BEFORE:
                    first = asyncio.create_task(approve(client, large))
                tasks.append(asyncio.create_task(approve(client, each)))
                await asyncio.sleep(GAP_SECONDS)
                if number > BEFORE and first.done():
                    break
            big, results = await first, await asyncio.gather(*tasks)
    finally:
        await cluster.down()
    groups = {
        "before": results[:BEFORE],
        "overtaking": [each for each in results[BEFORE:] if each["id"] < big["id"]],
        "behind": [each for each in results if each["id"] > big["id"]],
    }
    spreads = {
        name: {step: Spread.of(each[step] for each in group) for step in ("ack", "verdict")}
        for name, group in groups.items()
        if group
    }
    return {"large": {step: round(big[step], 2) for step in ("ack", "verdict")}, **spreads}


@click.command(help=__doc__)
@click.option("--megabytes", default=500, show_default=True)
@click.option("--files", default=5, show_default=True)
@click.option("--unlisted", is_flag=True)
def main(megabytes: int, files: int, unlisted: bool) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        origin = Git.create(Path(scratch, "origin.git"))
        commit(origin, "refs/heads/main", {"README": b"Hello\n"})
        small = [commit(origin, f"refs/heads/c{n}", {f"c{n}": b"%d" % n}) for n in range(BEFORE + AFTER)]
        contents = {f"large/{n // 100}/{n}": os.urandom(megabytes * 10**6 // files) for n in range(files)}
        large = commit(origin, "refs/changes/large" if unlisted else "refs/heads/large", contents)
        del contents
        config = Config(repo=Repo(url=str(origin.folder)), jobs=(Job(command="true"),))
        shape = Shape(workers=2, workers_per_machine=2)
        cluster = LocalCluster.create(Path(scratch, "gate"), config, shape, origin.folder)
        print_json(asyncio.run(play(cluster, large, small)))


if __name__ == "__main__":
    main()
