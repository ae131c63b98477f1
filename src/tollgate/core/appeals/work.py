"""Which approvals are of the same work, so that a later one keeps an earlier one from returning.

    they share                            the later one replaces the earlier
    ------------------------------------  ----------------------------------------------------------------
    a commit or a pull request            always
    a name: a branch, or what it reverts  unless they are two pull requests, since forks share names
    an author and a file                  if either has no name, since nothing else tells of an amendment.
                                          While the earlier is queued, it takes half the files, or its title

So does an approval on top of an ended change, which brings that work along. One that only waits for the
earlier change replaces nothing.
"""

import re
from collections.abc import Hashable, Iterator, Mapping
from functools import cache

from tollgate.core.model import MOST_PATHS, REVERT_KEY_PREFIX, Approval, Change, caseless
from tollgate.core.walks import reachable

_SPELLING = re.compile(r"(refs/)?(remotes/[^/]+/|heads/)?(origin/)?")
_REVERT = re.compile(rf"{REVERT_KEY_PREFIX}([0-9]+)-[0-9]+")
# Every clone has these, so they tell only whose work it is.
_IN_EVERY_CLONE = ("main", "master", "HEAD")
_OWN = "own "
# No path is empty, and none is a slash.
_SOME_FILE, _MANY_FILES = "", "/"


def name_of_work(approval: Approval, main: str) -> str:
    """The value of `Approval.work`. `main` is the gate's branch."""
    branch = _branch(approval)
    if branch in (main, *_IN_EVERY_CLONE) and not approval.pull:
        return f"{_OWN}{branch} of {approval.author}"
    return _plain_name(approval)


def _plain_name(approval: Approval) -> str:
    if revert := _REVERT.fullmatch(approval.first_key or approval.key):
        return f"revert of {revert[1]}"
    return f"branch {branch}" if (branch := _branch(approval)) else ""


def _branch(approval: Approval) -> str:
    return _SPELLING.sub("", approval.ref or "", count=1)


def _name(approval: Approval) -> str:
    return _plain_name(approval) if approval.work is None else approval.work


def _is_named(approval: Approval) -> bool:
    return bool(approval.pull or (_name(approval) and not _name(approval).startswith(_OWN)))


def _author(approval: Approval) -> str:
    """An amendment keeps the commit's address, whatever name the approver gives."""
    return caseless(approval.author_address or approval.author)


def _names(approval: Approval) -> Iterator[Hashable]:
    """No commit's id is a pull request's number, or has a space."""
    return filter(None, (approval.commit, approval.pull, _name(approval)))


def _filed_under(approval: Approval) -> Iterator[Hashable]:
    yield from _names(approval)
    if author := _author(approval):
        is_named, is_sample = _is_named(approval), len(approval.paths) >= MOST_PATHS
        paths = (_SOME_FILE, *((_MANY_FILES,) if is_sample else approval.paths))
        yield from ((author, is_named, path) for path in paths)


def _sought_under(approval: Change, changes: Mapping[int, Change]) -> Iterator[Hashable]:
    yield from _names(approval)
    yield from approval.covers
    is_sample = len(approval.paths) >= MOST_PATHS
    paths = (_SOME_FILE,) if is_sample else (_MANY_FILES, *_own_paths(approval, changes))
    for is_named in (False,) if _is_named(approval) else (False, True):
        yield from ((_author(approval), is_named, path) for path in paths)


class OpenWork:
    """An index of the changes that are queued or have an appeal."""

    def __init__(self) -> None:
        self._changes: dict[Hashable, dict[int, Change]] = {}

    def __bool__(self) -> bool:
        return bool(self._changes)

    def add(self, change: Change) -> None:
        for key in _filed_under(change):
            self._changes.setdefault(key, {})[change.id] = change

    def remove(self, change: Change) -> None:
        for key in _filed_under(change):
            if (found := self._changes.get(key, {})).pop(change.id, None) and not found:
                del self._changes[key]

    def akin_to(self, newer: Change, changes: Mapping[int, Change]) -> list[Change]:
        """Those that it might replace, latest first. One that can't return is never looked at again."""
        keys = _sought_under(newer, changes)
        found = {id: each for key in keys for id, each in self._changes.get(key, {}).items()}
        for barred in [each for each in found.values() if each.no_return]:
            self.remove(found.pop(barred.id))
        return [found[id] for id in sorted(found, reverse=True) if id != newer.id]


def replaced_by(
    newer: Change, akin: list[Change], changes: Mapping[int, Change]
) -> Iterator[tuple[Change, str]]:
    """Each of `akin` that it replaces, with the reason for its author."""
    needs, covers = {*newer.needs}, {*newer.covers}
    awaited = cache(lambda: reachable(needs, lambda id: changes[id].needs if id in changes else ()))
    approved_again = f"its work has been approved again since, as change {newer.id}"
    for earlier in akin:
        is_queued, is_held = earlier.state == "queued", earlier.commit in covers and earlier.id not in needs
        if newer.id < (earlier.id if is_queued else earlier.next_change):
            continue
        # The changes of a stack may share a branch.
        if is_queued and (earlier.id in needs or is_held):
            continue
        is_other_pull = earlier.pull and newer.pull and earlier.pull != newer.pull
        is_same_pull = earlier.pull and earlier.pull == newer.pull
        if newer.work is None:
            is_same_ref = earlier.ref and newer.ref and _as_of_format_7(earlier) == _as_of_format_7(newer)
            if (
                is_held
                or earlier.commit == newer.commit
                or is_same_pull
                or (is_same_ref and not is_other_pull)
            ):
                yield earlier, approved_again
        elif earlier.commit == newer.commit:
            yield earlier, approved_again
        elif (earlier.id in needs or earlier.id in awaited()) and not is_same_pull:
            continue
        elif is_held or is_same_pull:
            yield earlier, approved_again
        elif newer.commit in earlier.covers and (newer.is_retry or not _is_named(newer)):
            # Its parent is back, and that is no new version of it.
            continue
        elif newer.work and newer.work == _name(earlier):
            if not is_other_pull:
                yield earlier, approved_again
        elif _may_amend(newer, earlier, changes):
            yield earlier, _guess(newer.id)


def is_replaced_by_guess(change: Change) -> bool:
    return change.no_return == _guess(change.replaced_by or 0)


def _guess(newer: int) -> str:
    return f"change {newer} may have replaced it, since it has the same author and files"


def _as_of_format_7(approval: Approval) -> str:
    """An approval with no `work` replays as it was judged then."""
    return (approval.ref or "").removeprefix("refs/").removeprefix("heads/")


def _may_amend(newer: Change, earlier: Change, changes: Mapping[int, Change]) -> bool:
    if (_is_named(newer) and _is_named(earlier)) or not _author(newer) or _author(newer) != _author(earlier):
        return False
    ours, theirs = _own_paths(newer, changes), _own_paths(earlier, changes)
    shared = len(ours & theirs)
    if not earlier.is_queued:
        return bool(shared) or max(len(newer.paths), len(earlier.paths)) >= MOST_PATHS
    # Its author has left it to land, so it takes more to show that it is no longer wanted.
    is_retitled = not newer.title or newer.title != earlier.title
    return bool(shared) and (2 * shared >= len(ours | theirs) or not is_retitled)


def _own_paths(change: Change, changes: Mapping[int, Change]) -> set[str]:
    """Two children of one parent both have that parent's paths."""
    parent = changes.get(max(change.needs, default=0))
    beneath = parent.paths if parent and parent.commit in change.covers else ()
    return {*change.paths}.difference(beneath) or {*change.paths}
