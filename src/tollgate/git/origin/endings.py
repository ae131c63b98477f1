"""How each change ended, kept on the origin for a store that is restored from an older copy.

The push that drops some pins also adds one commit, whose message lists the endings of their changes. The
commits form a chain that hangs from the fence. So the origin has a pin or an ending for every approval.
"""

import asyncio
from collections.abc import AsyncIterator, Sequence

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tollgate.core.model import Aftermath, Ending
from tollgate.core.quarantine.model import Listing
from tollgate.git.command import Run
from tollgate.git.objects import Objects
from tollgate.migrate.endings import decode_endings

# The id lets a reader skip, unread, the commits that tell only of older changes.
_SUBJECT = "Tollgate's endings up to change "
COMMITS_AT_ONCE = 1000


def write_endings(objects: Objects, parent: str | None, endings: Sequence[Ending]) -> str:
    highest = max(ending.change.id for ending in endings)
    message = f"{_SUBJECT}{highest}\n\n{msgspec.json.encode(_with_each_list_once(endings)).decode()}\n"
    return objects.write_commit(None, [parent] if parent else [], message)


def _with_each_list_once(endings: Sequence[Ending]) -> list[Ending]:
    """A quarantine list may be large, and most verdicts of one push have the same."""
    bearers = {each.build.quarantine: each for each in endings if each.build and each.listing}
    return [
        replace(each, listing={})
        if each.build and bearers.get(each.build.quarantine, each) is not each
        else each
        for each in endings
    ]


async def read_endings(git: Run, newest: str, lowest_id: int, after: str = "") -> list[Ending]:
    """Returns the endings in order of id. A change whose ending was written twice has the later one.

    It leaves out the commit `after` and those before it, if the mirror has that.
    """
    endings, lists = dict[int, Ending](), dict[str, Listing]()
    async for body in _bodies(git, newest, lowest_id, after):
        decoded = decode_endings(body)
        lists |= {each.build.quarantine: each.listing for each in decoded if each.build and each.listing}
        endings |= {each.change.id: replace(each, listing={}) if each.listing else each for each in decoded}
    return [_with_list(endings[id], lists) for id in sorted(endings) if id >= lowest_id]


def _with_list(ending: Ending, lists: dict[str, Listing]) -> Ending:
    listing = ending.build and lists.get(ending.build.quarantine)
    return replace(ending, listing=listing) if listing else ending


class _Change(Struct):
    id: int


class _Ended(Struct):
    change: _Change
    aftermath: Aftermath | None = None


async def ended_changes(git: Run, newest: str | None) -> dict[int, Aftermath | None]:
    """Returns the id of each change that has an ending, with its last aftermath if its appeal is open."""
    decoder = msgspec.json.Decoder(list[_Ended])
    if not newest:
        return {}
    return {
        each.change.id: each.aftermath if each.aftermath and each.aftermath.appeal else None
        async for body in _bodies(git, newest, 1)
        for each in decoder.decode(body)
    }


async def _bodies(git: Run, newest: str, lowest_id: int, after: str = "") -> AsyncIterator[bytes]:
    """Yields the commits' messages, oldest first.

    The chain is never cut, so the event loop gets a turn after each.
    """
    known = ("--ignore-missing", f"^{after}") if after else ()
    subjects = (await git("log", "--reverse", "--format=%H %s", newest, *known, "--")).splitlines()
    for first in range(0, len(subjects), COMMITS_AT_ONCE):
        page = subjects[first : first + COMMITS_AT_ONCE]
        wanted = b"".join(line[:40] + b"\n" for line in page if int(line.rpartition(b" ")[2]) >= lowest_id)
        if wanted:
            bodies = await git("log", "--no-walk=unsorted", "--format=%b", "--stdin", stdin=wanted)
            for body in filter(None, bodies.split(b"\n")):
                yield body
                await asyncio.sleep(0)
