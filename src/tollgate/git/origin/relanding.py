"""Finds the earlier squashes whose work a landing brings again, so that it can keep their authors and words.

A branch that merges main after its revert lands all its work again, though its commits count as merged.
"""

from collections.abc import Sequence

from tollgate.git.command import GitFailed
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.trees import differences

# A long-lived branch has ever more squashed commits. The newest so many are looked at.
MOST_COMMITS = 100
_WHOLE, _IN_CONFLICT, _MISSING = range(3)


async def landing_again(
    mirror: Mirror, main: Main, commit: str, covers: Sequence[str], tree: str
) -> list[str]:
    """The squashes under `commit` of which git finds more in `tree` than on main, oldest first."""
    shown = await mirror.ancestry.between([commit], [main.commit], limit=len(covers) + MOST_COMMITS)
    if not (squashed := [each for each in shown if each not in covers]):
        return []
    found = []
    for squash in await _squashes_of(mirror, main, squashed):
        try:
            before, after = [await _lacking(mirror, each, squash) for each in (main.tree, tree)]
        except GitFailed:
            # Git aborts on some tangles of renames, and a credit is not worth a landing that never ends.
            continue
        if any(after.get(path, _WHOLE) < state for path, state in before.items()):
            found.append(squash)
    return found


async def _squashes_of(mirror: Mirror, main: Main, commits: Sequence[str]) -> list[str]:
    """A commit may have been squashed inside a later one of its branch."""
    since, sought = await mirror.squashes.since(commits[-1], main.history), set(commits)
    # The others stand for merges and pushes from outside.
    approved = [each for each in reversed(since) if not mirror.squashes.is_history(each)]
    graph, found = await mirror.ancestry.between(approved, [main.commit]), []
    for tip in approved:
        brought = [tip]
        for each in brought:
            brought += graph.pop(each, ())
        if not sought.isdisjoint(brought):
            found.append(since[tip])
            sought.difference_update(brought)
    return found


async def _lacking(mirror: Mirror, tree: str, squash: str) -> dict[bytes, int]:
    """The files that picking `squash` onto `tree` would change."""
    objects = mirror.objects
    pair = f"{objects.write_speculative(tree, objects.parents_of(squash))} {squash}\n"
    output = await mirror.git("merge-tree", "--stdin", "--name-only", "--no-messages", stdin=pair.encode())
    _, picked, *conflicts = output.rstrip(b"\0").split(b"\0")
    changed = differences(objects.read_tree, bytes.fromhex(tree), bytes.fromhex(picked.decode()))
    missing = dict.fromkeys((each.path for each in changed if not each.is_directory), _MISSING)
    return missing | dict.fromkeys(conflicts, _IN_CONFLICT)
