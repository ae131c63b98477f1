"""The shared part of the tree: modules that exist from the start, and the ways to rework one."""

import hashlib

FOLDER = "lib/"
MODULES = 128
# Text by path. None deletes the file.
Files = dict[str, str | None]


class Executable(str):
    """The text of a file with mode 755."""


class Gitlink(str):
    """The commit of a submodule."""


# Git merges by these in a clone, and so must the gate.
ATTRIBUTES = "*.lock merge=binary\n*.list merge=union\n*.lfs filter=lfs -text\n"
# The origin is its own submodule, so no other server is needed.
SUBMODULES = "".join(
    f'[submodule "{name}"]\npath = vendor/{name}\nurl = ./\n' for name in ("good", "missing")
)


def pointer(content: str) -> tuple[str, str]:
    """The id of some LFS content, and the file that stands for it."""
    oid = hashlib.sha256(content.encode()).hexdigest()
    return oid, f"version https://git-lfs.github.com/spec/v1\noid sha256:{oid}\nsize {len(content)}\n"


def module(number: int) -> str:
    return f"{FOLDER}m{number % MODULES}"


def _text(path: str, edit: int | None = None, word: str = "") -> str:
    return "".join(f"{word if line == edit else path} {line}\n" for line in range(12))


def founded() -> Files:
    paths = [module(number) + end for number in range(MODULES) for end in ("/a", "/b", ".lock", ".list")]
    return {path: _text(path) for path in paths}


def reworkings(folder: str, word: str) -> dict[str, Files]:
    """`word` tells one author's text and new names from another's."""
    a, b = f"{folder}/a", f"{folder}/b"
    lock, roll = f"{folder}.lock", f"{folder}.list"
    return {
        "lock top": {lock: _text(lock, 1, word)},
        "lock bottom": {lock: _text(lock, 10, word)},
        "list": {roll: _text(roll, 1, word)},
        "edit top": {a: _text(a, 1, word)},
        "edit bottom": {a: _text(a, 10, word)},
        "chmod": {a: Executable(_text(a))},
        "delete": {a: None},
        "delete other": {b: None},
        "delete folder": {a: None, b: None},
        "rename": {a: None, f"{a}-{word}": _text(a)},
        "rename and edit": {a: None, f"{a}-{word}": _text(a, 5, word)},
        "rename folder": {a: None, b: None, f"{folder}-{word}/a": _text(a), f"{folder}-{word}/b": _text(b)},
        "add": {f"{folder}/{word}": word},
        "add alike": {f"{folder}/new": "the same from everyone"},
        "add folder": {f"{folder}/new/deep/{word}": word},
        "file to folder": {a: None, f"{a}/inner": word},
    }


# Two reworkings of one module from the same base. Several touch no path in common, and still interact.
PAIRS = [
    ("edit top", "edit bottom"),
    ("edit top", "edit top"),
    ("lock top", "lock bottom"),
    ("list", "list"),
    ("edit top", "chmod"),
    ("edit top", "delete"),
    ("edit top", "delete other"),
    ("edit top", "rename"),
    ("edit bottom", "rename and edit"),
    ("edit top", "rename folder"),
    ("edit top", "file to folder"),
    ("delete", "delete"),
    ("delete", "delete other"),
    ("delete", "rename"),
    ("rename", "rename"),
    ("rename", "add"),
    ("add", "delete folder"),
    ("add", "rename folder"),
    ("add folder", "rename folder"),
    ("add folder", "add folder"),
    ("add alike", "add alike"),
    ("add alike", "add folder"),
]
