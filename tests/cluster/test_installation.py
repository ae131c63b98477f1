"""The package works when installed as a user would, away from the checkout."""

import sys

import pytest

from tests.cluster.harness import ROOT, run


@pytest.mark.timeout(900)
@pytest.mark.parametrize("source", ["wheel", "git"])
def test_an_installed_package_plays_the_demo(tmp_path, source):
    if source == "wheel":
        run([sys.executable, "-m", "pip", "wheel", "--no-deps", "--wheel-dir", tmp_path, ROOT])
        (package,) = tmp_path.glob("tollgate-*.whl")
    else:
        package = f"git+{ROOT.as_uri()}"
    run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "venv"])
    programs = tmp_path / "venv" / "bin"
    pip = [sys.executable, "-m", "pip", "--python", programs / "python"]
    run([*pip, "install", "--no-compile", "--constraint", ROOT / "constraints.txt", package])

    demo = run([programs / "tollgate", "demo"], cwd=tmp_path)

    assert "violations" in demo.stdout and "A real shell job ran" in demo.stdout
    assert list(programs.parent.glob("lib/*/site-packages/tollgate/worker/shell/pytest_plugin.py"))
    run([programs / "tollgate", "init", "--dir", "etc", "--repo", "repo.git", "--job", "true"], cwd=tmp_path)
    assert (tmp_path / "etc" / "tollgate.toml").exists()
