"""How each change ended, kept on the origin for a store that is restored from an older copy.

The push that drops some pins also adds one commit, whose message lists the endings of their changes. The
commits form a chain that hangs from the fence. So the origin has a pin or an ending for every approval.
"""

from collections.abc import Sequence

import msgspec

from tollgate.core.model import Ending
from tollgate.git.command import Run
from tollgate.git.objects import Objects

# The id lets a reader skip, unread, the commits that tell only of older changes.
_SUBJECT = "Tollgate's endings up to change "


def write_endings(objects: Objects, parent: str | None, endings: Sequence[Ending]) -> str:
    highest = max(ending.change.id for ending in endings)
    message = f"{_SUBJECT}{highest}\n\n{msgspec.json.encode(endings).decode()}\n"
    return objects.write_commit(None, [parent] if parent else [], message)


async def read_endings(git: Run, newest: str, lowest_id: int) -> list[Ending]:
    """In order of id. A change whose ending was written twice has the later one."""
    subjects = (await git("log", "--reverse", "--format=%H %s", newest, "--")).decode().splitlines()
    wanted = "".join(f"{line[:40]}\n" for line in subjects if int(line.rpartition(" ")[2]) >= lowest_id)
    if not wanted:
        return []
    bodies = await git("log", "--no-walk=unsorted", "--format=%b", "--stdin", stdin=wanted.encode())
    batches = msgspec.json.Decoder(list[Ending]).decode_lines(bodies)
    endings = {ending.change.id: ending for batch in batches for ending in batch}
    return [endings[id] for id in sorted(endings) if id >= lowest_id]
