"""Packs the trees that the leader has merged, for cells to fetch."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import AsyncIterator, Callable, Iterable
from pathlib import Path

from aiohttp import web
from msgspec.structs import replace

from tollgate.base.config import Checkout
from tollgate.base.errors import NotFound, Unavailable
from tollgate.git.command import GitFailed
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.mirror.remote import Credentials
from tollgate.packs.format import Added, Objects
from tollgate.packs.publish.added_content import AddedContent
from tollgate.packs.publish.clone import Clone
from tollgate.packs.publish.packer import Packer, Parcel, divide, is_light
from tollgate.packs.publish.small_packs import SmallPacks
from tollgate.packs.publish.supplier import Supplier
from tollgate.packs.publish.tree_needs import TreeNeeds
from tollgate.packs.requests import ConfirmCommit, Via
from tollgate.packs.ticket import Ticket
from tollgate.packs.transfer import (
    KEPT_STREAMS,
    PackStream,
    ResponseCache,
    SourceRequest,
    TreeRequest,
    parse,
    wants_fresh,
)
from tollgate.runtime.tokens import Tokens
from tollgate.runtime.turns import Turns

# A new machine downloads all of the present stream, so a longer one is closed.
STREAM_BYTES = 32 * 2**20
# A new stream repeats all that is queued. So each such size in its largest pack lets one be that much longer.
LARGE_PACK_BYTES = 8 * 2**20
# A machine keeps a stream's parcels for as long as it uses the stream.
MOST_NEW_PARCELS = 8


class _Stream:
    def __init__(self, log: PackStream, epoch: int, root: str, generation: int) -> None:
        self.name = f"{epoch}-{secrets.token_hex(6)}"
        self.root = self.last_main = root
        self.log = log
        # A mirror that was rebuilt lacks the trees that new ones would be compared with.
        self.generation = generation
        self.sent: set[bytes] = set()
        # Those of them that need no parcel, and that `SmallPacks` has yet to hear of.
        self.newly_whole: list[bytes] = []
        # The length at which each tree or commit is complete.
        self.complete_at = {root: 0}
        # Only the trees and commits that need a parcel are listed.
        self.parcels_of: dict[str, set[Parcel]] = {}
        self.parcels: dict[str, Parcel] = {}
        self.new_parcels = self.largest_pack = 0

    @property
    def is_full(self) -> bool:
        longest = STREAM_BYTES * (1 + self.largest_pack // LARGE_PACK_BYTES)
        return self.log.length > longest or self.new_parcels > MOST_NEW_PARCELS


class Publisher:
    def __init__(
        self,
        mirror: Mirror,
        folder: Path,
        tokens: Tokens,
        epoch: int,
        checkout: Checkout | None = None,
        credentials: Credentials | None = None,
    ) -> None:
        self._mirror = mirror
        self._packer, self._small = Packer(mirror.git, mirror.scratch), mirror.maintenance.sidecar(SmallPacks)
        self._checkout = checkout or Checkout()
        self.supplier = Supplier(mirror, folder, tokens, self._checkout, credentials)
        self._sources = ResponseCache(self.supplier.answer)
        self.added = AddedContent(lambda request: self._sources.get(request, fresh=True))
        self._folder = folder
        self._tokens = tokens
        self._epoch = epoch
        # The oldest stream comes first. Only the last one grows.
        self._streams: list[_Stream] = []
        self._trees = ResponseCache(self._pack_tree)
        # By a tree and its bases, the tree to compare it with.
        self._pending: dict[tuple[str, ...], str] = {}
        self._turn = asyncio.Lock()
        self.on_missing: Callable[[str], None] = lambda _tree: None

    def do_without_workers(self) -> None:
        needs = TreeNeeds(self._mirror, self._checkout, self._clone_with, self.supplier)
        self.added.list_needs, self.supplier.verifies_lfs = needs.beyond, True

    async def _clone_with(self, via: Via, commit: str) -> Clone:
        """A clone that has the commit asks no server, which would pass for the end of its trouble."""
        await self.added.confirm(ConfirmCommit(via=via, commit=commit))
        return await self.supplier.clone_with(via, commit)

    async def publish(
        self, main: Main, pairs: Iterable[tuple[str, str]], builds: Iterable[tuple[str, ...]] = ()
    ) -> None:
        """Takes (parent tree, tree) pairs, parents first, and each build as its tree and its bases.

        Calls that overlap share one pack.
        """
        parents = {tree: parent for parent, tree in pairs}
        keys = (*((tree, main.commit) for tree in parents), *builds)
        wanted = {key: parents.get(key[0], main.tree) for key in keys}
        self._pending |= wanted
        async with self._turn:
            wanted, self._pending = self._pending | wanted, {}
            wanted = {key: parent for key, parent in wanted.items() if not self._stream_with(*key)}
            if wanted:
                await self._append(main, wanted)

    def has(self, tree: str) -> bool:
        """Whether the next pack can build on it."""
        return (stream := self._growing_stream()) is not None and tree in stream.complete_at

    async def ticket(self, main: Main, tree: str, *bases: str, planned_at: float | None = None) -> Ticket:
        """Immediate for a tree that was published. `bases` are as in a ticket, and by default main."""
        base, *true_base = bases = bases or (main.commit,)
        while not (stream := self._stream_with(tree, *bases)):
            await self.publish(main, [], [(tree, *bases)])
        length = max(stream.complete_at[oid] for oid in (tree, *bases))
        branch, at = self._mirror.repo.branch, planned_at or time.time()
        parcels = sorted({each.name for oid in (tree, *bases) for each in stream.parcels_of.get(oid, ())})
        ticket = Ticket(tree, stream.root, stream.name, length, base, branch, at, self._checkout, (*parcels,))
        return replace(ticket, true_base=true_base[0]) if true_base else ticket

    def lone_ticket(self, main: Main, tree: str, base: str, name: str, planned_at: float) -> Ticket:
        """Returns the ticket of a try.

        Its tree is fetched by itself, so no stream takes it to the machines of other builds.
        """
        root = stream.root if (stream := self._growing_stream()) else main.tree
        ticket = Ticket(tree, root, name, 1, base, self._mirror.repo.branch, planned_at, self._checkout)
        return replace(ticket, kind="try", is_alone=True)

    async def handle(self, request: web.Request) -> web.StreamResponse:
        """Serves `/internal/packs/{tail:.*}` to cells."""
        self._tokens.require(request.headers.get("Authorization"), "cluster")
        wanted = parse(request)
        if isinstance(wanted, TreeRequest):
            return await (await self._trees.get(wanted, wants_fresh(request))).send(request)
        if isinstance(wanted, SourceRequest):
            answer = await self._sources.get(await self.added.note(wanted), wants_fresh(request))
            return await answer.send(request)
        for stream in self._streams:
            if stream.name == wanted.name and wanted.need <= stream.log.length:
                return await stream.log.send(request, wanted.start)
        raise NotFound(f"this leader has no stream {wanted.name} of that length")

    def _stream_with(self, *oids: str) -> _Stream | None:
        # The stream before the present one still serves the trees published just before the switch.
        for stream in reversed(self._streams[-2:]):
            if all(oid in stream.complete_at for oid in oids):
                return stream
        return None

    async def _append(self, main: Main, parents: dict[tuple[str, ...], str]) -> None:
        try:
            stream = self._growing_stream() or self._open_stream(main)
            complete = stream.complete_at
            tree_of = self._mirror.objects.tree_of
            # A base that the gate made is much like its true one, which comes after it.
            likes = {
                base: tree_of(bases[-1]) if base != bases[-1] else main.tree
                for _, *bases in parents
                for base in reversed(bases)
                if base not in complete
            }
            commits = {base: tree_of(base) for base in likes}
            # Each tree is compared with one that is complete in the stream, so the rest of it is there.
            others = {} if main.tree in complete else {main.tree: stream.last_main}
            trees = {tree: parent for (tree, *_), parent in parents.items()}
            # In a new stream, the last tree is nearer than main. But a tree needs the other's parcels too.
            nearest, has_parcels = main.tree, bool(self._parcels())
            for tree, parent in ({commits[base]: like for base, like in likes.items()} | trees).items():
                if tree in complete or tree in others:
                    continue
                if parent in complete or parent in others:
                    others[tree] = parent
                else:
                    others[tree], nearest = nearest, main.tree if has_parcels else tree
            added, is_small = await self._added(stream, [(other, tree) for tree, other in others.items()])
            objects, before = await self._divide(stream, others, added, is_small), stream.log.length
            for commit, tree in commits.items():
                objects[commit.encode()] = b""
                stream.parcels_of[commit] = stream.parcels_of.get(tree, set())
            if objects:
                await stream.log.append(self._frame(objects, is_small))
        except OSError as error:
            raise GitFailed(f"can't store a pack: {error}") from None
        stream.sent.update(objects)
        for tree, its in zip(others, added, strict=True):
            stream.newly_whole += () if tree in stream.parcels_of else (*its.trees, *its.files)
        complete |= dict.fromkeys([*others, *commits], stream.log.length)
        stream.last_main = main.tree
        stream.largest_pack = max(stream.largest_pack, stream.log.length - before)

    async def _added(self, stream: _Stream, pairs: list[tuple[str, str]]) -> tuple[list[Added], bool]:
        """The second says whether it is little. After any trouble git is asked, which mends the mirror."""
        whole, stream.newly_whole = stream.newly_whole, []
        with contextlib.suppress(Unavailable):
            if found := await self._small.call(SmallPacks.added, pairs, stream.name, whole):
                added, size = found
                if is_light({id: b"" for each in added for id in each.files}, lambda *_: size):
                    return added, True
        return await self._packer.added(pairs), False

    async def _frame(self, objects: Objects, is_small: bool) -> AsyncIterator[bytes]:
        frame = None
        with contextlib.suppress(Unavailable):
            frame = await self._small.call(SmallPacks.frame, objects) if is_small else None
        if frame:
            yield frame
        else:
            async for chunk in self._packer.listed(objects):
                yield chunk

    async def _divide(
        self, stream: _Stream, others: dict[str, str], all_added: list[Added], is_small: bool
    ) -> Objects:
        """Returns what the stream lacks of these trees, and notes the parcels that have the rest."""
        objects: Objects = {}
        known, turns = self._parcels(), Turns()
        for (tree, other), added in zip(others.items(), all_added, strict=True):
            unsent = {
                oid: path
                for oid, path in added.files.items()
                if oid not in stream.sent and oid not in objects
            }
            files, parcels = (
                (unsent, set()) if is_small else divide(unsent, known.values(), self._mirror.objects.size_of)
            )
            objects |= files | {oid: path for oid, path in added.trees.items() if oid not in stream.sent}
            for parcel in parcels:
                if parcel.name not in known:
                    stream.new_parcels += 1
                known[parcel.name] = stream.parcels[parcel.name] = parcel
            if parcels := parcels.union(stream.parcels_of.get(other, ())):
                stream.parcels_of[tree] = parcels
            await turns.take()
        return objects

    def _parcels(self) -> dict[str, Parcel]:
        return {name: parcel for stream in self._streams for name, parcel in stream.parcels.items()}

    def _growing_stream(self) -> _Stream | None:
        last = self._streams[-1] if self._streams else None
        return last if last and not last.is_full and last.generation == self._mirror.generation else None

    def _open_stream(self, main: Main) -> _Stream:
        fresh = _Stream(PackStream(self._folder), self._epoch, main.tree, self._mirror.generation)
        self._streams = [*self._streams, fresh][-KEPT_STREAMS:]
        return fresh

    async def _pack_tree(self, wanted: TreeRequest, fresh: bool) -> PackStream:
        if parcel := self._parcels().get(wanted.tree):
            frame = self._packer.parcel(parcel.files, verify=fresh)
        elif self._mirror.has(wanted.tree, "tree") or self._mirror.has(wanted.tree):
            frame = self._packer.snapshot(wanted.tree, wanted.have, verify=fresh)
        else:
            self.on_missing(wanted.tree)
            raise NotFound(f"this leader has no tree {wanted.tree}")
        try:
            return await PackStream.of(self._folder, frame)
        except GitFailed:
            if fresh:
                # The mirror was damaged, and what it has published may be too.
                self._streams = []
            raise
