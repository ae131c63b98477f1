"""The origin of a gate that was given no repository: enough to try a first merge.

`merge_one_change` uses it to prove that a real job can run on this machine.
"""

import asyncio
import time
from pathlib import Path

import pygit2
from pygit2.enums import FileMode

from tollgate.base.config import Config, Job, Repo
from tollgate.base.errors import TollgateError
from tollgate.local import preflight
from tollgate.local.cluster import LocalCluster
from tollgate.local.manifest import Shape
from tollgate.local.processes import last_words

STARTER_JOB = "sh test.sh"
FILES = {
    "README.md": "A repository to try Tollgate on. Push a branch, and approve it.\n",
    "test.sh": "# The gate runs this on every change. Make it fail to see a change rejected.\necho ok\n",
}

PATIENCE_SECONDS = 60.0


def make_starter_repository(repo: Repo) -> Path:
    path = Path(repo.url)
    repository = pygit2.init_repository(path, bare=True, initial_head=repo.branch)
    if repository.head_is_unborn:
        tree = repository.TreeBuilder()
        for name, text in FILES.items():
            tree.insert(name, repository.create_blob(text.encode()), FileMode.BLOB)
        author = pygit2.Signature("Tollgate", "tollgate@localhost")
        repository.create_commit("HEAD", author, author, "Start\n", tree.write(), [])
    return path


async def merge_one_change(folder: Path) -> None:
    """Raises unless a change merges on a new gate of one worker, with an isolated shell job."""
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
