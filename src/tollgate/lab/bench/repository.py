"""A workload's real repository: its first commit, a commit for each approval, and outside pushes.

Every id depends on the workload alone, so two machines that build it agree.
"""

import contextlib
import os
import subprocess
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import IO

from tollgate.audit.shell import Git
from tollgate.base.errors import TollgateError
from tollgate.lab.workloads.workload import (
    Approve,
    Header,
    OutsidePush,
    Workload,
    component_dir,
    file_path,
    marker_path,
)
from tollgate.runtime.git_auth import SignIn

EPOCH = 1_700_000_000
FIRST = "refs/bench/first"
# Where the approved commits are on the origin, as a forge would keep its pull requests.
CHANGES = "refs/changes/"


class Repository:
    """The authors' copy. The gate only sees what is pushed from here.

    If it `is_lean`, the files that nobody edits are the same in each folder. Every tree keeps its size, but
    one disk can hold all the copies of a whole cluster.
    """

    def __init__(self, folder: Path, workload: Workload, *, is_lean: bool = False) -> None:
        # It pushes to a gate's origin, with the account's own settings.
        self.git = Git.create(folder, SignIn("", {}, {}))
        self.workload = workload
        with self._importing() as stream:
            _write_commit(stream, FIRST, "The first commit", "founder", 0, None)
            _write_files(stream, {".gitattributes": b"*.lock merge=binary\n"})
            (_write_alike_components if is_lean else _write_components)(stream, workload)
            _write_approvals(stream, workload)
        self.first = self.git.line("rev-parse", FIRST)
        listing = self.git.lines("for-each-ref", "--format=%(refname:lstrip=2) %(objectname)", CHANGES)
        self.commits = dict(line.split() for line in listing)

    def make_origin(self, folder: Path) -> None:
        self.git.run("clone", "--quiet", "--mirror", ".", str(folder.resolve()))
        origin = Git(folder)
        origin.run("remote", "remove", "origin")
        origin.run("update-ref", "refs/heads/main", self.first)
        origin.run("update-ref", "-d", FIRST)
        origin.run("symbolic-ref", "HEAD", "refs/heads/main")

    def require_fresh(self, origin: str) -> None:
        if not self.git.line("ls-remote", "--", origin, "refs/heads/main").startswith(self.first):
            raise TollgateError(
                "the origin's main is not this workload's first commit: start the gate on a repository "
                "from `tollgate bench --prepare`, with the same workload and seed"
            )

    def push_past_the_gate(self, origin: str, push: OutsidePush) -> str:
        """Commits on the origin's main, as it is now. Raises if main moves meanwhile."""
        self.git.run("fetch", "--quiet", "--", origin, "+refs/heads/main:refs/bench/main")
        main = self.git.line("rev-parse", "refs/bench/main")
        files = _edited(push, lambda path: self.git.run("cat-file", "blob", f"{main}:{path}"))
        removed = [marker_path(self.workload.commits[push.reverts])] if push.reverts else []
        with self._importing() as stream:
            _write_commit(stream, "refs/bench/push", push.id, "outsider", push.at, main)
            stream.writelines(f"D {path}\n".encode() for path in removed)
            _write_files(stream, files)
        self.git.run("push", "--quiet", "--", origin, "refs/bench/push:refs/heads/main")
        return self.git.line("rev-parse", "refs/bench/push")

    @contextlib.contextmanager
    def _importing(self) -> Iterator[IO[bytes]]:
        command = ["git", "--git-dir", str(self.git.folder), "fast-import", "--quiet", "--force"]
        # Without this, glibc gives zlib's buffers back to the kernel after every object.
        environment = os.environ | {"MALLOC_TRIM_THRESHOLD_": str(2**26)}
        with subprocess.Popen(command, stdin=subprocess.PIPE, env=environment) as importer:
            assert importer.stdin
            yield importer.stdin
        if importer.returncode:
            raise TollgateError(f"git fast-import ended with status {importer.returncode}")


def _slots(header: Header) -> bytes:
    """No two lines are alike, so that a merge can't misalign them."""
    return "".join(f"{slot}=\n{slot}a\n{slot}b\n{slot}c\n" for slot in range(header.slots)).encode()


def _original(path: str, slots: bytes) -> bytes:
    # The last line makes each file its own object, as in a real repository.
    return b"%s%s\n" % (slots, path.encode())


def _edited(commit: Approve | OutsidePush, read: Callable[[str], bytes]) -> dict[str, bytes]:
    files = {marker_path(commit): f"{commit.id}\n".encode()}
    for component, file, slot in commit.edits:
        path = file_path(component, file)
        lines = (files.get(path) or read(path)).split(b"\n")
        lines[4 * slot] = f"{slot}={commit.id}".encode()
        files[path] = b"\n".join(lines)
    return files


def _write_components(stream: IO[bytes], workload: Workload) -> None:
    slots = _slots(header := workload.header)
    for component in range(header.components):
        paths = (file_path(component, file) for file in range(header.files))
        _write_files(stream, {path: _original(path, slots) for path in paths})


def _write_alike_components(stream: IO[bytes], workload: Workload) -> None:
    slots = _slots(header := workload.header)
    first = (file_path(0, file) for file in range(header.files))
    _write_files(stream, {path: _original(path, slots) for path in first})
    for component in range(1, header.components):
        stream.write(f"C {component_dir(0)} {component_dir(component)}\n".encode())
    edited = (file_path(*edit[:2]) for commit in workload.commits.values() for edit in commit.edits)
    _write_files(stream, {path: _original(path, slots) for path in edited})


def _write_approvals(stream: IO[bytes], workload: Workload) -> None:
    slots = _slots(workload.header)
    # By id: the files in which its commit differs from the first.
    touched: dict[str | None, dict[str, bytes]] = {None: {}}

    def write(approval: Approve) -> None:
        before = touched[approval.after]
        files = _edited(approval, lambda path: before.get(path) or _original(path, slots))
        touched[approval.id] = before | files
        parent = CHANGES + approval.after if approval.after else FIRST
        _write_commit(stream, CHANGES + approval.id, approval.id, approval.author, approval.at, parent)
        _write_files(stream, files)

    for approval in workload.approvals:
        write(approval)


def _write_commit(
    stream: IO[bytes], ref: str, title: str, author: str, at: float, parent: str | None
) -> None:
    name = "".join(filter(str.isalnum, author)) or "author"
    stream.write(f"commit {ref}\ncommitter {name} <{name}@example.com> {EPOCH + int(at)} +0000\n".encode())
    stream.write(b"data %d\n%s\n" % (len(title.encode()), title.encode()))
    if parent:
        stream.write(f"from {parent}\n".encode())


def _write_files(stream: IO[bytes], files: Mapping[str, bytes]) -> None:
    for path, content in files.items():
        stream.write(b"M 100644 inline %s\ndata %d\n%s\n" % (path.encode(), len(content), content))
