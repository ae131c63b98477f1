"""A worker's checkout, on a machine that is fed by a real leader and cell."""

import asyncio
import copy
import sys
import time

import msgspec

from tests.git.rig import run_git
from tests.packs.rig import files_of
from tests.worker.jobs import ISOLATED, run_to_the_end
from tollgate.base.config import Job
from tollgate.worker.checkout.workspace import Workspace
from tollgate.worker.runner import Assignment
from tollgate.worker.sandbox.sandbox import Sandbox
from tollgate.worker.shell.runner import ShellRunner

_WORKER = """
import asyncio, msgspec, pathlib, sys
from tollgate.worker.cache.cache import ObjectCache
from tollgate.packs.ticket import Supply, Ticket
from tollgate.worker.checkout.workspace import Workspace
cache, folder = map(pathlib.Path, sys.argv[1:3])
supply = Supply(msgspec.json.decode(sys.argv[3], type=Ticket), None)
asyncio.run(Workspace(ObjectCache(cache, None, None), folder).check_out(supply))
"""


class Machine:
    def __init__(self, network, folder, node="node"):
        self.network, self.host = network, network.host
        self.cache = network.machine(str(folder / "cache"))
        self.workspace = Workspace(self.cache, folder / node)
        self.workdir = self.workspace.checkout
        # Unless it is set, each job gets a new one.
        self.sandbox = None

    def neighbour(self, node, isolation=ISOLATED):
        """Another worker of the same machine."""
        folder, other = self.workspace.folder.parent, copy.copy(self)
        other.sandbox = Sandbox(isolation, folder, folder / "tokens")
        other.workspace = Workspace(self.cache, folder / node)
        other.workdir = other.workspace.checkout
        return other

    def restart(self):
        self.workspace = Workspace(self.cache, self.workspace.folder)

    async def build(self, *commits, user=None):
        return await self.check_out(await self.supply(*commits), user)

    async def supply(self, *commits):
        return await self.network.supply(self.cache, *commits)

    async def check_out(self, supply, user=None):
        assert await self.workspace.check_out(supply, user) == supply.ticket.tree
        return supply.ticket.tree

    async def run(self, command, *commits, isolation=ISOLATED, attempt=1, first="set +e; ", **keys):
        """Returns the verdict and the output of a job, as a worker prepares and runs it.

        Like those of `shell_runner`, it goes on after a failure, unless it is given another `first`.
        """
        supply, folder = await self.supply(*commits), self.workspace.folder.parent
        job, tree = Job(command=first + command, **keys), supply.ticket.tree
        given = Assignment(
            build=1, attempt=attempt, tree=tree, supply=supply, job=job, shard=0, lease_seconds=60
        )
        runner = ShellRunner(
            given, self.workspace, self.sandbox or Sandbox(isolation, folder, folder / "tokens")
        )

        async def prepare():
            await self.workspace.fetch(supply)
            await runner.prepare()

        return await run_to_the_end(runner, prepare)

    async def command(self, *commits):
        """That of a new worker process which checks them out."""
        ticket = msgspec.json.encode((await self.supply(*commits)).ticket)
        return [sys.executable, "-c", _WORKER, self.cache.git_dir, self.workspace.folder, ticket]

    def git(self, *arguments):
        return run_git(self.workdir, *arguments)

    def require_exactly(self, tree):
        assert run_git(self.workdir, "rev-parse", "HEAD^{tree}") == tree
        assert run_git(self.workdir, "status", "--porcelain", "--ignored") == ""
        files = [str(path.relative_to(self.workdir)) for path in self.workdir.rglob("*") if not path.is_dir()]
        assert sorted(name for name in files if not name.startswith(".git/")) == files_of(self.cache, tree)
        assert (self.workdir / "README").read_text() == "hello\n"
        paths = [path for path in (self.workdir, *self.workdir.rglob("*")) if ".git" not in path.parts]
        assert {path.lstat().st_mode & 0o700 for path in paths} == {0o700, 0o600}


async def next_second():
    """From then on, the times of what is on the disk are trusted."""
    await asyncio.sleep(1.02 - time.time() % 1)
