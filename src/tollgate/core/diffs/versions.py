"""Knows a change again after a retry, a rebase or an amendment, so that it still owes the tests it failed.

A commit or a pull request *names* one change. A ref or a title is only a *label*, which unrelated changes
may share, and a wrong match can pause the gate on tests that main fails. So a label names a change only
together with its author and one of its files. An author's very same patch names it under any label.

A later version that leaves out a file of a failed one owes that one's files too.

A landing repays for its files, or a label that is used again would owe for ever. But it may have left out the
very edit that failed. So each edit is a name too, and only a landing that makes it repays for it.
"""

from collections.abc import Collection, Iterable, Sequence

from msgspec import Struct

from tollgate.core.diffs import debts
from tollgate.core.model import Approval, Change, Span, Traits
from tollgate.core.state import State

# A fix comes on top of the commit that failed, so the archive keeps only the newest. The queue has them all.
MOST_COMMITS = 50


class Owed(Struct, frozen=True, omit_defaults=True, gc=False):
    """What the changes of one name have left to their later versions."""

    spans: tuple[Span, ...] = ()
    # Those that failed a build.
    commits: tuple[str, ...] = ()
    # A landing has repaid whatever came before this.
    is_afresh: bool = False

    def then(self, later: "Owed") -> "Owed":
        if later.is_afresh or self == NOTHING:
            return later
        commits = tuple(dict.fromkeys((*self.commits, *later.commits)))
        return Owed(debts.merged(self.spans, later.spans), commits, self.is_afresh)


NOTHING, REPAID = Owed(), Owed(is_afresh=True)


def commits_below(covers: Sequence[str]) -> Sequence[str]:
    """Two straight branches that share any commit share the oldest."""
    return [*covers[1:MOST_COMMITS], *covers[MOST_COMMITS:][-1:]]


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
    found += [f"patch {approval.author}: {traits.patch}"] * bool(traits.patch)
    return [*found, f"pull {approval.pull}"] if approval.pull else found


def _own_names(change: Change, lower: Iterable[str]) -> list[str]:
    """A lower commit has a name apart, so that it keeps what it owes as a change of its own."""
    below = [f"below {commit}" for commit in lower]
    found = names(change, change.traits, labels(change))
    return [*(name for name in found if name != f"below {change.commit}"), *below]


def _stored_names(change: Change) -> list[str]:
    return _own_names(change, commits_below(change.covers))


def left_by(state: State, ended: Iterable[Change]) -> dict[str, Owed]:
    """By name, what they add to the archive's account. A landing repays that for its own files."""
    left = dict[str, Owed]()
    for change in sorted(ended, key=lambda each: each.ended_at or 0):
        if change.state == "merged":
            left |= dict.fromkeys(_stored_names(change), REPAID) if change.inherits else {}
            continue
        spans = state.failed_with.get(change.commit, ())
        for name, owed in leaving(change, spans, has_failed=change.has_failed).items():
            left[name] = left.get(name, NOTHING).then(owed)
    return left


def leaving(change: Change, spans: tuple[Span, ...], *, has_failed: bool) -> dict[str, Owed]:
    """A bare label owes nothing. It says that its files are worth looking up."""
    if (owed := Owed(spans, (change.commit,) * has_failed)) == NOTHING:
        return {}
    return dict.fromkeys(labels(change), NOTHING) | dict.fromkeys(_stored_names(change), owed)


def all_paths(change: Change) -> tuple[str, ...] | None:
    """None if only a sample is known, as of a large change, or one that a restore has brought back."""
    return change.paths if change.traits.path_count == len(change.paths) else None


def left_out(later: Approval, failed: str, paths: Sequence[str] | None, main: str) -> list[Span]:
    """The files of the commit `failed`, unless the later version is known to show them all by itself."""
    shows_all = later.commit == failed or (paths is not None and set(later.paths).issuperset(paths))
    return [] if shows_all else [Span(main, failed)]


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
