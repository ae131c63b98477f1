"""Writes a local cluster's configuration, keeping whatever a person has put in the file."""

from pathlib import Path
from typing import Any

import msgspec
import tomlkit

from tollgate.base.config import Config
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError
from tollgate.local.manifest import write_private

HEADING = "# `tollgate up --dir DIR` applies your edits. It keeps the lists of nodes itself.\n"


def save_config(path: Path, config: Config) -> None:
    try:
        old, text = _tables(load_config(path)), path.read_text(encoding="utf-8-sig")
    except TollgateError:
        old, text = {}, HEADING
    document = tomlkit.parse(text)
    _edit(document, old, _tables(config))
    write_private(path, document.as_string().encode())


def _tables(config: Config) -> Any:
    return msgspec.json.decode(msgspec.json.encode(config))


def _edit(table: Any, old: dict[str, Any], new: dict[str, Any], *, inherits: bool = False) -> None:
    """Touches only the keys whose values differ. Defaults are in neither `old` nor `new`.

    An empty table is the same as none, unless `table` then `inherits` it, as a gate does.
    """
    for key in old.keys() - new.keys():
        table.pop(key, None)
    for key, value in new.items():
        if value == old.get(key, None if inherits else {}):
            continue
        if key in table and isinstance(value, dict):
            _edit(table[key], old.get(key, {}), value)
        elif key in ("jobs", "gates") and key in table and len(value) == len(old.get(key, ())):
            for tables in zip(table[key], old.get(key, ()), value, strict=True):
                _edit(*tables, inherits=key == "gates")
        else:
            table[key] = value
