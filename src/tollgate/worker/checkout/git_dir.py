"""Lays out the `.git` that a job gets. Every shard of a storm needs one, so no process is started."""

import os
import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from tollgate.git.command import write_loose
from tollgate.packs.ticket import Ticket
from tollgate.worker.checkout.leftovers import remove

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


class History(NamedTuple):
    # The base or a submodule's own commit, and then the others that a job may compare with.
    commits: tuple[str, ...]
    # In the form of `packed-refs`. It is None in a shallow clone.
    tags: bytes | None


def lay_out(git_dir: Path, borrowed: Path) -> None:
    _make(git_dir, FOLDERS, FILES, borrowed)


def add_lfs(git_dir: Path, sources: Iterable[Path], filters: Mapping[str, str]) -> None:
    """Git-lfs looks for content beside each borrowed object directory."""
    with (git_dir / "objects/info/alternates").open("ab") as file:
        file.writelines(bytes(source / "objects") + b"\n" for source in sources)
    _configure(git_dir, "filter", "lfs", **filters)


def show_submodule_moves(git_dir: Path, gitmodules: Mapping[str, str]) -> None:
    """`ignore = all` in `.gitmodules` would keep a submodule that moved out of the job's diff."""
    for key, value in gitmodules.items():
        if value == "all" and (found := re.fullmatch(r"submodule\.(.*)\.ignore", key)):
            _configure(git_dir, "submodule", found[1], ignore="dirty")


def write_build(git_dir: Path, ticket: Ticket, base_commit: bytes) -> None:
    """HEAD is one commit on the base, and the same one in every shard of the build."""
    committer = next(line for line in base_commit.split(b"\n") if line.startswith(b"committer "))
    base_at = committer.split()[-2]
    at = max(int(ticket.planned_at), int(base_at) if base_at.isdigit() and len(base_at) <= 10 else 0)
    signature = f"Tollgate <tollgate@localhost> {at} +0000"
    commit = f"tree {ticket.tree}\nparent {ticket.base}\nauthor {signature}\ncommitter {signature}\n"
    head = write_loose(git_dir, "commit", f"{commit}\nThe tree under test\n")
    (git_dir / "HEAD").write_text(f"{head}\n")


def add_origin(git_dir: Path, borrowed: Path, ticket: Ticket, history: History) -> Path:
    """A job has no login for the real one. It gets a repository whose branch is at the build's base."""
    origin, branch = borrowed / "origin.git", ticket.branch
    # Each base is the parent of the one before.
    history = history._replace(commits=history.commits[-1:])
    files = {"HEAD": f"ref: refs/heads/{branch}\n", "config": "[core]\n\tbare = true\n"}
    _make(origin, _BARE_FOLDERS, files, borrowed)
    _write_refs(origin, {f"refs/heads/{branch}": ticket.base}, history)
    names = (f"refs/heads/{branch}", f"refs/remotes/origin/{branch}")
    _write_refs(git_dir, dict.fromkeys(names, ticket.base), history)
    (git_dir / "refs/remotes/origin").mkdir(parents=True)
    (git_dir / "refs/remotes/origin/HEAD").write_text(f"ref: refs/remotes/origin/{branch}\n")
    fetch = "+refs/heads/*:refs/remotes/origin/*"
    _configure(git_dir, "remote", "origin", url=str(origin), pushurl="/jobs/may/not/push", fetch=fetch)
    _configure(git_dir, "branch", branch, remote="origin", merge=f"refs/heads/{branch}")
    return origin


def write_submodule(git_dir: Path, history: History) -> None:
    """`git submodule update` tries to fetch any commit that no ref leads to."""
    (git_dir / "HEAD").write_text(f"{history.commits[0]}\n")
    _write_refs(git_dir, {f"refs/tollgate/{commit}": commit for commit in history.commits}, history)


def _make(git_dir: Path, folders: Iterable[str], files: Mapping[str, str], borrowed: Path) -> None:
    remove(git_dir)
    for folder in folders:
        (git_dir / folder).mkdir(parents=True)
    for name, text in {**files, "objects/info/alternates": f"{borrowed}\n"}.items():
        (git_dir / name).write_bytes(os.fsencode(text))


def _write_refs(git_dir: Path, refs: Mapping[str, str], history: History) -> None:
    listing = "".join(f"{commit} {name}\n" for name, commit in refs.items())
    (git_dir / "packed-refs").write_bytes(listing.encode() + (history.tags or b""))
    if history.tags is None:
        (git_dir / "shallow").write_text("".join(f"{commit}\n" for commit in history.commits))


def _configure(git_dir: Path, section: str, name: str, **settings: str) -> None:
    lines = [
        f"[{section} {_quoted(name)}]",
        *(f"\t{key} = {_quoted(text)}" for key, text in settings.items()),
    ]
    with (git_dir / "config").open("ab") as config:
        config.write(os.fsencode("\n".join([*lines, ""])))


def _quoted(text: str) -> str:
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'
