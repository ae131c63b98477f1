"""A real project, and a commit on it for each approval of a workload. `real_suite.py` plays them.

The project is dogpile.cache, from PyPI. Its tests mostly sleep, so that a hundred runs fit on one machine.
"""

import ast
import hashlib
import itertools
import random
import subprocess
import sys
import tarfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from tollgate.audit.shell import Git
from tollgate.base.errors import TollgateError
from tollgate.lab.workloads.workload import Approve, Defect, Header, Workload

PROJECT, SDIST = "dogpile.cache==1.5.0", "dogpile_cache-1.5.0"
SDIST_SHA256 = "849c5573c9a38f155cd4173103c702b637ede0361c12e864876877d0cd125eec"
REQUIREMENTS = (
    *("pytest==9.2.0", "pytest-xdist==3.9.0", "pytest-randomly==5.1.0"),
    *("decorator==5.3.2", "stevedore==5.10.0", "Mako==1.4.3"),
)
# It leaves out the tests that need a server, and 15 that take up to 70 s each.
PYTEST = (
    "-m pytest -n 3 -p no:cacheprovider -k 'not ConcurrencyTest and not threaded_get_multi'"
    " --ignore-glob '*redis*' --ignore-glob '*valkey*' --ignore-glob '*memcached*' tests"
)
SETTINGS = "dogpile/settings.py"
# Functions that the tests run, from once to in nearly every test. Each planted change takes the next.
TESTED = {
    "cache/util.py": "kwarg_function_key_generator function_multi_key_generator sha1_mangle_key",
    "cache/region.py": "configure_from_config get_or_create_multi set_multi delete_multi get_or_create"
    " cache_multi_on_arguments get_value_metadata key_is_locked actual_backend cache_on_arguments"
    " wrap delete set",
    "cache/backends/memory.py": "get_multi set_multi delete delete_multi",
    "cache/backends/file.py": "get_serialized_multi set_serialized_multi delete delete_multi",
    "cache/backends/null.py": "get_multi set_multi delete",
    "cache/proxy.py": "wrap delete_multi set_serialized",
    "util/langhelpers.py": "coerce_string_conf",
}
# One change in so many is of each kind. A pair or a need takes a second change, shortly before it.
ONE_IN = {"break": 45, "import error": 150, "pair": 120, "need": 150}
MOST_CHANGES, PARTNER_DISTANCE, FLAKE_RATE = 600, 30, 0.05
FLAKY_TEST = f"""import secrets


def test_lucky():
    assert secrets.randbelow(100) >= {FLAKE_RATE * 100:.0f}
"""


class Splice(NamedTuple):
    """Puts `text` in place of so many lines of a file. Lines count from 0."""

    path: str
    line: int
    removed: int
    text: str


def install(folder: Path) -> Path:
    """Makes a Python that can run the tests, with the project's source beside it. Returns that Python."""
    python, archive = folder / "venv/bin/python", folder / f"{SDIST}.tar.gz"
    if not archive.exists():
        pip = [python, "-m", "pip", "--quiet", "--disable-pip-version-check"]
        subprocess.run([sys.executable, "-m", "venv", folder / "venv"], check=True)
        subprocess.run([*pip, "install", *REQUIREMENTS], check=True)
        source_only = ["--no-deps", "--no-binary", PROJECT.partition("=")[0]]
        subprocess.run([*pip, "download", *source_only, "--dest", folder, PROJECT], check=True)
    if hashlib.sha256(archive.read_bytes()).hexdigest() != SDIST_SHA256:
        raise TollgateError(f"{archive} is not the release that this benchmark was written for")
    return python


def read_project(folder: Path) -> dict[str, bytes]:
    with tarfile.open(folder / f"{SDIST}.tar.gz") as archive:
        members = (member for member in archive if member.isfile())
        files = {each.name.partition("/")[2]: archive.extractfile(each).read() for each in members}
    # As released, the processes of one run would share a database file, and most runs would fail.
    shared = "tests/cache/test_dbm_backend.py"
    files[shared] = files[shared].replace(b"% sys.hexversion", b"% os.getpid()")
    # Two lines for each change: a constant that nothing uses, and a place for a new one.
    files[SETTINGS] = "".join(f"OLD_{n} = {n}\n\n# Place {n}.\n\n" for n in range(MOST_CHANGES)).encode()
    return files


class Day:
    """The changes, as splices and as a workload. The workload only says when they come, and what is wrong."""

    def __init__(self, files: dict[str, bytes], changes: int, per_second: float, header: Header) -> None:
        chance = random.Random(header.seed)
        self._tested = [
            _first_statement(files, f"dogpile/{path}", name)
            for path, names in TESTED.items()
            for name in names.split()
        ]
        refactorings = list(_refactorings(files, self._tested))
        chance.shuffle(self._tested)
        self.splices = {number: [each] for number, each in enumerate(chance.sample(refactorings, changes))}
        self.kinds: dict[int, str] = {}
        self._defects: dict[int, Defect] = {}
        kinds = ["hang", *(kind for kind, one_in in ONE_IN.items() for _ in range(max(1, changes // one_in)))]
        # Planted changes have odd numbers and their partners even ones, so that no change has two parts.
        self._plant("flaky test", 1, 0)
        numbers = sorted(chance.sample(range(3, changes, 2), len(kinds)))
        chance.shuffle(kinds)
        partners: set[int] = set()
        for kind, number in zip(kinds, numbers, strict=True):
            before = set(range(number - 1, max(-1, number - PARTNER_DISTANCE), -2)) - partners
            partners.add(partner := chance.choice(sorted(before)))
            self._plant(kind, number, partner)
        times = itertools.accumulate(chance.expovariate(per_second) for _ in range(changes))
        self.workload = Workload(header, tuple(map(self._approval, range(changes), times)))

    def _approval(self, number: int, at: float) -> Approve:
        defects = (self._defects[number],) if number in self._defects else ()
        return Approve(
            at=at, id=f"c{number}", author=f"a{number % 40}", edits=((number, 0, 0),), defects=defects
        )

    def _plant(self, kind: str, number: int, partner: int) -> None:
        self.kinds[number], truth = kind, {}

        def begin_a_function_with(statement: str) -> Splice:
            place = self._tested.pop()
            return place._replace(text=f"{place.text}{statement}\n")

        match kind:
            case "break":
                splice = begin_a_function_with("check_arguments()")
            case "import error":
                splice, truth = (
                    Splice(self._tested.pop().path, 0, 0, "import six_or_seven\n"),
                    {"kind": "build"},
                )
            case "hang":
                splice, truth = (
                    begin_a_function_with("import threading; threading.Event().wait()"),
                    {"kind": "hang"},
                )
            case "flaky test":
                splice, truth = Splice("tests/test_luck.py", 0, 0, FLAKY_TEST), {"chance": FLAKE_RATE}
            case "pair":
                # The partner removes a constant that nothing uses, and this change begins to use it.
                self.splices[partner].append(Splice(SETTINGS, 4 * number, 1, ""))
                splice = begin_a_function_with(f"from dogpile.settings import OLD_{number}")
                truth = {"with_": (f"c{partner}",)}
            case _:
                self.splices[partner].append(Splice(SETTINGS, 4 * number + 2, 1, f"NEW_{number} = 0\n"))
                splice = begin_a_function_with(f"from dogpile.settings import NEW_{number}")
                truth = {"unless": (f"c{partner}",)}
        self.splices[number] = [splice]
        self._defects[number] = Defect(test=splice.path, at=0.5, **truth)


def _functions(source: bytes) -> Iterator[ast.FunctionDef]:
    return (node for node in ast.walk(ast.parse(source)) if isinstance(node, ast.FunctionDef))


def _first_statement(files: dict[str, bytes], path: str, name: str) -> Splice:
    """The place before it, with its indentation as the text."""
    function = next(each for each in _functions(files[path]) if each.name == name)
    first = function.body[ast.get_docstring(function) is not None]
    return Splice(path, first.lineno - 1, 0, " " * first.col_offset)


def _refactorings(files: dict[str, bytes], reserved: list[Splice]) -> Iterator[Splice]:
    """Each gives a name to a value that is returned or assigned. No two touch, so they never conflict."""
    for path in sorted(
        path for path in files if path.endswith(".py") and path.startswith(("dogpile", "tests"))
    ):
        lines = files[path].decode().split("\n")
        taken = {splice.line for splice in reserved if splice.path == path}
        for node in (node for function in _functions(files[path]) for node in ast.walk(function)):
            if not isinstance(node, ast.Return | ast.Assign) or node.value is None:
                continue
            number, value = node.lineno - 1, node.value
            line, indent, name = lines[number], " " * node.col_offset, f"value_{number}"
            alone = node.end_lineno == node.lineno and line.startswith(indent) and line.isascii()
            if alone and taken.isdisjoint(range(number - 2, number + 3)):
                taken.add(number)
                named = f"{indent}{name} = {line[value.col_offset : value.end_col_offset]}\n"
                yield Splice(
                    path,
                    number,
                    1,
                    f"{named}{line[: value.col_offset]}{name}{line[value.end_col_offset :]}\n",
                )


class Edited:
    """The origin, with a commit for each change. The load driver takes it for a workload's repository."""

    def __init__(self, folder: Path, files: dict[str, bytes], day: Day) -> None:
        self.workload, self.git = day.workload, Git.create(folder)
        stream = _commit("refs/heads/main", "The release", files)
        for number, splices in day.splices.items():
            edited = {}
            for path, line, removed, text in splices:
                lines = files.get(path, b"").splitlines(keepends=True)
                edited[path] = b"".join([*lines[:line], text.encode(), *lines[line + removed :]])
            stream += _commit(f"refs/changes/c{number}", f"c{number}", edited, "from refs/heads/main\n")
        self.git.run("fast-import", "--quiet", feed=stream)
        listing = self.git.lines("for-each-ref", "--format=%(refname:lstrip=2) %(objectname)", "refs/changes")
        self.commits = dict(line.split() for line in listing)


def _commit(ref: str, title: str, files: dict[str, bytes], parent: str = "") -> bytes:
    head = (
        f"commit {ref}\ncommitter author <author@example.com> 0 +0000\ndata {len(title)}\n{title}\n{parent}"
    )
    return head.encode() + b"".join(
        b"M 100644 inline %s\ndata %d\n%s\n" % (path.encode(), len(data), data)
        for path, data in files.items()
    )
