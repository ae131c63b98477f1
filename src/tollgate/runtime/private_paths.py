"""Which files belong to the gates of this machine, and so must be hidden from every job.

Each running role lists its own paths in a folder that the account's processes share, and holds a lock on that
list. So a worker also knows the files of a neighbouring gate, and of a role with an unusual layout.
"""

import contextlib
import fcntl
import hashlib
import os
import tempfile
from collections.abc import Iterable
from pathlib import Path
from urllib.parse import unquote

from tollgate.base.config import CONFIG_FILE, SQLITE_FILE, Config
from tollgate.base.errors import TollgateError

_INIT_FILES = (CONFIG_FILE, SQLITE_FILE, "tokens", "tls", "worker.env")


def gate_paths(config_file: Path, config: Config) -> list[Path]:
    """The configuration and what it names: tokens, the key, the embedded store and a local origin."""
    security, url, folder = config.security, config.repo.url, config_file.resolve().parent
    origin = unquote(url.removeprefix("file://")) if url.startswith("file://") else url
    # Git also finds a repository by its name without `.git`.
    names = [security.tokens_dir, security.tls_key, origin, f"{origin}.git", *security.hide_from_jobs]
    if not config.cluster.stores:
        names += [config.cluster.sqlite_file + suffix for suffix in ("", "-wal", "-shm")]
    # A whole folder stays hidden while its files are replaced, but another's files must stay in sight.
    own = all(path.name.lstrip(".").startswith(_INIT_FILES) for path in folder.glob("*"))
    # The folder of `up` is all the gate's. Named one by one, its files could come back while it is deleted,
    # since bubblewrap makes each mount point that it finds missing.
    own |= (folder / "cluster.json").exists()
    return [folder if own else config_file, *(Path(name) for name in names if name and name[0] == "/")]


def outermost(paths: Iterable[Path]) -> set[Path]:
    real = {path.resolve() for path in paths}
    return {path for path in real if real.isdisjoint(path.parents)}


def declare_private(paths: Iterable[Path]) -> None:
    """Hides `paths` from the jobs of this account's workers, for as long as this process lives."""
    listing = b"\0".join(sorted(map(bytes, outermost(paths))))
    path = private_folder() / hashlib.sha256(listing).hexdigest()
    while True:
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        os.write(descriptor, listing)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        # A reader deletes a list that it finds unlocked.
        if os.fstat(descriptor).st_nlink:
            return
        os.close(descriptor)


def private_paths() -> set[Path]:
    found = {folder := private_folder()}
    for path in folder.iterdir():
        with contextlib.suppress(FileNotFoundError), path.open("rb") as listing:
            try:
                fcntl.flock(listing, fcntl.LOCK_EX | fcntl.LOCK_NB)
                path.unlink()
            except BlockingIOError:
                found |= {Path(os.fsdecode(name)) for name in listing.read().split(b"\0") if name}
    return found


def private_folder(purpose: str = "private") -> Path:
    folder = Path(tempfile.gettempdir()).resolve() / f"tollgate-{purpose}-{os.getuid()}"
    folder.mkdir(mode=0o700, exist_ok=True)
    if folder.lstat().st_uid != os.getuid():
        raise TollgateError(f"{folder} belongs to another account: remove it, or set TMPDIR")
    return folder
