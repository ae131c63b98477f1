"""The sessions that `tollgate login` has saved: one file for each address of a gate."""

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
    return max(files, key=lambda file: file.stat().st_mtime).read_text() if files else ""


def save_session(urls: Iterable[str], token: str) -> None:
    for file in map(_file, urls):
        file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=file.parent, delete=False) as draft:
            draft.write(token)
        Path(draft.name).replace(file)


def forget_sessions(urls: list[str]) -> bool:
    """Under every address that they were saved for. Returns whether there were any."""
    tokens = {file.read_text() for file in map(_file, urls) if file.exists()}
    for file in _file(urls[0]).parent.glob("http*"):
        if file.read_text() in tokens:
            file.unlink()
    return bool(tokens)
