"""How each change ended, kept on the origin for a store that is restored from an older copy.

The push that drops some pins also adds one commit, whose message lists the endings of their changes. The
commits form a chain that hangs from the fence. So the origin has a pin or an ending for every approval.
"""

import asyncio
from collections.abc import AsyncIterator, Sequence

import msgspec
from msgspec import Struct

from tollgate.core.model import Ending
from tollgate.git.command import Run
from tollgate.git.objects import Objects
from tollgate.migrate.endings import decode_endings

# The id lets a reader skip, unread, the commits that tell only of older changes.
_SUBJECT = "Tollgate's endings up to change "
COMMITS_AT_ONCE = 1000


def write_endings(objects: Objects, parent: str | None, endings: Sequence[Ending]) -> str:
    highest = max(ending.change.id for ending in endings)
    message = f"{_SUBJECT}{highest}\n\n{msgspec.json.encode(endings).decode()}\n"
    return objects.write_commit(None, [parent] if parent else [], message)


async def read_endings(git: Run, newest: str, lowest_id: int, after: str = "") -> list[Ending]:
    """Returns the endings in order of id. A change whose ending was written twice has the later one.

    It leaves out the commit `after` and those before it, if the mirror has that.
    """
    endings: dict[int, Ending] = {}
    async for body in _bodies(git, newest, lowest_id, after):
        endings |= {ending.change.id: ending for ending in decode_endings(body)}
    return [endings[id] for id in sorted(endings) if id >= lowest_id]


class _Change(Struct):
    id: int


class _Ended(Struct):
    change: _Change


async def ended_ids(git: Run, newest: str | None) -> set[int]:
    decoder = msgspec.json.Decoder(list[_Ended])
    if not newest:
        return set()
    return {each.change.id async for body in _bodies(git, newest, 1) for each in decoder.decode(body)}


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
