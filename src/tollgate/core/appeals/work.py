"""Which approvals are of the same work, so that a later one keeps an earlier one from returning.

    they share                            the later one replaces the earlier
    ------------------------------------  ----------------------------------------------------------------
    a commit or a pull request            always
    a name: a branch, or what it reverts  unless they are two pull requests, since forks share names
    an author and a file                  if either has no name, since nothing else tells of an amendment.
                                          While the earlier is queued, it takes half the files, or its title

So does an approval on top of an ended change, which brings that work along. One that only waits for the
earlier change replaces nothing, and a parent that is back is no new version of its child, unless a person has
moved their branch back to it.
"""

import math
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


def known_name(approval: Approval) -> str:
    return _plain_name(approval) if approval.work is None else approval.work


def name_approved_anew(approval: Approval) -> str:
    """Its name, if it shows where that work stood. A return or a retry only repeats an earlier approval."""
    return "" if approval.retry_of or approval.is_retry else known_name(approval)


def _is_named(approval: Approval) -> bool:
    return bool(approval.pull or (known_name(approval) and not known_name(approval).startswith(_OWN)))


def _author(approval: Approval) -> str:
    """An amendment keeps the commit's address, whatever name the approver gives."""
    return caseless(approval.author_address or approval.author)


def _names(approval: Approval) -> Iterator[Hashable]:
    """No commit's id is a pull request's number, or has a space."""
    return filter(None, (approval.commit, approval.pull, known_name(approval)))


def _own_paths(approval: Approval) -> tuple[str, ...]:
    """Two children of one parent both have that parent's paths."""
    return approval.own_paths or approval.paths


def _filed_under(approval: Approval, *, is_queued: bool) -> Iterator[Hashable]:
    yield from _names(approval)
    if not _author(approval):
        return
    shelf, paths = (_author(approval), _is_named(approval)), _own_paths(approval)
    if is_queued:
        yield shelf, len(paths)
        yield from ((shelf, mark, path) for mark in (len(paths), approval.title) for path in paths)
    else:
        yield from (
            (shelf, path) for path in (_SOME_FILE, *((_MANY_FILES,) if len(paths) >= MOST_PATHS else paths))
        )


class OpenWork:
    """An index of the changes that are queued or have an appeal."""

    def __init__(self) -> None:
        self._changes: dict[Hashable, dict[int, Change]] = {}

    def __bool__(self) -> bool:
        return bool(self._changes)

    def add(self, change: Change) -> None:
        for key in _filed_under(change, is_queued=change.is_queued):
            self._changes.setdefault(key, {})[change.id] = change

    def remove(self, change: Change) -> None:
        for key in (*_filed_under(change, is_queued=True), *_filed_under(change, is_queued=False)):
            if (found := self._changes.get(key, {})).pop(change.id, None) and not found:
                del self._changes[key]

    def akin_to(self, newer: Change) -> list[Change]:
        """Those that it might replace, latest first. One that can't return is never looked at again."""
        keys = self._sought_under(newer)
        found = {id: each for key in keys for id, each in self._changes.get(key, {}).items()}
        for barred in [each for each in found.values() if each.no_return]:
            self.remove(found.pop(barred.id))
        return [found[id] for id in sorted(found, reverse=True) if id != newer.id]

    def _sought_under(self, newer: Change) -> Iterator[Hashable]:
        yield from _names(newer)
        yield from newer.covers
        paths = _own_paths(newer)
        for is_named in (False,) if _is_named(newer) else (False, True):
            shelf = _author(newer), is_named
            yield from (
                (shelf, path)
                for path in ((_SOME_FILE,) if len(paths) >= MOST_PATHS else (_MANY_FILES, *paths))
            )
            yield from ((shelf, newer.title, path) for path in paths if newer.title)
            for size in range(math.ceil(len(paths) / 2), 2 * len(paths) + 1):
                if (shelf, size) in self._changes:
                    # One with half of their files lacks few of these, so it has one of the rarest.
                    keys = sorted(((shelf, size, path) for path in paths), key=self._count)
                    yield from keys[: len(paths) - math.ceil((len(paths) + size) / 3) + 1]

    def _count(self, key: Hashable) -> int:
        return len(self._changes.get(key, ()))


def replaced_by(
    newer: Change, akin: list[Change], changes: Mapping[int, Change]
) -> Iterator[tuple[Change, str]]:
    """Each of `akin` that it replaces, with the reason for its author."""
    needs, covers = {*newer.needs}, {*newer.covers}
    awaited = cache(lambda: _awaited_by(newer, changes))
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
        elif newer.work and newer.work == known_name(earlier):
            if not (is_other_pull or (newer.is_retry and _is_parent(newer, earlier, changes))):
                yield earlier, approved_again
        elif _may_amend(newer, earlier) and not _is_parent(newer, earlier, changes):
            yield earlier, _guess(newer.id)


def _awaited_by(change: Change, changes: Mapping[int, Change]) -> set[int]:
    return reachable(change.needs, lambda id: changes[id].needs if id in changes else ())


def _is_parent(newer: Change, earlier: Change, changes: Mapping[int, Change]) -> bool:
    """Whether it brings back a change that the earlier waited for. Other commits beneath are its own."""
    parents = filter(None, map(changes.get, _awaited_by(earlier, changes)))
    return any(each.commit == newer.commit for each in parents)


def is_replaced_by_guess(change: Change) -> bool:
    return change.no_return == _guess(change.replaced_by or 0)


def _guess(newer: int) -> str:
    return f"change {newer} may have replaced it, since it has the same author and files"


def _as_of_format_7(approval: Approval) -> str:
    """An approval with no `work` replays as it was judged then."""
    return (approval.ref or "").removeprefix("refs/").removeprefix("heads/")


def _may_amend(newer: Change, earlier: Change) -> bool:
    if (_is_named(newer) and _is_named(earlier)) or not _author(newer) or _author(newer) != _author(earlier):
        return False
    ours, theirs = {*_own_paths(newer)}, {*_own_paths(earlier)}
    shared = len(ours & theirs)
    if not earlier.is_queued:
        return bool(shared) or max(len(_own_paths(newer)), len(_own_paths(earlier))) >= MOST_PATHS
    # Its author has left it to land, so it takes more to show that it is no longer wanted.
    is_retitled = not newer.title or newer.title != earlier.title
    return bool(shared) and (2 * shared >= len(ours | theirs) or not is_retitled)
