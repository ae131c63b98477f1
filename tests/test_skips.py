"""In CI a missing tool fails the run, and no mark hides a broken test."""

import ast
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

SKIPS = {
    "in a test": "def test_it(): pytest.skip('needs ssh')",
    "by a mark": "@pytest.mark.skipif(True, reason='needs ssh')\ndef test_it(): pass",
    "of a module": "pytest.importorskip('no_such_tool')",
    "of an expected failure": "@pytest.mark.xfail(strict=True)\ndef test_it(): pytest.skip('needs ssh')",
}
ALLOWED = """
@pytest.mark.skipif(True, reason='only root can mount')
def test_as_root(): pass

@pytest.mark.xfail(strict=True)
def test_known_issue(): assert False
"""


def run_suite(folder: Path, source: str, ci: str) -> subprocess.CompletedProcess:
    shutil.copy(Path(__file__).with_name("conftest.py"), folder)
    (folder / "test_passing.py").write_text("def test_passing(): pass")
    (folder / "test_sample.py").write_text(f"import pytest\n{source}")
    environment = os.environ | {"CI": ci, "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    command = [sys.executable, "-m", "pytest", "--confcutdir=.", "--basetemp=temporary"]
    return subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)


@pytest.mark.parametrize("source", SKIPS.values(), ids=SKIPS)
def test_a_skip_fails_the_run_only_in_ci(tmp_path, source):
    assert run_suite(tmp_path, source, ci="").returncode == 0
    in_ci = run_suite(tmp_path, source, ci="true")
    assert in_ci.returncode and "CI skips nothing" in in_ci.stdout


def test_ci_still_allows_an_expected_failure_and_a_skip_for_not_being_root(tmp_path):
    in_ci = run_suite(tmp_path, ALLOWED, ci="true")
    assert in_ci.returncode == 0 and "1 passed, 1 skipped, 1 xfailed" in in_ci.stdout


def test_each_expected_failure_is_strict_and_names_its_error():
    """Or else a mistake in its set-up would pass for the bug."""
    lax = [
        f"{path}:{node.lineno}"
        for path in Path(__file__).parent.rglob("*.py")
        if "mark.xfail" in (source := path.read_text())
        for node in ast.walk(ast.parse(source))
        if isinstance(node, ast.Call) and ast.unparse(node.func) == "pytest.mark.xfail"
        if not {"strict", "raises"} <= {keyword.arg for keyword in node.keywords}
    ]
    assert not lax
