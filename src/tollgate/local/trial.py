"""Proves that a real job can run on this machine, which a workload's fake job does not."""

import asyncio
import time
from pathlib import Path

import pygit2

from tollgate.base.config import Config, Job, Repo
from tollgate.base.errors import TollgateError
from tollgate.local import preflight
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.local.processes import last_words
from tollgate.local.starter import STARTER_JOB, make_starter_repository

PATIENCE_SECONDS = 60.0


async def merge_one_change(folder: Path) -> None:
    """On a new gate of one worker, with a checkout and an isolated shell job. Raises unless it merges."""
    config = Config(repo=Repo(url=str(folder / "origin.git")), jobs=(Job(command=STARTER_JOB),))
    preflight.check_isolation(config)
    origin = pygit2.Repository(make_starter_repository(config.repo))
    main = origin.head.peel(pygit2.Commit)
    commit = origin.create_commit(
        "refs/heads/try", main.author, main.author, "Try\n", main.tree_id, [main.id]
    )
    async with LocalCluster.create(folder, config, Shape(workers=1)) as gate, gate.client() as client:
        change = await client.call("POST", "/v1/changes", {"commit": str(commit), "key": "try"})
        deadline = time.monotonic() + PATIENCE_SECONDS
        while change["state"] == "queued" and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
            change = await client.get(f"/v1/changes/{change['id']}")
        if change["state"] != "merged":
            why = last_words(gate.nodes("worker")[0]) or change["reason"] or change["waiting_for"]
            raise TollgateError(f"a real job can't run on this machine: {why}")
