"""Which repository a coordinator first took approvals for. A store from before 0.6.0 does not say."""

import contextlib
from pathlib import Path

from tollgate.base.gates import repository_of

FILE = "first-origin"


def first_origin(git_dir: Path) -> str:
    """Empty if unknown. Call before `git_dir` is emptied: each approval leaves the address in FETCH_HEAD."""
    kept, found = git_dir.with_name(FILE), ""
    with contextlib.suppress(OSError, UnicodeError):
        found = kept.read_text()
    with contextlib.suppress(OSError, UnicodeError):
        if not found:
            line, is_whole, _ = (git_dir / "FETCH_HEAD").read_text().partition("\n")
            found = spelling_of(line.partition("' of ")[2]) if is_whole else ""
            kept.write_text(found)
    return found


def spelling_of(url: str) -> str:
    """The same for a url, and for what git writes of it in FETCH_HEAD."""
    return repository_of(url).rstrip("/")
