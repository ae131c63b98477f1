"""Has release 0.3.0 take inputs that end each of its terms, and keeps its data in tests/upgrade/format-3.

python -m tests.upgrade.make_poisoned PATH/TO/ITS/VENV/bin/tollgate
"""

import json
import sys
import tempfile
from pathlib import Path

from tests.cluster.harness import Project, until
from tests.upgrade.make_fixture import OldGate, fixture
from tollgate.runtime.folders import remove_folder

DEEP = "d/" * 1100


def commit(project: Project, parent: str, path: str) -> str:
    """Without a checkout, since Python can't make so deep a folder."""
    git = project.origin_git
    git("read-tree", parent)
    git("update-index", "--add", "--cacheinfo", "100644", git("rev-parse", "main:README"), path)
    made = git("commit-tree", "-p", parent, "-m", "A change", git("write-tree"))
    git("branch", f"b{made}", made)
    return made


def rewound(gate: OldGate) -> None:
    tip = gate.project.root
    for number in range(300):
        tip = commit(gate.project, tip, f"dropped-{number}")
    gate.project.origin_git("update-ref", "refs/heads/main", tip)
    for number in range(400):
        gate.api.approve(commit(gate.project, tip, f"queued-{number}"))
    gate.project.origin_git("update-ref", "refs/heads/main", gate.project.root)


def deep(gate: OldGate) -> None:
    base = commit(gate.project, gate.project.root, DEEP + "a")
    gate.project.origin_git("update-ref", "refs/heads/main", base)
    for name in "bc":
        gate.api.approve(commit(gate.project, base, DEEP + name))


def has_died(gate: OldGate) -> bool:
    log = next(node["log"] for node in gate.manifest["nodes"] if node["role"] == "coordinator")
    return (gate.folder / "gate" / log).read_text().count("the term ended in an error") > 1


def make(poison, program: str) -> None:
    gate = OldGate(3, program, Path(tempfile.mkdtemp(prefix="old-gate-")), "sqlite")
    try:
        (gate.folder / "hold-old-gate").touch()
        poison(gate)
        until(lambda: has_died(gate))
    finally:
        gate.cli("down", "--dir", gate.folder / "gate")
    (gate.kept / "answers.json").write_text(json.dumps({"changes": []}))
    gate.keep_data("sqlite")
    gate.pack(fixture(3, f"poisoned-{poison.__name__}"))
    remove_folder(gate.folder)


if __name__ == "__main__":
    for each in (rewound, deep):
        make(each, sys.argv[1])
