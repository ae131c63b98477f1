"""Printing. Titles, names, logs and host messages are other people's text: never markup, never escapes."""

import contextlib
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence

import click
import msgspec

from tollgate.base import wording as reasons

# C0 and C1 controls but tab and newline, and the marks that reorder text.
CONTROLS = re.compile("[\x00-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]")
COLOURS = re.compile(r"\x1b\[[0-9;]*m")


def harmless(text: str) -> str:
    return CONTROLS.sub("\ufffd", COLOURS.sub("", text).replace("\r\n", "\n").replace("\r", "\n"))


def one_line(text: object) -> str:
    return " ".join(harmless(str(text)).split())


def say(text: str, err: bool = False) -> None:
    click.echo(one_line(text), err=err)


def print_json(value: object) -> None:
    text = msgspec.json.encode(value).decode()
    click.echo(CONTROLS.sub(lambda control: f"\\u{ord(control[0]):04x}", text).encode())


def print_table(heads: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Aligned columns, one line a row, so that the output can be searched. No heads: no heading."""
    from rich.cells import cell_len, set_cell_size

    lines = [["-" if cell is None else one_line(cell) for cell in row] for row in rows]
    if heads:
        lines.insert(0, [head.upper() for head in heads])
    widths = [max(map(cell_len, column)) for column in zip(*lines, strict=True)]
    for number, line in enumerate(lines):
        text = "  ".join(map(set_cell_size, line, widths)).rstrip()
        click.secho(text, bold=True if heads and number == 0 else None)


def duration(seconds: float | None) -> str | None:
    return None if seconds is None else reasons.duration(seconds)


@contextlib.contextmanager
def progress() -> Iterator[Callable[[str], None]]:
    """Yields a function that reports on standard error: a spinner on a terminal, else a line per news."""
    if sys.stderr.isatty():
        from rich.console import Console
        from rich.text import Text

        with Console(stderr=True).status("") as spinner:
            yield lambda text: spinner.update(Text(one_line(text)))
        return
    last = ""

    def report(text: str) -> None:
        nonlocal last
        if text != last:
            say(last := text, err=True)

    yield report
