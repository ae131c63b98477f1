import subprocess
import sys

from tests.mutations.catalog import MUTATIONS


def test_each_mutation_matches_its_source_exactly_once():
    assert MUTATIONS
    assert [(each.file, each.name) for each in MUTATIONS if not each.matches()] == []


def test_each_mutation_leaves_code_that_can_run(tmp_path):
    """Or else a test would notice the crash, and say nothing about the check."""
    for number, each in enumerate(MUTATIONS):
        (tmp_path / f"{number}.py").write_text(each.applied())
    lint = [sys.executable, "-m", "ruff", "check", "--isolated", "--no-cache", "--select", "F821", "."]
    done = subprocess.run(lint, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
