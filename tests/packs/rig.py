"""A leader, a cell and machines, with a record of what crossed between them."""

import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
from aiohttp import web

from tests.git.rig import Host, Leaders, open_leaders, run_git
from tollgate.base.config import Checkout, Security
from tollgate.cell.relay import Relay
from tollgate.local.ports import reserve_url
from tollgate.packs.publish.publisher import Publisher
from tollgate.packs.ticket import Supply, Ticket
from tollgate.runtime.net import client_session, json_errors, serve
from tollgate.runtime.tokens import Tokens
from tollgate.worker.cache.cache import ObjectCache


class Network:
    def __init__(self, folder: Path, host: Host, leaders: Leaders, session: aiohttp.ClientSession) -> None:
        self.folder, self.host, self.session = folder, host, session
        self._leaders = leaders
        for right in ("worker", "cluster"):
            (folder / right).write_text(f"the-{right}-token")
        self.tokens = Tokens(folder)
        self.leader_url, self.cell_url = reserve_url(), reserve_url()
        self.has_leader = True
        self.restart_cell()
        # (path, bytes) of each answer.
        self.to_cell: list[tuple[str, int]] = []
        self.to_machines: list[tuple[str, int]] = []

    def restart_cell(self) -> None:
        self.relay = Relay(
            self.folder / "cell",
            self.session,
            self.tokens,
            lambda: self.leader_url if self.has_leader else None,
        )

    async def elect(self, checkout: Checkout | None = None, **repo: object) -> None:
        self.leader = await self._leaders.next(**repo)
        self.publisher = Publisher(
            self.leader.mirror, self.folder / "packs", self.tokens, self.leader.mark.epoch, checkout
        )

    def machine(self, name: str = "machine") -> ObjectCache:
        return ObjectCache(self.folder / name, self.session, self.tokens)

    async def chain(self, *commits: str) -> list[Ticket]:
        main = await self.leader.origin.read_main()
        trees = [main.tree]
        onto = main.history
        for commit in commits:
            merged = await self.leader.merged(onto, commit)
            onto = merged
            trees.append(merged.tree)
        await self.publisher.publish(main, list(zip(trees, trees[1:], strict=False)))  # noqa: RUF007
        return [await self.publisher.ticket(main, tree) for tree in trees[1:]]

    async def deliver(self, cache: ObjectCache, commit: str) -> str:
        """Merges `commit` into main and brings the tree to `cache`."""
        [ticket] = await self.chain(commit)
        await cache.ensure(self.cell_url, ticket)
        return ticket.tree

    async def supply(self, cache: ObjectCache, *commits: str) -> Supply:
        """For the build of main plus `commits`, whose tree it brings to `cache`."""
        main = await self.leader.origin.read_main()
        tree = (await self.chain(*commits))[-1].tree if commits else main.tree
        ticket = await self.publisher.ticket(main, tree)
        await cache.ensure(self.cell_url, ticket)
        return Supply(ticket, lambda fetch: fetch(self.cell_url))


def files_of(cache: ObjectCache, tree: str) -> list[str]:
    """Fails unless git finds every pack sound and the tree complete."""
    run_git(cache.git_dir, "verify-pack", *map(str, cache.git_dir.glob("objects/pack/*.idx")))
    run_git(cache.git_dir, "rev-list", "--objects", "--quiet", tree)
    return run_git(cache.git_dir, "ls-tree", "-r", "--name-only", tree).splitlines()


def _app(route: str, owner, record: list[tuple[str, int]]) -> web.Application:
    async def note(request: web.Request, response: web.StreamResponse) -> None:
        if response.status == 200:
            record.append((request.match_info["tail"], response.content_length))

    async def handle(request: web.Request) -> web.StreamResponse:
        return await owner().handle(request)

    app = web.Application(middlewares=[json_errors])
    app.router.add_get(route, handle)
    app.on_response_prepare.append(note)
    return app


@contextlib.asynccontextmanager
async def open_network(folder: Path) -> AsyncIterator[Network]:
    host = Host(folder / "origin.git")
    async with open_leaders(folder, host) as leaders, client_session() as session:
        network = Network(folder, host, leaders, session)
        await network.elect()
        leader = _app("/internal/packs/{tail:.*}", lambda: network.publisher, network.to_cell)
        cell = _app("/packs/{tail:.*}", lambda: network.relay, network.to_machines)
        async with serve(leader, network.leader_url, Security()), serve(cell, network.cell_url, Security()):
            yield network
