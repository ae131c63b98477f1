"""Writes the commits that one push puts on main.

A tag such as `[skip ci]` in one commit silences the host's run for the whole push. So such a tag is kept only
if every change in the push has it.
"""

import asyncio
import re
from collections.abc import Sequence, Set

from tollgate.base.errors import TollgateError
from tollgate.git.commits import LandingStep, one_line, write_merge
from tollgate.git.mirror import squash_history as history
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.objects import Objects
from tollgate.git.origin.squash import write_squash

# With an RSA key, signing a whole push would hold the event loop for about as long as a lease.
WRITTEN_AT_ONCE = 50

_SERVICES = (
    rb"ci|actions|azp|azure[ -]?pipelines|travis(?:[ -]?ci)?|appveyor|cd|netlify|cf-pages|render|deploy"
)
_TAG = re.compile(
    rb"(?i)\[(?:(?:skip|no)[ _-](%s)|(%s)[ _-]skip)\]|\*\*\*NO_(CI)\*\*\*" % (_SERVICES, _SERVICES)
)


async def write_landing(
    mirror: Mirror, main: Main, steps: Sequence[LandingStep]
) -> tuple[tuple[str, ...], Main]:
    """One for each step. They tell a service to skip the push only if every change in it does."""
    commits, landed = await _write(mirror, main, steps, frozenset())
    if mirror.repo.merge_method == "merge":
        texts = [one_line(change.title).encode() for step in steps for change in step.changes]
    else:
        texts = [mirror.objects.commit(commit).message for commit in commits]
    skips = list(map(skipped_by, texts))
    if needed := set.union(*skips) - set.intersection(*skips):
        return await _write(mirror, main, steps, needed)
    return commits, landed


async def _write(
    mirror: Mirror, main: Main, steps: Sequence[LandingStep], needed: Set[bytes]
) -> tuple[tuple[str, ...], Main]:
    commits, objects = [], mirror.objects
    for step in steps:
        if mirror.repo.merge_method == "merge":
            commit = against = _finished(objects, write_merge(objects, main.commit, step), needed)
            if main.history != main.commit:
                against = history.extend(objects, main.history, commit)
        else:
            *parents, approved = (each.commit for each in step.changes)
            covers = await mirror.covers(main, approved)
            if not set(parents).issubset(covers):
                raise TollgateError("a squashed commit holds one change, with at most its parents")
            commit = _finished(objects, await write_squash(mirror, main, step, covers), needed)
            against = history.extend(objects, main.history, commit, approved)
        commits.append(commit)
        main = Main(commit, step.tree, against)
        if len(commits) % WRITTEN_AT_ONCE == 0:
            await asyncio.sleep(0)
    return tuple(commits), main


def _finished(objects: Objects, commit: str, services: Set[bytes]) -> str:
    """Signed, and without the tags that would make these services skip the push."""
    if services:
        commit = objects.reword(commit, without_tags(objects.commit(commit).message, services))
    return objects.signed(commit)


def skipped_by(text: bytes) -> set[bytes]:
    """The services that its tags name."""
    return set(map(_service, _TAG.finditer(text)))


def without_tags(text: bytes, services: Set[bytes]) -> bytes:
    """The words stay, in round brackets, which no host reads."""
    return _TAG.sub(lambda tag: b"(%s)" % tag[0].strip(b"[*]") if _service(tag) in services else tag[0], text)


def _service(tag: re.Match[bytes]) -> bytes:
    return (tag[1] or tag[2] or tag[3]).lower()
