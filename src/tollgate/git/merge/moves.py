"""Follows a file that a change edits to the name that it has been given since, as the change's merge does."""

from tollgate.git.merge.folders import Folders
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.trees import Difference

# As in git's merges.
RENAME_LIMIT = 7000
REMEMBERED, REMEMBERED_SEARCHES = 10_000, 32


class Moves:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        # By commit and path: where that file was last found.
        self._found: dict[tuple[str, bytes], bytes] = {}
        # By commit and tree. That a file is not found in one tree says nothing of another.
        self._searches: dict[tuple[str, bytes], dict[bytes, bytes]] = {}

    async def follow(self, edit: Difference, source: str | None, tree: Folders) -> Difference:
        """The same edit under the file's name in `tree`. The commit `source` has it under the edit's name."""
        if not (source and edit.new.id) or tree.entry(edit.path).id or not self._mirror.has(source):
            return edit
        path = self._found.get((source, edit.path))
        if not (path and tree.entry(path).id):
            path = (await self._search(source, tree)).get(edit.path)
        return edit._replace(path=path) if path else edit

    async def _search(self, source: str, tree: Folders) -> dict[bytes, bytes]:
        if (source, tree.id) in self._searches:
            return self._searches[source, tree.id]
        renames = await renames_between(self._mirror, source, tree.id.hex())
        if len(self._found) > REMEMBERED:
            self._found.clear()
        self._found |= {(source, old): new for old, new in renames.items()}
        if len(self._searches) >= REMEMBERED_SEARCHES:
            del self._searches[next(iter(self._searches))]
        self._searches[source, tree.id] = renames
        return renames


async def renames_between(mirror: Mirror, old: str, new: str) -> dict[bytes, bytes]:
    options = "-r", "-z", "--name-status", "--find-renames", "--diff-filter=R", f"-l{RENAME_LIMIT}"
    fields = (await mirror.git("diff-tree", *options, old, new)).split(b"\0")
    return dict(zip(fields[1::3], fields[2::3], strict=True))
