"""Makes the commit that undoes one merged change, and nothing that landed with it or that it took from main.

What a change did is the difference between main just before it and just after it. For a change that was
carried, those two trees were never on main, so they are merged again.
"""

import re
from collections.abc import Collection, Sequence

from tollgate.base.errors import Conflict
from tollgate.core.model import Change
from tollgate.git.commits import one_line, parse_landed
from tollgate.git.merge.conflicts import OnRecord, landings
from tollgate.git.merge.merge_tree import MOST_CONFLICTS, Conflicted
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror

MOST_NAMED = 5
_OWN_MESSAGE = re.compile(rb"\nwhich landed as change \d+ in [0-9a-f]{40}\.\n\Z")


async def write_revert(
    mirror: Mirror, merger: Merger, main: Main, change: Change, parents: Collection[str], on_record: OnRecord
) -> str:
    """A child of `main` that may be approved. `parents`: the commits of the changes below it."""
    objects, landing = mirror.objects, change.merged_as or ""
    if not mirror.has(landing) or not await mirror.ancestry.holds(main.commit, landing):
        raise Conflict(f"change {change.id} is no longer on {mirror.repo.branch}, which has been rewound")
    before, after = await _around(mirror, merger, main, change, parents)
    if before.tree == after.tree:
        raise Conflict(
            f"there is nothing to revert: change {change.id} changed nothing when it landed. If its edits"
            " were already there, as after a squash by hand, revert the commit that brought them"
        )
    # With the change as their base, git merges its undoing into main.
    base = objects.write_speculative(after.tree, [])
    ours, theirs = (objects.write_speculative(tree, [base]) for tree in (main.tree, before.tree))
    # First without attributes: `merge=union` would settle a conflict by keeping the lines that are to go.
    if not (plain := await merger.without_attributes(ours, theirs)).is_clean:
        raise Conflict(await _explain(mirror, main, change, plain.conflicts[:MOST_CONFLICTS], on_record))
    tree = await merger.by_attributes_of(merger.start_from(main.history), ours, theirs)
    if isinstance(tree, Conflicted):
        raise Conflict(await _explain(mirror, main, change, tree.paths, on_record))
    if tree == main.tree:
        raise Conflict(
            f"there is nothing to revert: {mirror.repo.branch} has none of change {change.id}'s edits"
        )
    message = (
        f'Revert "{one_line(change.title) or change.commit}"\n\n'
        f"This reverts commit {change.commit},\nwhich landed as change {change.id} in {landing}.\n"
    )
    commit = objects.signed(objects.write_commit(tree, [main.commit], message))
    await mirror.adopt(commit, main)
    return commit


async def hidden_conflict(mirror: Mirror, merger: Merger, commit: str, onto: Merged) -> str | None:
    """What to tell whoever asked for the revert `commit`, if only attributes let it merge into `onto`."""
    objects = mirror.objects
    if not (objects.is_own(commit) and _OWN_MESSAGE.search(objects.commit(commit).message)):
        return None
    merger.require_made(onto)
    ours = objects.write_speculative(onto.tree, objects.parents_of(commit))
    plain = await merger.without_attributes(ours, commit)
    if plain.is_clean or isinstance(await merger.by_attributes_of(onto, ours, commit), Conflicted):
        return None
    paths = _some([path[:200] for path in plain.conflicts])
    return (
        f"undoing that change conflicts with later edits in {paths}: revert the later edits first, or undo it"
        " by hand and approve that commit"
    )


async def _around(
    mirror: Mirror, merger: Merger, main: Main, change: Change, parents: Collection[str]
) -> tuple[Merged, Merged]:
    async def merged(commits: Sequence[str]) -> Merged:
        onto = merger.start_from(await mirror.squashes.history_of(commits[0], main.history))
        return await _merge_all(merger, change, onto, commits[1:])

    objects, landing = mirror.objects, change.merged_as or ""
    landed = parse_landed(landing, "", objects.message_of(landing))
    commits = [each.commit for each in landed.changes] if landed else []
    if change.commit not in commits:
        # It came by a push from outside, so only its own commits say what it did.
        own = set(change.covers)
        forks = {
            *parents,
            *(parent for each in own for parent in objects.parents_of(each) if parent not in own),
        }
        return await merged(await mirror.squashes.latest(forks, main.history)), merger.start_from(
            change.commit
        )
    line, place = [objects.parents_of(landing)[0], *commits], commits.index(change.commit) + 1
    after = [landing] if place == len(commits) else line[: place + 1]
    return await merged(line[:place]), await merged(after)


async def _merge_all(merger: Merger, change: Change, merged: Merged, commits: Sequence[str]) -> Merged:
    for commit in commits:
        result = await merger.merge(merged, commit)
        if isinstance(result, Conflicted):
            raise Conflict(f"git can't tell change {change.id} from what it merged: revert it by hand")
        merged = result
    return merged


async def _explain(
    mirror: Mirror, main: Main, change: Change, paths: Sequence[str], on_record: OnRecord
) -> str:
    landing = change.merged_as or ""
    since = "".join(mirror.objects.parents_of(landing)[:1]) or landing
    touched = await landings(mirror, main.commit, since, paths) if paths else []
    named = [each for landed in reversed(touched) for each in landed.changes]
    own = await on_record(named)
    ids = [each.id for each in named if each in own]
    later = [str(id) for id in (ids[ids.index(change.id) + 1 :] if change.id in ids else ids)]
    where = f" in {_some(paths)}" if paths else ""
    problem = f"can't revert change {change.id}: undoing it conflicts with later edits{where}"
    if not later:
        return f"{problem}. Undo it by hand, and approve that commit"
    whose = f"change {later[0]}" if len(later) == 1 else f"changes {_some(later)}"
    return (
        f"{problem}, from {whose}. Revert the later edits first, or undo it by hand and approve that commit"
    )


def _some(names: Sequence[str]) -> str:
    more = len(names) - MOST_NAMED
    return ", ".join(names[:MOST_NAMED]) + (f" and {more} more" if more > 0 else "")
