"""What approving a commit would bring into main. A batch costs two runs of git."""

from collections.abc import Mapping, Sequence
from itertools import chain, islice, zip_longest

from msgspec import Struct

from tollgate.errors import Conflict, TollgateError
from tollgate.git.command import Run
from tollgate.git.objects import Objects

MOST_COVERED = 1000
USUALLY_COVERED = 10
MOST_PATHS = 100
MOST_TEXT = 200
# Each part is worked out without a pause for the event loop.
MOST_AT_ONCE = 1000


class Span(Struct, frozen=True):
    """The commits between main and a commit, newest first, and those of main from which they fork."""

    covers: tuple[str, ...]
    forks: frozenset[str]


class Inspected(Struct, frozen=True):
    commit: str
    # Newest first.
    covers: tuple[str, ...]
    paths: tuple[str, ...]
    author: str
    title: str


async def covered(git: Run, commits: Sequence[str], main: str, limit: int = -1) -> dict[str, list[str]]:
    """The parents of each commit that `commits` have and `main` has not, children first."""
    asked = "\n".join([*commits, f"^{main}", ""]).encode()
    output = await git(
        "rev-list", "--stdin", "--parents", "--topo-order", f"--max-count={limit}", stdin=asked
    )
    return {commit: parents for commit, *parents in map(str.split, output.decode().splitlines())}


async def spans(git: Run, commits: Sequence[str], main: str, branch: str) -> dict[str, Span | TollgateError]:
    """A `Conflict` for a commit that main contains."""
    results: dict[str, Span | TollgateError] = {}
    parts = [commits[first : first + MOST_AT_ONCE] for first in range(0, len(commits), MOST_AT_ONCE)]
    while parts:
        part = parts.pop()
        limit = MOST_COVERED + USUALLY_COVERED * len(part)
        graph = await covered(git, part, main, limit)
        if len(graph) == limit and len(part) > 1:
            # One long history may have crowded the others out.
            parts += part[: len(part) // 2], part[len(part) // 2 :]
        else:
            order = {commit: place for place, commit in enumerate(graph)}
            results |= {commit: _span(graph, order, commit, branch) for commit in part}
    return results


def _span(
    graph: dict[str, list[str]], order: dict[str, int], commit: str, branch: str
) -> Span | TollgateError:
    inside, forks = _reach(graph, commit)
    if not inside:
        return Conflict(f"commit {commit} is already in {branch}")
    if len(inside) > MOST_COVERED:
        return TollgateError(
            f"commit {commit} brings in over {MOST_COVERED} commits: squash them, or approve it in parts"
        )
    if not forks:
        return TollgateError(f"commit {commit} has no history in common with {branch}")
    return Span(tuple(sorted(inside, key=order.__getitem__)), frozenset(forks))


async def describe(git: Run, objects: Objects, found: Mapping[str, Span], main: str) -> dict[str, Inspected]:
    bases = {
        commit: min(span.forks) if len(span.forks) == 1 else await _merge_base(git, commit, main)
        for commit, span in found.items()
    }
    results = {}
    for commit, paths in (await _changed_paths(git, bases)).items():
        title = objects.message_of(commit).strip().partition("\n")[0].strip()
        author = objects.author_of(commit)[0]
        results[commit] = Inspected(
            commit, found[commit].covers, _sample(paths), author[:MOST_TEXT], title[:MOST_TEXT]
        )
    return results


def _reach(graph: dict[str, list[str]], start: str) -> tuple[set[str], set[str]]:
    """The ancestors of `start` in `graph`, and the commits of main from which they fork."""
    inside: set[str] = set()
    forks: set[str] = set()
    pending = [start]
    while pending:
        commit = pending.pop()
        if commit not in graph:
            forks.add(commit)
        elif commit not in inside:
            inside.add(commit)
            pending += graph[commit]
    return inside, forks


async def _merge_base(git: Run, commit: str, main: str) -> str:
    return (await git("merge-base", commit, main)).decode().strip()


async def _changed_paths(git: Run, bases: dict[str, str]) -> dict[str, list[bytes]]:
    if not bases:
        return {}
    asked = "".join(f"{commit} {base}\n" for commit, base in bases.items()).encode()
    output = await git("diff-tree", "--stdin", "--always", "-r", "-z", "--no-renames", stdin=asked)
    paths: dict[str, list[bytes]] = {}
    current: list[bytes] = []
    fields = iter(output.split(b"\0")[:-1])
    for field in fields:
        if field.startswith(b":"):
            current.append(next(fields))
        else:
            current = paths.setdefault(field.decode(), [])
    return paths


def _sample(paths: list[bytes]) -> tuple[str, ...]:
    """One path from each directory before a second from any, and directories from all over the tree."""
    if len(paths) > MOST_PATHS:
        by_folder: dict[bytes, list[bytes]] = {}
        for path in paths:
            by_folder.setdefault(path.rpartition(b"/")[0], []).append(path)
        folders = list(by_folder.values())
        if len(folders) > MOST_PATHS:
            folders = [folders[place * len(folders) // MOST_PATHS] for place in range(MOST_PATHS)]
        paths = sorted(islice(filter(None, chain.from_iterable(zip_longest(*folders))), MOST_PATHS))
    return tuple(path[:1000].decode(errors="replace") for path in paths)
