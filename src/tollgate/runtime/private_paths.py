"""Which files belong to the gates of this machine, and so must be hidden from every job.

Each running role lists its own paths in a folder that the account's processes share, and holds a lock on that
list. So a worker also knows the files of a neighbouring gate, and of a role with an unusual layout.
A stopped gate's tokens are still good, so the account also keeps a list for as long as those exist.
"""

import contextlib
import fcntl
import hashlib
import os
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from urllib.parse import unquote

from tollgate.base.config import CONFIG_FILE, SQLITE_FILE, Config
from tollgate.base.errors import TollgateError

_INIT_FILES = (CONFIG_FILE, SQLITE_FILE, "tokens", "tls", "worker.env")


def gate_paths(config_file: Path, config: Config) -> list[Path]:
    """The configuration and what it names: tokens, the key, the embedded store and local origins."""
    security, folder = config.security, config_file.resolve().parent
    names = [security.tokens_dir, security.tls_key, config.repo.signing_key, *security.hide_from_jobs]
    for url in config.origins:
        origin = unquote(url.removeprefix("file://")) if url.startswith("file://") else url
        # Git also finds a repository by its name without `.git`.
        names += [origin, f"{origin}.git"]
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


def declare_role(folder: Path, config_file: Path, config: Config) -> None:
    """Hides the files of a node that keeps its data in `folder`."""
    paths, tokens_dir = gate_paths(config_file, config), Path(config.security.tokens_dir)
    declare_private([folder, *paths])
    remember_private(tokens_dir, tokens_dir, paths)
    remember_private(tokens_dir, folder, [folder])


def remember_private(tokens_dir: Path, key: Path, paths: Iterable[Path]) -> None:
    """Hides `paths` for as long as `tokens_dir` exists, in place of those last given with that `key`."""
    listing = b"\0".join(map(bytes, [tokens_dir.resolve(), *sorted(outermost(paths))]))
    # An account may have no home that it can write.
    with contextlib.suppress(OSError):
        path = _lasting_folder() / hashlib.sha256(bytes(key.resolve())).hexdigest()
        (draft := path.with_suffix(f".{os.getpid()}")).write_bytes(listing)
        draft.replace(path)


def token_folders() -> set[Path]:
    """The token folders of the account's gates, running or stopped."""
    return {paths[0] for paths in _remembered()}


def _remembered() -> Iterator[list[Path]]:
    with contextlib.suppress(OSError):
        for file in _lasting_folder().iterdir():
            with contextlib.suppress(OSError):
                if not file.suffix and (paths := _paths_in(file.read_bytes())):
                    if paths[0].exists():
                        yield paths
                    else:
                        file.unlink()


def _lasting_folder() -> Path:
    """Unlike the temporary folder, it outlasts a reboot."""
    state = Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"))  # noqa: PTH111
    (folder := state.resolve() / "tollgate/private").mkdir(mode=0o700, parents=True, exist_ok=True)
    return folder


def _paths_in(listing: bytes) -> list[Path]:
    return [Path(os.fsdecode(name)) for name in listing.split(b"\0") if name]


def private_paths() -> set[Path]:
    found = {folder := private_folder(), *(path for paths in _remembered() for path in paths)}
    with contextlib.suppress(OSError):
        found.add(_lasting_folder())
    for path in folder.iterdir():
        with contextlib.suppress(FileNotFoundError), path.open("rb") as listing:
            try:
                fcntl.flock(listing, fcntl.LOCK_EX | fcntl.LOCK_NB)
                path.unlink()
            except BlockingIOError:
                found.update(_paths_in(listing.read()))
    return found


def private_folder() -> Path:
    folder = Path(tempfile.gettempdir()).resolve() / f"tollgate-private-{os.getuid()}"
    folder.mkdir(mode=0o700, exist_ok=True)
    if folder.lstat().st_uid != os.getuid():
        raise TollgateError(f"{folder} belongs to another account: remove it, or set TMPDIR")
    return folder
