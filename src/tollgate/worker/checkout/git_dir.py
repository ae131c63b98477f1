"""Lays out the `.git` that a job gets. Every shard of a storm needs one, so that starts no process.

It also makes the base against which a job sees every file as changed. A worker does that, so it costs the
leader nothing.
"""

import os
import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from tollgate.git.command import write_loose
from tollgate.git.every_file import EveryFile, Made
from tollgate.git.reader import ObjectReader
from tollgate.packs.ticket import Ticket
from tollgate.runtime.folders import make_folder
from tollgate.worker.cache.repository import Loan
from tollgate.worker.checkout.files import remove

# Tools expect what `git clone` makes. They install hooks, and append to the list of ignored files.
FOLDERS = ("", "hooks", "info", "objects", "objects/info", "objects/pack", "refs", "refs/heads", "refs/tags")
FILES = {
    "description": "",
    "info/exclude": "",
    # As in a recursive clone, every submodule counts as initialised.
    "config": "[core]\n\trepositoryformatversion = 0\n\tfilemode = true\n\tbare = false\n"
    "[submodule]\n\tactive = .\n"
    # `git diff --name-only` would leave out a deleted file that it can pair with a similar new one.
    "[diff]\n\trenames = false\n",
}
_BARE_FOLDERS = ("", "objects", "objects/info", "refs")

# Each build leaves a few folders behind. All is made anew once those are so many, and as many as the first's.
SPARE_OBJECTS = 10_000


class History(NamedTuple):
    # The base or a submodule's own commit, and then the others that a job may compare with.
    commits: tuple[str, ...]
    # The tags are in the form of `packed-refs`. It is None in a shallow clone.
    tags: bytes | None


def add_lfs(git_dir: Path, filters: Mapping[str, str]) -> None:
    _configure(git_dir, "filter", "lfs", **filters)


def show_submodule_moves(git_dir: Path, gitmodules: Mapping[str, str]) -> None:
    """`ignore = all` in `.gitmodules` would keep a submodule that moved out of the job's diff."""
    for key, value in gitmodules.items():
        if value == "all" and (found := re.fullmatch(r"submodule\.(.*)\.ignore", key)):
            _configure(git_dir, "submodule", found[1], ignore="dirty")


def origin_in(borrowed: Path) -> Path:
    """A job has no login for the real remote. This one stands in, with what the checkout has borrowed."""
    return borrowed / "origin.git"


def signature_after(base_commit: bytes, ticket: Ticket) -> str:
    """The author and committer of the commits that are made on top of that one."""
    committer = next(line for line in base_commit.split(b"\n") if line.startswith(b"committer "))
    base_at = committer.split()[-2]
    at = max(int(ticket.planned_at), int(base_at) if base_at.isdigit() and len(base_at) <= 10 else 0)
    return f"Tollgate <tollgate@localhost> {at} +0000"


def lay_out_build(git_dir: Path, borrowed: Path, history: History, ticket: Ticket, signature: str) -> None:
    """HEAD is one commit on the base, and the same one in every shard. The origin's branch is at the base."""
    branch, tracking = f"refs/heads/{ticket.branch}", f"refs/remotes/origin/{ticket.branch}"
    # Each base is the parent of the one before.
    history = history._replace(commits=history.commits[-1:])
    names = (ticket.branch, f"origin/{ticket.branch}", *ticket.aliases)
    heads = {f"refs/heads/{name.removeprefix('origin/')}": ticket.base for name in names}
    own = {
        f"refs/{'remotes' if name.startswith('origin/') else 'heads'}/{name}": ticket.base for name in names
    }
    _lay_out(git_dir, borrowed, history, heads, f"ref: {branch}", own)
    commit = f"tree {ticket.tree}\nparent {ticket.base}\nauthor {signature}\ncommitter {signature}\n"
    # Jobs for shallow clones fetch HEAD by its id, to deepen it.
    for each in (git_dir, origin_in(borrowed)):
        head = write_loose(each, "commit", f"{commit}\nThe tree under test\n")
    (git_dir / "HEAD").write_text(f"{head}\n")
    make_folder(git_dir / "refs/remotes/origin")
    (git_dir / "refs/remotes/origin/HEAD").write_text(f"ref: {tracking}\n")
    _configure(git_dir, "branch", ticket.branch, remote="origin", merge=branch)


def lay_out_submodule(git_dir: Path, borrowed: Path, history: History) -> None:
    """`git submodule update` tries to fetch any commit that no ref leads to."""
    refs = {f"refs/tollgate/{commit}": commit for commit in history.commits}
    _lay_out(git_dir, borrowed, history, refs, history.commits[0], refs)


def place_submodule(git_dir: Path, name: str, url: str, borrowed: Path) -> None:
    """A relative URL would lead nowhere from the origin that stands in."""
    if url.startswith(("./", "../")):
        _configure(git_dir, "submodule", name, url=str(origin_in(borrowed)))


def _lay_out(
    git_dir: Path, borrowed: Path, history: History, refs: dict[str, str], head: str, own_refs: dict[str, str]
) -> None:
    _make(origin := origin_in(borrowed), _BARE_FOLDERS, {"config": "[core]\n\tbare = true\n"}, borrowed)
    _make(git_dir, FOLDERS, FILES, borrowed)
    for each, its_refs in ((origin, refs), (git_dir, own_refs)):
        (each / "HEAD").write_text(f"{head}\n")
        listing = "".join(f"{commit} {name}\n" for name, commit in its_refs.items())
        (each / "packed-refs").write_bytes(listing.encode() + (history.tags or b""))
        if history.tags is None:
            (each / "shallow").write_text("".join(f"{commit}\n" for commit in history.commits))
    fetch = "+refs/heads/*:refs/remotes/origin/*"
    _configure(git_dir, "remote", "origin", url=str(origin), pushurl="/jobs/may/not/push", fetch=fetch)


def _make(git_dir: Path, folders: Iterable[str], files: Mapping[str, str], borrowed: Path) -> None:
    remove(git_dir)
    for folder in folders:
        make_folder(git_dir / folder)
    for name, text in {**files, "objects/info/alternates": f"{borrowed}\n"}.items():
        (git_dir / name).write_bytes(os.fsencode(text))


def _configure(git_dir: Path, section: str, name: str, **settings: str) -> None:
    lines = [
        f"[{section} {_quoted(name)}]",
        *(f"\t{key} = {_quoted(text)}" for key, text in settings.items()),
    ]
    with (git_dir / "config").open("ab") as config:
        config.write(os.fsencode("\n".join([*lines, ""])))


def _quoted(text: str) -> str:
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'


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


class MadeBase(NamedTuple):
    commit: str
    # The file that holds its root tree. Nothing can compare with the commit without opening that. It is None
    # if the tree is the true base's.
    root: Path | None


def show_every_file(
    ticket: Ticket, base_tree: str, signature: str, loan: Loan, made: MadeObjects
) -> MadeBase:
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
    root = git_dir / "objects" / writer.tree[:2] / writer.tree[2:]
    return MadeBase(base, None if writer.tree == base_tree else root)
