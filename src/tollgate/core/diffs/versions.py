"""Knows a change again after a retry, a rebase or an amendment, so that it still owes the tests it failed.

A commit or a pull request *names* one change. A ref or a title is only a *label*, which unrelated changes
may share, and a wrong match can pause the gate on tests that main fails. So a label names a change only
together with its author and one of its files.

A landing repays for its files, or a label that is used again would owe for ever. But it may have left out the
very edit that failed. So each edit is a name too, and only a landing that makes it repays for it.
"""

from collections.abc import Collection, Iterable, Sequence

from tollgate.core.model import Approval, Change, Span, Traits
from tollgate.core.state import State

# A fix comes on top of the commit that failed, so the archive keeps only the newest. The queue has them all.
MOST_COMMITS = 50


def commits_below(covers: Sequence[str]) -> Sequence[str]:
    return covers[1:MOST_COMMITS]


def labels(approval: Approval, others: Iterable[tuple[str, str]] = ()) -> list[str]:
    """`others` are more authors and titles."""
    titles = [(approval.author, approval.title), *others]
    found = [f"title {author}: {title}" for author, title in titles if title]
    return [*found, f"ref {approval.author}: {approval.ref}"] if approval.ref else found


def names(
    approval: Approval, traits: Traits, labelled: Collection[str], commits: Iterable[str] = ()
) -> list[str]:
    found = [f"{kind} {commit}" for commit in (approval.commit, *commits) for kind in ("commit", "below")]
    found += (f"{label}\0{path}" for label in labelled for path in approval.paths)
    found += (f"{label}\0\0{edit}" for label in labelled for edit in traits.edits)
    return [*found, f"pull {approval.pull}"] if approval.pull else found


def _own_names(change: Change, lower: Iterable[str]) -> list[str]:
    """A lower commit has a name apart, so that it keeps what it owes as a change of its own."""
    below = [f"below {commit}" for commit in lower]
    found = names(change, change.traits, labels(change))
    return [*(name for name in found if name != f"below {change.commit}"), *below]


def _stored_names(change: Change) -> list[str]:
    return _own_names(change, commits_below(change.covers))


def left_by(state: State, ended: Change) -> dict[str, tuple[Span, ...]]:
    """By name, what a later version owes from now on. A landing repays that for its own files."""
    if ended.state == "merged":
        return dict.fromkeys(_stored_names(ended), ()) if ended.inherits else {}
    return leaving(ended, state.failed_with.get(ended.commit, ()))


def leaving(change: Change, spans: tuple[Span, ...]) -> dict[str, tuple[Span, ...]]:
    """A bare label owes nothing. It says that its files are worth looking up."""
    return dict.fromkeys(labels(change), ()) | dict.fromkeys(_stored_names(change), spans) if spans else {}


def queued_after(state: State, change: Change) -> list[Change]:
    """Its later versions. One that holds its commit lands only after it, and so needs no debt of its own."""
    alike = (
        each
        for each in map(state.changes.__getitem__, state.queue)
        if each.id > change.id
        if each.author == change.author
        or each.traits.titles_below
        or (each.pull and each.pull == change.pull)
    )
    own, own_labels = set(_own_names(change, change.covers[1:])), set(labels(change))
    return [
        each
        for each in alike
        for shared in [own_labels.intersection(labels(each, each.traits.titles_below))]
        if own.intersection(names(each, each.traits, shared, each.covers[1:]))
        and change.commit not in each.covers
    ]
