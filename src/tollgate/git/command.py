"""Runs git with a deadline, a clean environment, and no credential in its errors."""

import asyncio
import contextlib
import hashlib
import os
import pwd
import re
import signal
import subprocess
import time
import zlib
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Protocol

from tollgate.base.errors import Unavailable, redact
from tollgate.runtime.folders import make_folder
from tollgate.runtime.git_auth import as_variables, secret_in

LOCAL_TIMEOUT_SECONDS = 1800.0
_READ_BYTES = 2**20
# Variables that say how to reach a host. Git's others could redirect it to another repository.
_TRANSPORT = ("GIT_SSH", "GIT_SSL", "GIT_ASKPASS", "GIT_PROXY", "GIT_EXEC_PATH", "GIT_CONFIG_GLOBAL")
_PROGRESS = re.compile(
    r"(remote: )?(\w+ (objects|deltas|connectivity):|Total \d|Delta compression|From |To )"
)
_SERVERS_WORDS = re.compile(r"remote:|fatal: remote error:")
_REF_TROUBLE = re.compile(r"(cannot lock|cannot update|could not delete|unable to update local) ref")
_DISK_FULL = re.compile(r"No space left|quota exceeded|File too large")
_SHORTAGE = re.compile(
    r"out of memory|cannot allocate|too many open files|temporarily unavailable|loading shared libraries",
    re.I,
)
# Not the loop's own few threads: a silent origin would hold them all, and the store needs them.
_waiters = ThreadPoolExecutor(64, "git")


class GitFailed(Unavailable):
    """`output` is what the command printed before it failed."""

    def __init__(self, message: str, output: str = "", exit_status: int | None = None) -> None:
        super().__init__(message)
        self.output = output
        self.exit_status = exit_status


class Run(Protocol):
    """Git, in some repository."""

    async def __call__(self, *arguments: str, stdin: bytes = b"") -> bytes: ...


def environment(settings: Mapping[str, str] | None = None, *, remote: bool = False) -> dict[str, str]:
    """Only a command that talks to the origin sees the account's own git configuration."""
    variables = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("GIT_") or name.startswith(_TRANSPORT)
    }
    variables |= {"LC_ALL": "C", "GIT_TERMINAL_PROMPT": "0", "GIT_NO_REPLACE_OBJECTS": "1"}
    # Git's filters run inside a checkout, where a relative entry would find a change's own programs.
    variables["PATH"] = os.pathsep.join(name for name in os.get_exec_path() if name.startswith("/"))
    # Without this, glibc gives zlib's buffers back to the kernel after every object.
    variables["MALLOC_TRIM_THRESHOLD_"] = str(2**26)
    if not remote:
        variables |= {"GIT_CONFIG_GLOBAL": os.devnull, "GIT_CONFIG_NOSYSTEM": "1", "GIT_ATTR_NOSYSTEM": "1"}
    fixed = {
        "core.hooksPath": os.devnull,
        "core.attributesFile": os.devnull,
        "core.excludesFile": os.devnull,
        "maintenance.auto": "false",
        # The other kind of generation is made from dates, and overflows.
        "commitGraph.generationVersion": "1",
    }
    # Unlike arguments, these are hidden from other accounts, and a URL may hold a password.
    return variables | as_variables({**fixed, **(settings or {})})


def summarize(stderr: bytes, secret: str = "") -> str:
    """Git's complaint on one line, without progress meters, hints or credentials.

    A server may repeat the `secret` that it was shown. In git's own words, a match would be chance.
    """
    lines = [line.strip() for line in redact(stderr.decode(errors="replace")).splitlines()]
    if secret:
        lines = [line.replace(secret, "***") if _SERVERS_WORDS.match(line) else line for line in lines]
    kept = dict.fromkeys(line for line in lines if line and not _PROGRESS.match(line) and line[:5] != "hint:")
    return "; ".join(kept)[:2000]


def kill(process: subprocess.Popen[bytes]) -> None:
    """Ends git and its helpers."""
    if process.returncode is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


async def git(
    git_dir: Path,
    *arguments: str,
    stdin: bytes = b"",
    env: Mapping[str, str] | None = None,
    timeout: float = LOCAL_TIMEOUT_SECONDS,
    account: pwd.struct_passwd | None = None,
    inherit: Sequence[int] = (),
) -> bytes:
    """Returns standard output. Gives up once git has shown no progress for `timeout` seconds."""
    try:
        # Popen uses vfork. The loop's own subprocesses fork, which stalls a large process.
        process = subprocess.Popen(  # noqa: ASYNC220
            ["git", f"--git-dir={git_dir}", *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            env=env or environment(),
            start_new_session=True,
            pass_fds=inherit,
            user=account.pw_uid if account else None,
            group=account.pw_gid if account else None,
            extra_groups=[] if account else None,
            cwd="/" if account else None,
        )
    except OSError as error:
        raise GitFailed(f"can't run git: {error}") from None
    finished = asyncio.get_running_loop().run_in_executor(_waiters, _finish, process, stdin, timeout)
    try:
        stdout, stderr = await asyncio.shield(finished)
    except asyncio.CancelledError:
        # The caller may clear git's locks next, so git has to be gone first.
        kill(process)
        await finished
        raise
    if process.returncode:
        complaint = summarize(stderr, secret_in(env or {}))
        complaint = complaint or f"git {arguments[0]} ended with status {process.returncode}"
        raise GitFailed(complaint, redact(stdout.decode(errors="replace")), process.returncode)
    return stdout


def _finish(process: subprocess.Popen[bytes], stdin: bytes | None, timeout: float) -> tuple[bytes, bytes]:
    heard = 0
    with process:
        while True:
            try:
                return process.communicate(stdin, timeout)
            except subprocess.TimeoutExpired as expired:
                if len(expired.stderr or b"") == heard:
                    kill(process)
                    return b"", b"no answer in %g s" % timeout
                heard, stdin = len(expired.stderr or b""), None


def init_bare(git_dir: Path, borrow_from: Path | None = None) -> None:
    """Lays out a repository, or mends its layout. Hundreds of caches may start at once, so no process."""
    for folder in ("objects/pack", "objects/info", "refs"):
        make_folder(git_dir / folder)
    files = {"HEAD": "ref: refs/heads/none\n", "config": "[core]\n\tbare = true\n"}
    if borrow_from:
        files["objects/info/alternates"] = f"{borrow_from / 'objects'}\n"
    for name, content in files.items():
        scratch = git_dir / f"init-{os.getpid()}"
        scratch.write_text(content)
        scratch.replace(git_dir / name)


def write_loose(git_dir: Path, kind: str, text: str | bytes) -> str:
    """Returns the object's id. pygit2 would first look for it in every pack, and rescan them on the miss."""
    body = text.encode() if isinstance(text, str) else text
    content = b"%s %d\0%s" % (kind.encode(), len(body), body)
    oid = hashlib.sha1(content).hexdigest()
    # Plain strings: with paths, naming the files costs more than writing them.
    folder = f"{git_dir}/objects/{oid[:2]}"
    scratch = f"{folder}/tmp_obj_{os.getpid()}"
    try:
        if not os.path.isdir(folder):  # noqa: PTH112
            Path(folder).mkdir(exist_ok=True)
        with open(scratch, "wb") as file:  # noqa: PTH123
            file.write(zlib.compress(content, 0))
        os.replace(scratch, f"{folder}/{oid[2:]}")  # noqa: PTH105
    except OSError as error:
        raise GitFailed(f"can't write an object: {error}") from None
    return oid


def write_stand_in(git_dir: Path, tree: str, parents: Sequence[str]) -> str:
    """A commit that never leaves this repository. Nothing that it names is looked up."""
    links = f"tree {tree}\n" + "".join(f"parent {parent}\n" for parent in dict.fromkeys(parents))
    who = f"Tollgate <tollgate@localhost> {int(time.time())} +0000"
    return write_loose(git_dir, "commit", f"{links}author {who}\ncommitter {who}\n\nA speculative merge\n")


def read_loose(git_dir: Path, kind: str, oid: bytes) -> bytes | None:
    """None unless the object has a file of its own, with the content that its id names."""
    name = oid.hex()
    try:
        with open(f"{git_dir}/objects/{name[:2]}/{name[2:]}", "rb") as file:  # noqa: PTH123
            content = zlib.decompress(file.read())
    except (OSError, zlib.error):
        return None
    header, _, body = content.partition(b"\0")
    return body if header.startswith(kind.encode()) and hashlib.sha1(content).digest() == oid else None


def lock_files(git_dir: Path) -> list[Path]:
    """The files that a killed git may leave behind, and that a later one refuses to overwrite."""
    places = ("", "refs/**/", "logs/**/", "reftable/", "objects/", "objects/pack/", "objects/info/**/")
    patterns = ("packed-refs.new", *(f"{place}*.lock" for place in places))
    return [lock for pattern in patterns for lock in git_dir.glob(pattern)]


def matches_its_checksum(path: Path) -> bool:
    """A pack or an index ends with the SHA-1 of the rest. This reads every byte, so call it in a thread."""
    digest = hashlib.sha1()
    try:
        with path.open("rb") as file:
            for left in range(path.stat().st_size - digest.digest_size, 0, -_READ_BYTES):
                digest.update(file.read(min(left, _READ_BYTES)))
            return file.read() == digest.digest()
    except OSError as error:
        if is_shortage(error):
            raise
        return False


def is_local_fault(error: Exception, git_dir: Path) -> bool:
    """Whether a fetch failed over something in `git_dir`, so that it may succeed in a new repository."""
    own = _own_words(error)
    return (f"{git_dir}/" in own or bool(_REF_TROUBLE.search(own))) and not is_disk_full(error)


def is_disk_full(error: Exception) -> bool:
    return bool(_DISK_FULL.search(_own_words(error)))


def is_shortage(error: Exception) -> bool:
    """Whether git ran short of memory, file descriptors or processes."""
    return bool(_SHORTAGE.search(_own_words(error)))


def gave_no_verdict(error: GitFailed) -> bool:
    """Whether git did not start, died, or ran short of something, which says nothing of what it was given."""
    return (error.exit_status or -1) < 0 or is_shortage(error) or is_disk_full(error)


def _own_words(error: Exception) -> str:
    return "; ".join(part for part in str(error).split("; ") if not part.startswith("remote:"))
