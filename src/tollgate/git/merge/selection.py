"""Makes the commits that jobs compare their trees with.

A job may test only what `git diff $TOLLGATE_BASE HEAD` shows, and a diff compares content. So where a path
must show though base and tree agree on it, as after an undo, the base gets another version of it.

A control's base differs from its tree in each path of the suspect. A file that the suspect adds is not in the
tree, and a job may choke on a path that is missing. Its neighbours in the tree stand in for it.
"""

import asyncio
import stat
from collections.abc import AsyncIterator, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from tollgate.git.commits import parse_landed
from tollgate.git.merge.folders import EditedFolders, Folders, as_file, is_folder
from tollgate.git.merge.moves import Moves
from tollgate.git.merge.stand_ins import StandIns, has_no_like
from tollgate.git.objects import Objects
from tollgate.git.trees import ABSENT, Difference, Entry
from tollgate.runtime.turns import Turns

RECENT_LANDINGS = 8
PATHS_PER_TURN = 200
# The near copy of a larger file is empty. So are the borrowed new files of a change, beyond this in all.
MOST_COPIED_BYTES = 2**20


@dataclass
class Written:
    """What earlier bases have put on disk. The next one often needs the same, or nearly."""

    commits: dict[tuple[str, frozenset[tuple[bytes, Entry]]], str] = field(default_factory=dict)
    folders: EditedFolders = field(default_factory=dict)
    # By all that `write_base` depends on. A ladder has dozens of controls that are alike.
    controls: dict[tuple[str, str, str, str, bool, bool], str] = field(default_factory=dict)
    edits: int = 0


class Touched(NamedTuple):
    """By path, the files that some work on top of the commit `fork` touched."""

    fork: str
    files: Mapping[bytes, Difference]
    # The commit of main that it made, if it is a landing. The files that it added may have moved since.
    landed_as: str | None = None


def before_recent_landings(objects: Objects, commit: str, *, only_landings: bool = False) -> str:
    """The commit of main from which the gate's last few landings led to this one.

    If someone else made this one, as for a new gate, then anybody's commits count, unless `only_landings`.
    """
    only_landings |= _is_landing(objects, commit)
    for _ in range(RECENT_LANDINGS):
        parents = objects.parents_of(commit)
        if not parents or (only_landings and not _is_landing(objects, commit)):
            break
        commit = parents[0]
    return commit


async def touched_between(objects: Objects, old: str, new: str) -> Touched:
    return Touched(old, {changed.path: changed async for changed in _changed_files(objects, old, new)})


async def write_showing(
    objects: Objects,
    moves: Moves,
    base: str,
    tree: str,
    held: Sequence[Touched],
    borrowed: Sequence[Touched],
    at: float,
    written: Written | None = None,
) -> str:
    """`base`, or a child of it, that differs from `tree` in all these paths.

    `held` is what the build's changes touch, and landings. `borrowed` is work that the tree may lack.
    """
    start, tested = (Folders(objects, bytes.fromhex(each)) for each in (objects.tree_of(base), tree))
    edits, turns = dict[bytes, Entry](), Turns()

    def is_hidden(path: bytes) -> bool:
        return as_file(start.entry(path)) == as_file(tested.entry(path))

    async def reveal(path: bytes, entry: Entry | None) -> None:
        if entry and is_hidden(path):
            if blocker := tested.blocker(path):
                path, entry = blocker, ABSENT
            if (
                (not blocker or is_hidden(path))
                and not edits.get(path, ABSENT).id
                and not start.blocker(path)
            ):
                edits[path] = entry
        await turns.take()

    for touched in held:
        for path, edit in touched.files.items():
            if is_hidden(path):
                changed = await _followed(moves, touched, edit, tested)
                await reveal(changed.path, _as_it_was(tested, changed, has_landed=bool(touched.landed_as)))
            else:
                await turns.take()
    here = StandIns(objects, tested)
    for touched in borrowed:
        fork = Folders(objects, bytes.fromhex(objects.tree_of(touched.fork)))
        # From its own fork, so that every diff which borrows this work shows the same ones.
        at_fork, room = StandIns(objects, fork), MOST_COPIED_BYTES
        for edit in touched.files.values():
            changed = await _followed(moves, touched, edit, tested)
            neighbours = {
                (await moves.follow(edit._replace(path=path), touched.fork, tested)).path
                for path in (() if edit.old.id else at_fork.beside(edit.path))
            }
            present = as_file(tested.entry(changed.path))
            kept = {path for path in neighbours if as_file(tested.entry(path)).id}
            if kept != neighbours or not (kept or present.id):
                kept |= here.beside(changed.path) if changed.new.id else set()
            for path in kept:
                await reveal(path, ABSENT)
            if present.id:
                # It must not seem to be undone, as a check of compatibility would then fail.
                await reveal(
                    changed.path, _near_copy(objects, present, changed) if as_file(changed.old).id else ABSENT
                )
            elif not kept:
                # Workers fetch the base, and this work may have failed for being too large for them.
                if stat.S_ISREG((deleted := _as_deleted(changed)).mode):
                    room -= objects.size_of(deleted.id)
                    deleted = deleted if room >= 0 else Entry(deleted.mode, objects.write_blob(b""))
                await reveal(changed.path, deleted)
    if not edits:
        return base
    written, key = written or Written(), (base, frozenset(edits.items()))
    if key not in written.commits:
        edited = await start.write_edited(edits, written.folders)
        written.commits[key] = objects.write_base(edited, base, "tests", at)
        written.edits += len(edits)
    return written.commits[key]


async def _followed(moves: Moves, touched: Touched, edit: Difference, tested: Folders) -> Difference:
    return await moves.follow(edit, touched.fork if edit.old.id else touched.landed_as, tested)


def _as_it_was(tested: Folders, changed: Difference, *, has_landed: bool) -> Entry | None:
    """A version of the file that the tree does not have."""
    old, new = as_file(changed.old), as_file(changed.new)
    if (present := as_file(tested.entry(changed.path))).id:
        return new if old == present else old
    # Whatever deleted an edited file shows it.
    return None if old.id and new.id and not has_landed else _as_deleted(changed)


def _as_deleted(changed: Difference) -> Entry:
    return changed.new if as_file(changed.new).id else changed.old


async def write_widest(
    objects: Objects, base: str, made: str, tree: str, at: float, folders: Collection[bytes] = (b"",)
) -> str:
    """A child of `base` against which every file in these folders shows. `made` is `base`, or made from it.

    A job may select by status, so what `made` shows as modified stays so. Where that is not main's own
    version it is an empty file, since a job may mind lines that go.
    """
    real, narrow = (Folders(objects, bytes.fromhex(objects.tree_of(each))) for each in (base, made))
    inside, kept = tuple(folder and folder + b"/" for folder in folders), dict[bytes, Entry]()
    async for changed in differing_files(objects, narrow.id, bytes.fromhex(tree)):
        old, new = as_file(changed.old), as_file(changed.new)
        if not (old.id and changed.path.startswith(inside)):
            continue
        if old == real.entry(changed.path):
            kept[changed.path] = old
        elif new.id:
            can_be_empty = stat.S_ISREG(old.mode) and stat.S_ISREG(new.mode) and objects.size_of(new.id)
            kept[changed.path] = Entry(old.mode, objects.write_blob(b"")) if can_be_empty else old
    cleared = (
        objects.write_tree(b"")
        if b"" in folders
        else await narrow.write_edited(dict.fromkeys(folders, ABSENT))
    )
    edited = await Folders(objects, bytes.fromhex(cleared)).write_edited(kept)
    return objects.write_base(edited, base, "whole folders", at)


async def write_base(
    objects: Objects,
    moves: Moves,
    base: str,
    tree: str,
    change: str,
    fork: str,
    at: float,
    *,
    widely: bool = True,
    copies: bool = False,
) -> str:
    """A child of `base` that differs from `tree` where `base` does, and where the commit `change` edits.

    `fork` is from `Merger.fork_of`. Unless `widely`, no stand-in comes from another package.
    The diff looks like the change undone, so a job that selects by status or by lines selects the same.
    With `copies`, the base gets near copies of the tree's files, or empty ones, for the change's versions.
    """
    tested, edits = Folders(objects, bytes.fromhex(tree)), dict[bytes, Entry]()
    stand_ins, standing, turns = StandIns(objects, tested), set[frozenset[bytes]](), Turns()
    async for edit in _changed_files(objects, fork, change):
        changed = await moves.follow(edit, fork if edit.old.id else None, tested)
        path, new = changed.path, ABSENT if is_folder(changed.new) else changed.new
        present = tested.entry(path)
        if present.id and not is_folder(present):
            edits[path] = _near_copy(objects, present, changed) if copies else _undone(present, changed)
            if not stand_ins.is_stub(path, present):
                continue
        chosen = stand_ins.of(path) if widely else stand_ins.beside(path)
        standing.add(chosen)
        if widely and not present.id and has_no_like(path, chosen):
            edits[path] = (
                Entry(new.mode, objects.write_blob(b"")) if copies and new.id and new.is_file else new
            )
        await turns.take()
    # The base lacks the stand-ins, so they show as added, like the files that they stand in for.
    paths = {path for chosen in standing for path in chosen}
    folders = {path for path in paths if not path or is_folder(tested.entry(path))}
    # What differs already keeps its status, which the suspect's own diff has too.
    start, edits = (
        Folders(objects, bytes.fromhex(objects.tree_of(base))),
        dict.fromkeys(paths - folders, ABSENT) | edits,
    )
    edits = {path: entry for path, entry in edits.items() if start.entry(path) == tested.entry(path)}
    made = await _write_child(objects, base, edits, change, at)
    return await write_widest(objects, base, made, tree, at, folders) if folders else made


async def write_showing_files(
    objects: Objects, base: str, tree: str, paths: Iterable[bytes], at: float
) -> str:
    """`base`, or a child of it, that differs from `tree` in those of these paths which are files there."""
    start, tested = (Folders(objects, bytes.fromhex(each)) for each in (objects.tree_of(base), tree))
    edits = {
        path: _near_copy_of_file(objects, entry)
        for path in paths
        if stat.S_ISREG((entry := tested.entry(path)).mode) and entry == start.entry(path)
    }
    return await _write_child(objects, base, edits, "files that failed", at) if edits else base


async def write_hiding_deletions(
    objects: Objects,
    moves: Moves,
    base: str,
    tree: str,
    change: str,
    fork: str,
    at: float,
    *,
    and_moves: bool = False,
) -> str:
    """A child of `base` that does not show the files which the commit `change` deletes, or also moves."""
    tested, own = (Folders(objects, bytes.fromhex(each)) for each in (tree, objects.tree_of(change)))
    edits = dict[bytes, Entry]()
    async for edit in _changed_files(objects, fork, change):
        if not edit.new.id and (entry := as_file(tested.entry(edit.path))).id:
            moved = edit if and_moves else await moves.follow(edit._replace(new=edit.old), fork, own)
            edits |= {edit.path: entry} if moved.path == edit.path else {}
    return await _write_child(objects, base, edits, "all that a change leaves", at) if edits else base


def _near_copy(objects: Objects, entry: Entry, changed: Difference) -> Entry:
    return _near_copy_of_file(objects, entry) if stat.S_ISREG(entry.mode) else _undone(entry, changed)


def _near_copy_of_file(objects: Objects, entry: Entry) -> Entry:
    """The file but for its last line break. A job that reads the patch sees that, and no check minds it."""
    content = objects.read(entry.id) if objects.size_of(entry.id) <= MOST_COPIED_BYTES else b"\n"
    return Entry(entry.mode, objects.write_blob(content[:-1] if content.endswith(b"\n") else content + b"\n"))


def _undone(entry: Entry, changed: Difference) -> Entry:
    """The change's version of the file, unless the tree has that."""
    return as_file(changed.old if changed.new == entry else changed.new)


def _is_landing(objects: Objects, commit: str) -> bool:
    return parse_landed(commit, "", objects.message_of(commit)) is not None


def _changed_files(objects: Objects, *commits: str) -> AsyncIterator[Difference]:
    return differing_files(objects, *(bytes.fromhex(objects.tree_of(commit)) for commit in commits))


async def differing_files(objects: Objects, *trees: bytes) -> AsyncIterator[Difference]:
    for count, changed in enumerate(objects.differences(*trees), start=1):
        if not changed.is_directory and changed.old != changed.new:
            yield changed
        if count % PATHS_PER_TURN == 0:
            await asyncio.sleep(0)


async def _write_child(
    objects: Objects, base: str, edits: Mapping[bytes, Entry], whose: str, at: float
) -> str:
    edited = await Folders(objects, bytes.fromhex(objects.tree_of(base))).write_edited(edits)
    return objects.write_base(edited, base, f"the tests of {whose}", at)
