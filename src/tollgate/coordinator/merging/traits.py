"""Reads from a change's commits what tells which other changes are versions of it."""

from collections.abc import Sequence
from zlib import crc32

from tollgate.core.diffs import versions
from tollgate.core.model import NO_TRAITS, Approval, Traits
from tollgate.git.mirror.edit_marks import edit_marks
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.path_check import MOST_PATHS
from tollgate.git.objects import MOST_TEXT, Objects


async def traits_of(
    objects: Objects, base: str, covers: Sequence[str], paths: Sequence[str] | None
) -> Traits:
    below = (
        (objects.author_of(id)[:MOST_TEXT], objects.title_of(id)) for id in versions.commits_below(covers)
    )
    contents, lines = await edit_marks(objects, base, covers[0])
    patch = crc32(str(lines or contents).encode()) if contents else 0
    path_count = len(paths) if paths and len(paths) < MOST_PATHS else None
    return Traits((*contents, *lines), tuple(dict.fromkeys(below)), patch, path_count)


async def traits_of_pinned(mirror: Mirror, pinned: Approval) -> Traits:
    """A pin does not name the base, so this takes the commit on which the branch began."""
    if not (pinned.covers and all(map(mirror.has, (pinned.commit, pinned.covers[-1])))):
        return NO_TRAITS
    parents = mirror.objects.parents_of(pinned.covers[-1])
    return await traits_of(mirror.objects, parents[0], pinned.covers, pinned.paths) if parents else NO_TRAITS
