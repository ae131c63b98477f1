"""The sessions that `tollgate login` has saved: one file for each address of a gate.

A file holds the token, and then a line for each address of that gate.
"""

import tempfile
from collections.abc import Iterable
from pathlib import Path
from urllib.parse import quote

import click

from tollgate.base.gates import without_gate
from tollgate.runtime.tokens import SESSIONS_FOLDER


def _file(url: str) -> Path:
    return Path(click.get_app_dir(SESSIONS_FOLDER), quote(without_gate(url), safe=""))


def saved_session(urls: Iterable[str]) -> str:
    """The newest. Empty if there is none."""
    files = [file for file in map(_file, urls) if file.exists()]
    return max(files, key=lambda file: file.stat().st_mtime).read_text().partition("\n")[0] if files else ""


def save_session(urls: list[str], token: str) -> None:
    for file in map(_file, urls):
        file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=file.parent, delete=False) as draft:
            draft.write("\n".join([token, *map(without_gate, urls)]))
        Path(draft.name).replace(file)


def forget_sessions(urls: list[str]) -> set[str]:
    """Under every address of that gate. Returns their tokens."""
    lines = {line for file in map(_file, urls) if file.exists() for line in file.read_text().split()}
    tokens = set()
    for file in _file(urls[0]).parent.glob("http*"):
        if lines.intersection(its_lines := file.read_text().split()):
            tokens.add(its_lines[0])
            file.unlink()
    return tokens
