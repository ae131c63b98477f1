"""What approving a commit would bring into main. A batch costs two runs of git."""

from collections.abc import Collection, Mapping, Sequence

from msgspec import Struct

from tollgate.base.errors import Conflict, TollgateError
from tollgate.git.command import GitFailed, Run
from tollgate.git.mirror.ancestry import Ancestry
from tollgate.git.mirror.squash_history import Squashes
from tollgate.git.mirror.surveyor import Survey, Surveyor

MOST_COVERED = 1000
USUALLY_COVERED = 10
# This limits the size of all those commits together, without their files. A squash has to copy their
# messages.
MOST_MESSAGE_BYTES = 8 * 2**20
# Each part is worked out without a pause for the event loop.
MOST_AT_ONCE = 1000


class CommitSpan(Struct, frozen=True):
    """The commits between main and a commit, newest first, and those of main from which they fork."""

    covers: tuple[str, ...]
    forks: frozenset[str]


class Inspected(Struct, frozen=True):
    commit: str
    # The newest commit comes first.
    covers: tuple[str, ...]
    survey: Survey
    # What its paths are compared with.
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
            results |= _spans_in(graph, part, branch)
    if not all(isinstance(each, CommitSpan | Conflict) for each in results.values()):
        # Git passes over a commit of main that it can't read, and what lies behind it then seems new.
        await git("rev-list", "--quiet", main, "--")
    return results


def _spans_in(
    graph: dict[str, list[str]], commits: Sequence[str], branch: str
) -> dict[str, CommitSpan | TollgateError]:
    """Parents come first, so that each change of a stack only adds its own commits to the one beneath."""
    order, found = {commit: place for place, commit in enumerate(graph)}, dict[str, CommitSpan]()
    for commit in sorted(commits, key=lambda each: -order.get(each, 0)):
        own, below = list[str](), commit
        while below not in found and len(graph.get(below, ())) == 1:
            own.append(below)
            below = graph[below][0]
        if not (beneath := found.get(below)):
            inside, forks = _reach(graph, below)
            beneath = CommitSpan(tuple(sorted(inside, key=order.__getitem__)), frozenset(forks))
        found[commit] = CommitSpan((*own, *beneath.covers), beneath.forks)
    return {commit: _objection(commit, found[commit], branch) or found[commit] for commit in commits}


def _objection(commit: str, span: CommitSpan, branch: str) -> TollgateError | None:
    if not span.covers:
        return Conflict(f"commit {commit} is already in {branch}")
    if len(span.covers) > MOST_COVERED:
        return TollgateError(
            f"commit {commit} brings in over {MOST_COVERED} commits: squash them, or approve it in parts"
        )
    if not span.forks:
        return TollgateError(f"commit {commit} has no history in common with {branch}")
    return None


async def describe(
    git: Run,
    squashes: Squashes,
    surveyor: Surveyor,
    found: Mapping[str, CommitSpan],
    main: str,
    earlier: Mapping[str, Inspected],
) -> dict[str, Inspected | TollgateError]:
    """A survey depends on the commit and its base alone, so an `earlier` one on that base still holds."""
    results: dict[str, Inspected | TollgateError] = {}
    bases: dict[str, str] = {}
    for commit, span in found.items():
        base, known = (await squashes.latest(span.forks, main))[0], earlier.get(commit)
        if known and (known.base, known.covers) == (base, span.covers):
            results[commit] = Inspected(commit, span.covers, known.survey, base, span.forks)
        else:
            bases[commit] = base
    sizes = await _sizes(git, {each for commit in bases for each in found[commit].covers})
    for commit in list(bases):
        if sum(map(sizes.__getitem__, found[commit].covers)) > MOST_MESSAGE_BYTES:
            del bases[commit]
            most = f"{MOST_MESSAGE_BYTES // 2**20} MiB"
            results[commit] = TollgateError(
                f"commit {commit} brings in over {most} of messages and headers: shorten them"
            )
    for commit, survey in (await surveyor.quickly(bases)).items():
        span = found[commit]
        results[commit] = (
            Inspected(commit, span.covers, survey, bases[commit], span.forks)
            if isinstance(survey, Survey)
            else survey
        )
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
