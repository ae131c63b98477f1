"""What approving a commit would bring into main. A batch costs two runs of git."""

import asyncio
from collections.abc import Collection, Mapping, Sequence

from msgspec import Struct

from tollgate.base.errors import Conflict, TollgateError, Unavailable
from tollgate.git.command import GitFailed, Run
from tollgate.git.commits import without_fixup
from tollgate.git.mirror.ancestry import Ancestry
from tollgate.git.mirror.path_check import survey
from tollgate.git.mirror.squash_history import Squashes
from tollgate.git.objects import MOST_TEXT, Objects

MOST_COVERED = 1000
USUALLY_COVERED = 10
# Of all those commits together, without their files. A squash has to copy their messages.
MOST_MESSAGE_BYTES = 8 * 2**20
# A change to more files and directories would hold up its batch.
QUICKLY_SURVEYED = 5000
# Each part is worked out without a pause for the event loop.
MOST_AT_ONCE = 1000
DESCRIBED_AT_ONCE = 20


class CommitSpan(Struct, frozen=True):
    """The commits between main and a commit, newest first, and those of main from which they fork."""

    covers: tuple[str, ...]
    forks: frozenset[str]


class Inspected(Struct, frozen=True):
    commit: str
    # Newest first.
    covers: tuple[str, ...]
    # None for a large change, which `survey_whole` has yet to check.
    paths: tuple[str, ...] | None
    author: str
    title: str
    # What `paths` are compared with.
    base: str
    forks: frozenset[str]


async def spans(
    git: Run, ancestry: Ancestry, commits: Sequence[str], main: str, branch: str
) -> dict[str, CommitSpan | TollgateError]:
    """A `Conflict` for a commit that main contains."""
    results: dict[str, CommitSpan | TollgateError] = {}
    parts = [commits[first : first + MOST_AT_ONCE] for first in range(0, len(commits), MOST_AT_ONCE)]
    while parts:
        part = parts.pop()
        limit = MOST_COVERED + USUALLY_COVERED * len(part)
        graph = await ancestry.between(part, [main], limit=limit)
        if len(graph) == limit and len(part) > 1:
            # One long history may have crowded the others out.
            parts += part[: len(part) // 2], part[len(part) // 2 :]
        else:
            order = {commit: place for place, commit in enumerate(graph)}
            results |= {commit: _span(graph, order, commit, branch) for commit in part}
    if not all(isinstance(each, CommitSpan | Conflict) for each in results.values()):
        # Git passes over a commit of main that it can't read, and what lies behind it then seems new.
        await git("rev-list", "--quiet", main, "--")
    return results


def _span(
    graph: dict[str, list[str]], order: dict[str, int], commit: str, branch: str
) -> CommitSpan | TollgateError:
    inside, forks = _reach(graph, commit)
    if not inside:
        return Conflict(f"commit {commit} is already in {branch}")
    if len(inside) > MOST_COVERED:
        return TollgateError(
            f"commit {commit} brings in over {MOST_COVERED} commits: squash them, or approve it in parts"
        )
    if not forks:
        return TollgateError(f"commit {commit} has no history in common with {branch}")
    return CommitSpan(tuple(sorted(inside, key=order.__getitem__)), frozenset(forks))


async def describe(
    git: Run, squashes: Squashes, objects: Objects, found: Mapping[str, CommitSpan], main: str
) -> dict[str, Inspected | TollgateError]:
    results: dict[str, Inspected | TollgateError] = {}
    sizes = await _sizes(git, {commit for span in found.values() for commit in span.covers})
    for count, (commit, span) in enumerate(found.items(), 1):
        if sum(map(sizes.__getitem__, span.covers)) > MOST_MESSAGE_BYTES:
            most = f"{MOST_MESSAGE_BYTES // 2**20} MiB"
            results[commit] = TollgateError(
                f"commit {commit} brings in over {most} of messages and headers: shorten them"
            )
            continue
        base = (await squashes.latest(span.forks, main))[0]
        try:
            paths = await survey(objects, base, commit, QUICKLY_SURVEYED)
        except Unavailable:
            raise
        except TollgateError as refusal:
            results[commit] = refusal
        else:
            author = objects.author_of(commit)[:MOST_TEXT]
            title = without_fixup(objects.title_of(commit))
            results[commit] = Inspected(commit, span.covers, paths, author, title, base, span.forks)
        if count % DESCRIBED_AT_ONCE == 0:
            await asyncio.sleep(0)
    return results


async def _sizes(git: Run, commits: Collection[str]) -> dict[str, int]:
    asked = "".join(f"{commit}\n" for commit in commits).encode()
    output = await git("cat-file", "--batch-check=%(objectsize)", stdin=asked) if commits else b""
    if b"missing" in output:
        raise GitFailed("the mirror has lost a commit")
    return dict(zip(commits, map(int, output.split()), strict=True))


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
