"""Fills in the generated parts of docs/reference/. Run it after you edit a key or a help text.

A key's description is the comment above it in the file that `tollgate init` writes, and its type and default
come from `base/config.py`. A command's description is its `--help`. The rest of each page is hand-written.
"""

import inspect
import json
import re
import typing
from collections.abc import Iterator
from pathlib import Path

import click
import msgspec
from msgspec import inspect as types

from tollgate.base.config import Config
from tollgate.cli.main import SECTIONS, main

ROOT = Path(__file__).parent.parent
ANNOTATED_FILE = ROOT / "src/tollgate/cli/tollgate.toml"
PAGES = [ROOT / "docs/reference/configuration.md", ROOT / "docs/reference/commands.md"]
GENERATED = re.compile(r"(?s)(<!-- generated: (\S+) -->\n).*?(<!-- end -->)")
TABLE_LINE = re.compile(r"(?:##? )?\[+([\w.]+)\]+")
KEY_LINE = re.compile(r"(?:##? )?([\w-]+) = .*")
# A table takes the descriptions that it lacks from the one that it resembles.
RESEMBLES = {"github": "gitea", "gates": "repo"}
TYPE_NAMES = {
    types.StrType: "string",
    types.LiteralType: "string",
    types.BoolType: "boolean",
    types.IntType: "integer",
    types.FloatType: "number",
    types.VarTupleType: "list",
    types.DictType: "table",
}
# The page describes an option once if at least this many commands have it.
COMMON = 8


class Undescribed(Exception):
    """A key, command or option has no whole sentence that describes it."""


def sentence(text: str | None, subject: str) -> str:
    if not text or not text.endswith(".") or text[0].islower():
        raise Undescribed(f"{subject} needs a description in whole sentences")
    return text


def table(*rows: typing.Sequence[str]) -> str:
    head, *body = (" | ".join(cell.replace("|", r"\|") for cell in row) for row in rows)
    return "".join(f"| {line} |\n" for line in (head, " | ".join(["---"] * len(rows[0])), *body))


def read_comments(text: str) -> dict[str, str]:
    """The comment above each table and key, by names such as `repo` and `repo.url`."""
    comments: dict[str, str] = {}
    current, above = "", []
    for line in text.splitlines():
        if header := TABLE_LINE.fullmatch(line):
            current = header[1]
            comments[current], above = " ".join(above), []
        elif key := KEY_LINE.fullmatch(line):
            comments[f"{current}.{key[1]}"], above = " ".join(above), []
        else:
            above = [*above, line.removeprefix("# ")] if line else []
    return {name: as_markdown(comment) for name, comment in comments.items()}


def as_markdown(comment: str) -> str:
    comment = re.sub(r" See docs/\S+\.md\.", "", comment)
    return re.sub(r'\[+[\w.]+\]+|"\w+"', r"`\g<0>`", comment)


def without_none(kind: types.Type) -> types.Type:
    return kind.types[0] if isinstance(kind, types.UnionType) else kind


def struct_in(kind: types.Type) -> types.StructType | None:
    kind = without_none(kind)
    kind = kind.item_type if isinstance(kind, types.VarTupleType) else kind
    return kind if isinstance(kind, types.StructType) else None


def default_of(field: types.Field) -> str:
    if field.required:
        return "required"
    if field.default in (None, (), msgspec.NODEFAULT):
        return "unset"
    if isinstance(field.default, tuple):
        return ", ".join(f"`{json.dumps(each)}`" for each in field.default)
    return f"`{json.dumps(field.default).removesuffix('.0')}`"


def config_tables() -> dict[str, types.StructType]:
    return {field.name: struct_in(field.type) for field in types.type_info(Config).fields}


def describe_table(name: str, comments: dict[str, str]) -> str:
    rows, inner_tables = [("Key", "Type", "Default", "Meaning")], []
    for field in config_tables()[name].fields:
        if struct_in(field.type):
            inner_tables.append(f"`{field.name}`")
            continue
        key = f"{name}.{field.name}"
        comment = comments.get(key) or comments.get(f"{RESEMBLES.get(name)}.{field.name}")
        kind = TYPE_NAMES[type(without_none(field.type))]
        rows.append((f"`{field.name}`", kind, default_of(field), sentence(comment, key)))
    text = f"{sentence(comments.get(name), name)}\n\n{table(*rows)}"
    if inner_tables:
        text += f"\nIt may also have these tables of its own: {', '.join(inner_tables)}.\n"
    return text


def commands_under(parent: click.Context) -> Iterator[click.Context]:
    if isinstance(parent.command, click.Group):
        for name in parent.command.list_commands(parent):
            context = click.Context(parent.command.get_command(parent, name), parent, name)
            yield context
            yield from commands_under(context)


def option_rows(context: click.Context) -> list[tuple[str, str]]:
    rows = []
    for option in context.command.params:
        if isinstance(option, click.Option) and (record := option.get_help_record(context)):
            usage, text = record
            words, _, notes = text.partition("  [")
            words = sentence(words, f"{usage} of {context.command_path}")
            notes = notes.removesuffix("]").replace("]  [", "; ")
            notes = re.sub(r"(\S+)<=x<=(\S+)", r"from \1 to \2", notes).replace("x>=", "at least ")
            rows.append((f"`{usage.removesuffix(' RANGE')}`", f"{words} ({notes})" if notes else words))
    return rows


def describe_commands() -> str:
    contexts = list(commands_under(click.Context(main, info_name="tollgate", **main.context_settings)))
    every_row = [row for context in contexts for row in option_rows(context)]
    common = {row: None for row in every_row if every_row.count(row) >= COMMON}
    parts = ["## Common options\n", table(("Option", "Meaning"), *common)]
    for section, names in SECTIONS.items():
        parts.append(f"## {section}\n")
        for context in (each for each in contexts if each.command_path.split()[1] in names):
            path, rows = context.command_path, option_rows(context)
            usage = " ".join([path, *context.command.collect_usage_pieces(context)])
            text = sentence(inspect.cleandoc(context.command.help or ""), path)
            parts += [f"### {path}\n", f"`{usage}`\n", f"{text}\n"]
            if own := [row for row in rows if row not in common]:
                parts.append(table(("Option", "Meaning"), *own))
            if shared := [row[0] for row in rows if row in common]:
                parts.append(f"[Common options](#common-options): {', '.join(shared)}.\n")
    return "\n".join(parts)


def filled_in(page: Path) -> str:
    comments = read_comments(ANNOTATED_FILE.read_text())

    def fill(part: re.Match[str]) -> str:
        text = describe_commands() if part[2] == "commands" else describe_table(part[2], comments)
        return f"{part[1]}\n{text}\n{part[3]}"

    return GENERATED.sub(fill, page.read_text())


if __name__ == "__main__":
    for each in PAGES:
        each.write_text(filled_in(each))
