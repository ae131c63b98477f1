"""Who may import whom. Imports inside functions count too."""

import ast
import graphlib
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
SOURCE = ROOT / "src"
FILES = {
    ".".join(path.relative_to(SOURCE).with_suffix("").parts).removesuffix(".__init__"): path
    for path in SOURCE.rglob("*.py")
}

# Each folder may import itself, `base`, and these. `cli` may import everything.
LAYERS = {
    "base": "",
    "core": "",
    "policy": "core",
    "runtime": "",
    "api": "core runtime",
    "store": "runtime",
    "git": "core runtime migrate",
    "migrate": "core git",
    "packs": "runtime git",
    "protocol": "core runtime packs",
    "pool": "core runtime packs protocol",
    "cell": "runtime packs protocol",
    "worker": "core runtime git packs protocol",
    "forge": "runtime api git",
    "ci": "core runtime api git pool forge",
    "dashboard": "",
    "coordinator": "core policy runtime api store git migrate packs protocol pool forge ci dashboard",
    "installation": "runtime store api protocol forge coordinator dashboard",
    "audit": "runtime api",
    "local": "runtime api store git worker forge ci",
    "lab": "core policy runtime api packs protocol pool worker audit local",
}
# Inside a folder, a part may import only those to its left. "." stands for the loose files.
PARTS = {
    "git": ". mirror merge origin",
    "packs": ". publish",
    "worker": "reaper cache checkout secrets sandbox . shell",
    "coordinator": (
        "faults storage merging restore landing status history approvals service"
        " signin webhooks leadership http ."
    ),
    "lab": "workloads sim bench verdicts",
}
FORBIDDEN = {
    # They form beliefs, and only the other modules act on them.
    **{f"policy.scouted.{name}": "core.planner" for name in ("evidence", "likelihood", "weighing", "blame")},
    # It decodes old endings, and leaves the other migrations to the coordinator.
    "git": "migrate.format_1 migrate.snapshot migrate.term",
    # It must reach no code that decides.
    "audit": "api.schemas",
    # Only the leader talks to the origin and to other servers.
    **dict.fromkeys(("worker", "cell", "pool", "protocol"), "packs.publish git.mirror git.merge git.origin"),
}
# No clock, randomness, file, socket or thread.
PURE_LIBRARIES = (
    *("__future__", "abc", "array", "bisect", "collections", "contextlib", "copy", "dataclasses", "enum"),
    *("fnmatch", "functools", "hashlib", "heapq", "itertools", "math", "msgspec", "operator", "re"),
    *("numpy", "scipy", "statistics", "typing"),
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


IMPORTS = {
    module: set(imported_by(path.read_text(), ".".join(path.parent.relative_to(SOURCE).parts)))
    for module, path in FILES.items()
}
# Between the package's own modules, without the leading "tollgate.".
EDGES = [
    (module.removeprefix("tollgate."), name.removeprefix("tollgate."))
    for module, names in IMPORTS.items()
    for name in names
    if name.startswith("tollgate.")
]


def is_allowed(module: str, imported: str) -> bool:
    layer = module.partition(".")[0]
    if layer not in ("cli", "__main__") and not within(imported, [layer, "base", *LAYERS[layer].split()]):
        return False
    for folder, listed in PARTS.items():
        if module.startswith(f"{folder}.") and imported.startswith(f"{folder}."):
            parts = listed.split()
            names = (name.removeprefix(f"{folder}.").partition(".")[0] for name in (module, imported))
            own, other = (parts.index(name if name in parts else ".") for name in names)
            if other > own:
                return False
    return not any(
        within(module, [who]) and within(imported, what.split()) for who, what in FORBIDDEN.items()
    )


def test_every_import_follows_the_layers():
    assert EDGES
    assert [edge for edge in EDGES if not is_allowed(*edge)] == []


@pytest.mark.parametrize(
    "edge",
    [
        ("coordinator.main", "lab.workloads.truth"),
        ("git.mirror.mirror", "git.origin.fence"),
        ("worker.node", "packs.publish.lfs"),
    ],
)
def test_a_wrong_import_is_refused(edge):
    assert not is_allowed(*edge)


def test_no_modules_import_each_other():
    assert set(graphlib.TopologicalSorter(IMPORTS).static_order()) >= FILES.keys()


def test_the_core_and_the_policies_import_no_input_or_output():
    pure = [module for module in FILES if within(module, ("tollgate.core", "tollgate.policy"))]
    imported = {name for module in pure for name in IMPORTS[module]}
    assert {name for name in imported if not within(name, ("tollgate", *PURE_LIBRARIES))} == set()


def test_the_reaper_imports_only_itself_and_the_standard_library():
    own = [module for module in FILES if within(module, ["tollgate.worker.reaper"])]
    imported = {name for module in own for name in IMPORTS[module]}
    assert imported
    assert {name for name in imported if not within(name, [*own, *sys.stdlib_module_names])} == set()


def test_the_independent_check_shares_no_code_with_the_gate():
    paths = list((ROOT / "verification").rglob("*.py"))
    imported = {name for path in paths for name in imported_by(path.read_text(), "verification")}
    assert imported
    assert {name for name in imported if within(name, ["tollgate"])} == set()


@pytest.mark.parametrize(
    "source",
    [
        "import tollgate.lab.workloads.truth",
        "from tollgate import lab",
        "from ..lab.workloads import truth",
        "def late():\n    from tollgate.lab.workloads.truth import Truth",
    ],
)
def test_each_way_to_write_an_import_is_seen(source):
    assert [within(name, ["tollgate.lab"]) for name in imported_by(source, "tollgate.core")] == [True]
