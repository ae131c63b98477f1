"""Packs the trees that the leader has merged, for cells to fetch."""

import asyncio
import secrets
import tempfile
from collections.abc import AsyncIterator, Iterable, Sequence
from pathlib import Path

from aiohttp import web

from tollgate.errors import NotFound
from tollgate.git.command import GitFailed
from tollgate.git.mirror import Main, Mirror
from tollgate.packs.format import FRAME, VERSION
from tollgate.packs.ticket import Ticket
from tollgate.packs.transfer import CHUNK_BYTES, KEPT_STREAMS, Log, Shelf, TreeRequest, parse, wants_fresh
from tollgate.tokens import Tokens

# A new machine downloads all of the present stream, so a longer one is closed.
STREAM_BYTES = 32 * 2**20

# Object ids with their paths, by which git finds good deltas.
Objects = dict[bytes, bytes]


class _Stream:
    def __init__(self, log: Log, epoch: int, root: str, generation: int) -> None:
        self.name = f"{epoch}-{secrets.token_hex(6)}"
        self.root = self.last_main = root
        self.log = log
        # A mirror that was rebuilt lacks the trees that new ones would be compared with.
        self.generation = generation
        self.sent: set[bytes] = set()
        # The length at which each tree is complete.
        self.trees = {root: 0}


class Publisher:
    def __init__(self, mirror: Mirror, folder: Path, tokens: Tokens, epoch: int) -> None:
        self._mirror = mirror
        self._folder = folder
        self._tokens = tokens
        self._epoch = epoch
        # Oldest first. Only the last one grows.
        self._streams: list[_Stream] = []
        self._trees = Shelf(self._pack_tree)
        self._pending: dict[str, str] = {}
        self._turn = asyncio.Lock()

    async def publish(self, main: Main, pairs: Iterable[tuple[str, str]]) -> None:
        """Takes (parent tree, tree) pairs, parents first. Calls that overlap share one pack."""
        wanted = {tree: parent for parent, tree in pairs}
        self._pending |= wanted
        async with self._turn:
            wanted, self._pending = self._pending | wanted, {}
            wanted = {tree: parent for tree, parent in wanted.items() if not self._find(tree)}
            if wanted:
                await self._append(main, wanted)

    async def ticket(self, main: Main, tree: str) -> Ticket:
        """Immediate for a tree that was published. Any other is published now."""
        while not (ticket := self._find(tree)):
            await self.publish(main, [(main.tree, tree)])
        return ticket

    async def handle(self, request: web.Request) -> web.StreamResponse:
        """Serves `/internal/packs/{tail:.*}` to cells."""
        self._tokens.require(request.headers.get("Authorization"), "cluster")
        wanted = parse(request)
        if isinstance(wanted, TreeRequest):
            return await (await self._trees.get(wanted, wants_fresh(request))).send(request)
        for stream in self._streams:
            if stream.name == wanted.name and wanted.need <= stream.log.length:
                return await stream.log.send(request, wanted.start)
        raise NotFound(f"this leader has no stream {wanted.name} of that length")

    def _find(self, tree: str) -> Ticket | None:
        # The stream before the present one still serves the trees published just before the switch.
        for stream in reversed(self._streams[-2:]):
            if tree in stream.trees:
                return Ticket(tree, stream.root, stream.name, stream.trees[tree])
        return None

    async def _append(self, main: Main, parents: dict[str, str]) -> None:
        try:
            stream = self._open_stream(main)
            # Each tree is compared with one that is complete in the stream, so the rest of it is there.
            bases = {} if main.tree in stream.trees else {main.tree: stream.last_main}
            for tree, parent in parents.items():
                if tree not in stream.trees and tree not in bases:
                    bases[tree] = parent if parent in stream.trees or parent in bases else main.tree
            objects = await self._added([(base, tree) for tree, base in bases.items()])
            objects = {oid: path for oid, path in objects.items() if oid not in stream.sent}
            if objects:
                await stream.log.append(self._frame(_listing(objects)))
        except OSError as error:
            raise GitFailed(f"can't store a pack: {error}") from None
        stream.sent.update(objects)
        stream.trees |= dict.fromkeys(bases, stream.log.length)
        stream.last_main = main.tree

    def _open_stream(self, main: Main) -> _Stream:
        for last in self._streams[-1:]:
            if last.log.length <= STREAM_BYTES and last.generation == self._mirror.generation:
                return last
        fresh = _Stream(Log(self._folder), self._epoch, main.tree, self._mirror.generation)
        self._streams = [*self._streams, fresh][-KEPT_STREAMS:]
        return fresh

    async def _pack_tree(self, wanted: TreeRequest, fresh: bool) -> Log:
        if not self._mirror.has(wanted.tree, "tree"):
            raise NotFound(f"this leader has no tree {wanted.tree}")
        if wanted.have and self._mirror.has(wanted.have, "tree"):
            frame = self._frame(_listing(await self._added([(wanted.have, wanted.tree)])))
        else:
            # The mirror's deltas are reused. A search for more would take far longer than it saves.
            frame = self._frame(f"{wanted.tree}\n".encode(), "--revs", "--window=0")
        try:
            log = Log(self._folder)
            await log.append(frame)
        except OSError as error:
            raise GitFailed(f"can't store a pack: {error}") from None
        return log

    async def _added(self, pairs: Sequence[tuple[str, str]]) -> Objects:
        """What each second tree has that the first has not, at the same path."""
        objects = {tree.encode(): b"" for _, tree in pairs}
        if pairs:
            asked = "".join(f"{base} {tree}\n" for base, tree in pairs).encode()
            output = await self._mirror.git("diff-tree", "--stdin", "-r", "-t", "--no-renames", stdin=asked)
            lines = output.splitlines()
            # Git passes over a pair that it can't read, and still succeeds.
            if sum(not line.startswith(b":") for line in lines) != len(pairs):
                raise GitFailed("the mirror lacks a tree that was to be published")
            for line in lines:
                # `:MODE MODE ID ID STATUS<tab>PATH`. Leave out deletions, and submodules' commits.
                if line.startswith(b":") and line[8:14] not in (b"000000", b"160000"):
                    objects[line[56:96]] = line[99:299]
        return objects

    async def _frame(self, stdin: bytes, *options: str) -> AsyncIterator[bytes]:
        with tempfile.TemporaryDirectory(dir=self._mirror.scratch) as folder:
            command = ("pack-objects", "--quiet", "--delta-base-offset", *options, f"{folder}/p")
            name = (await self._mirror.git(*command, stdin=stdin)).decode().strip()
            paths = [Path(folder, f"p-{name}.{kind}") for kind in ("idx", "pack")]
            yield FRAME.pack(VERSION, *(path.stat().st_size for path in paths))
            for path in paths:
                with path.open("rb") as file:
                    while chunk := file.read(CHUNK_BYTES):
                        yield chunk
                        if len(chunk) == CHUNK_BYTES:
                            await asyncio.sleep(0)


def _listing(objects: Objects) -> bytes:
    return b"".join(b"%s %s\n" % entry for entry in objects.items())
