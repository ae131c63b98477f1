"""Makes the base against which a job sees every file. A worker does that, so it costs the leader nothing."""

from dataclasses import dataclass, field
from pathlib import Path

from tollgate.git.command import write_loose
from tollgate.git.every_file import EveryFile, Made
from tollgate.git.reader import ObjectReader
from tollgate.packs.ticket import Ticket
from tollgate.runtime.folders import make_folder
from tollgate.worker.cache.loan import Loan
from tollgate.worker.checkout.leftovers import remove

# Each build leaves a few folders behind. All is made anew once those are so many, and as many as the first's.
SPARE_OBJECTS = 10_000


@dataclass
class MadeObjects:
    """What earlier bases of one checkout have left beside its borrowed packs."""

    entries: Made = field(default_factory=dict)
    count: int = 0
    most: int = 0


class MadeStore:
    def __init__(self, reader: ObjectReader, git_dir: Path, made: MadeObjects) -> None:
        self._reader, self._git_dir, self._made = reader, git_dir, made

    def size_of(self, id: bytes) -> int:
        return self._reader.sizes([id])[0]

    def read(self, id: bytes) -> bytes:
        return self._reader.read([id], b"blob")[0]

    def read_tree(self, id: bytes) -> bytes:
        return self._reader.read([id], b"tree")[0]

    def write_blob(self, content: bytes) -> bytes:
        return bytes.fromhex(self.write("blob", content))

    def write_tree(self, content: bytes) -> str:
        return self.write("tree", content)

    def write(self, kind: str, content: bytes) -> str:
        self._made.count += 1
        return write_loose(self._git_dir, kind, content)


def show_every_file(ticket: Ticket, base_tree: str, signature: str, loan: Loan, made: MadeObjects) -> str:
    """Returns a child of the ticket's true base, the same in every shard. The `loan` then has it too."""
    git_dir = loan.folder / "made.git"
    if made.count >= made.most or not git_dir.exists():
        made.entries, made.count, made.most = {}, 0, 0
        remove(git_dir)
    make_folder(git_dir / "objects")
    make_folder(loan.folder / "info")
    (loan.folder / "info/alternates").write_text("made.git/objects\n")
    reader = ObjectReader(loan.git_dir, loan.environment())
    store = MadeStore(reader, git_dir, made)
    try:
        writer = EveryFile(store, made.entries)
        for _ in writer.write(base_tree, ticket.tree):
            pass
    finally:
        reader.close()
    made.most = made.most or 2 * made.count + SPARE_OBJECTS
    head = f"tree {writer.tree}\nparent {ticket.bases[-1]}\nauthor {signature}\ncommitter {signature}\n"
    loan.needed.append(base := store.write("commit", f"{head}\nA base that selects every test\n".encode()))
    return base
