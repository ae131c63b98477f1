"""Who may import whom. Imports inside functions count, and so do those made through another module."""

import ast
from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path

import pytest

SOURCE = Path(__file__).parent.parent / "src"
FILES = {
    ".".join(path.relative_to(SOURCE).with_suffix("").parts).removesuffix(".__init__"): path
    for path in SOURCE.rglob("*.py")
}
OBSERVERS = ("tollgate.lab", "tollgate.audit")
OBSERVER_COMMANDS = tuple(f"tollgate.cli.{name}" for name in ("audit", "bench", "demo", "sim"))
PURE = ("tollgate.core", "tollgate.policy")
# No clock, randomness, file, socket or thread.
PURE_LIBRARIES = (
    *("__future__", "abc", "array", "bisect", "collections", "contextlib", "copy", "dataclasses", "enum"),
    *("fnmatch", "functools", "hashlib", "heapq", "itertools", "math", "msgspec", "operator", "re"),
    *("numpy", "statistics", "threadpoolctl", "typing"),
)


def within(name: str, packages: Iterable[str]) -> bool:
    return any(name == package or name.startswith(f"{package}.") for package in packages)


def imported_by(source: str, package: str) -> Iterator[str]:
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            above = package.rsplit(".", node.level - 1)[0] if node.level else None
            base = ".".join(filter(None, [above, node.module]))
            yield from (
                f"{base}.{each.name}" if f"{base}.{each.name}" in FILES else base for each in node.names
            )


@cache
def imports(module: str) -> frozenset[str]:
    path = FILES[module]
    return frozenset(imported_by(path.read_text(), ".".join(path.parent.relative_to(SOURCE).parts)))


def edges_from(*packages: str) -> set[tuple[str, str]]:
    """Every (importer, imported) that can be reached from the modules of `packages`."""
    reached = [module for module in FILES if within(module, packages)]
    assert reached
    for module in reached:
        reached += sorted(imports(module) & FILES.keys() - set(reached))
    return {(module, name) for module in reached for name in imports(module)}


def test_the_gate_never_imports_the_lab_or_the_audit():
    gate = [module for module in FILES if not within(module, OBSERVERS + OBSERVER_COMMANDS)]
    assert not {
        (module, name)
        for module in gate
        for name in imports(module)
        if within(name, OBSERVERS + OBSERVER_COMMANDS)
    }


def test_the_core_and_the_policies_import_no_input_or_output():
    allowed = (
        *PURE,
        *PURE_LIBRARIES,
        "tollgate.errors",
        "tollgate.config",
        "tollgate.reasons",
        "tollgate.views",
    )
    edges = {(module, name) for module, name in edges_from(*PURE) if module != "tollgate.config"}
    assert not {(module, name) for module, name in edges if not within(name, allowed)}


def test_the_audit_shares_no_decision_code_with_the_gate():
    deciders = (*PURE, "tollgate.coordinator", "tollgate.git", "tollgate.pool", "tollgate.lab")
    assert not {(module, name) for module, name in edges_from("tollgate.audit") if within(name, deciders)}


@pytest.mark.parametrize(
    "source",
    [
        "import tollgate.lab.truth",
        "from tollgate import lab",
        "from ..lab import truth",
        "def late():\n    from tollgate.lab.truth import Truth",
    ],
)
def test_each_way_to_write_an_import_is_seen(source):
    assert [within(name, OBSERVERS) for name in imported_by(source, "tollgate.core")] == [True]
