"""Runs real tools in each design of a job's home, beside a neighbour. It needs no network.

    python -m pytest -qs experiments/job_homes.py
    unshare --map-user=1000 --map-group=1000 python -m pytest -qs experiments/job_homes.py

It prints `ok`, `FAILS`, or `alone` for a job that would start again with the machine to itself.
"""

import asyncio
import shutil
import sys
import tempfile
import zipfile
from pathlib import Path

import pytest

from tests.pool.rig import until
from tests.worker.jobs import start
from tollgate.worker.runner import Disturbed
from tollgate.worker.sandbox import sandbox
from tollgate.worker.sandbox.mounts import Access

WHEEL = "--no-index --find-links $OUTSIDE/.. lint"
NPM = """mkdir p; echo '{"name":"p","version":"1.0.0","bin":"p"}' > p/package.json; echo '#!/bin/sh' > p/p
npm pack --silent ./p; """
GO = "go mod init p; echo 'package main; func main() {}' > p.go; "
CARGO = "cargo new -q --vcs none p; cd p; "
JOBS = {
    "pip, in a venv of the checkout": ("pip", f"{sys.executable} -m venv v; v/bin/pip install {WHEEL}"),
    "pip, in a venv of the home": ("pip", f"{sys.executable} -m venv ~/v; ~/v/bin/pip install {WHEEL}"),
    "pip --user, over an old release": ("pip", f"$BASE_PYTHON -m pip install --user --force {WHEEL}"),
    "uv, in a venv of the checkout": ("uv", f"uv venv -p $BASE_PYTHON; uv pip install {WHEEL}"),
    "uv tool install": ("uv", f"uv tool install -p $BASE_PYTHON {WHEEL}; ~/.local/bin/lint"),
    "npm install": ("npm", NPM + "echo {} > package.json; npm install --offline ./p-1.0.0.tgz"),
    "npm install -g": ("npm", NPM + "npm install --offline -g --prefix ~/.local ./p-1.0.0.tgz"),
    "npm config set": ("npm", "npm config set fund false"),
    "npm reads the account's settings": ("npm", 'test "$(npm config get tag)" = mine'),
    "git clone of a mirror in ~/.cache": ("git", "git clone ~/.cache/mirror a"),
    "git clone --local of it": ("git", "git clone --local ~/.cache/mirror a"),
    "git clone into the home": ("git", "git clone ~/.cache/mirror ~/src; git config --global a.b c"),
    "go test": ("go", GO + "go vet; go test"),
    "go install": ("go", GO + "go install"),
    "go env -w": ("go", "go env -w CGO_ENABLED=0"),
    "cargo test": ("cargo", CARGO + "cargo test --offline"),
    "cargo install": ("cargo", CARGO + "cargo install --offline --path ."),
    "java writes in its home": ("java",
        "echo 'class A { public static void main(String[] a) throws Exception {"
        ' var p = java.util.prefs.Preferences.userRoot(); p.put("a", "b"); p.flush(); } }\' > A.java;'
        " java -Duser.home=$OUTSIDE/../home A.java"),
    "cp -al from ~/.cache": ("cp", "cp -al ~/.cache/mirror a"),
    "mv of an old folder of the home": ("mv", "mv ~/old/lib ~/old/new"),
    "a lock by mkdir": ("mkdir", "mkdir ~/db.lock; sleep 1; rmdir ~/db.lock"),
    "a lock of another name": ("mkdir", "mkdir ~/busy; sleep 1; rmdir ~/busy"),
}  # fmt: skip


def read_only(mounts, user):
    """But for ~/.cache, ~/.npm and the like, and for the folders on PATH."""
    mounts.allow(Access.READ, [Path.home()])
    mounts.allow(Access.WRITE, [Path.home() / name for name in (".cache", ".npm", "go/pkg")])


DESIGNS = {
    "real": (lambda mounts, user: None, ""),
    "read-only": (read_only, ""),
    "another HOME": (read_only, "cp -a ~/.cache ~/old $OUTSIDE; HOME=$OUTSIDE; "),
    "own copy": (sandbox.give_own_home, ""),
}


async def make_home(folder, monkeypatch):
    for name in (".cache", ".npm", "go/pkg", ".local/bin", "old/lib"):
        (folder / "home" / name).mkdir(parents=True)
    (folder / "home/.npmrc").write_text("tag=mine\n")
    monkeypatch.setenv("HOME", str(folder / "home"))
    monkeypatch.setenv("PATH", f"{folder}/home/.local/bin", prepend=":")
    monkeypatch.setenv("BASE_PYTHON", f"{sys.base_prefix}/bin/python3")
    monkeypatch.setattr(tempfile, "tempdir", tempfile.mkdtemp(dir=folder))
    with zipfile.ZipFile(folder / "lint-1-py3-none-any.whl", "w") as wheel:
        wheel.writestr("lint/__init__.py", "def main(): pass\n")
        for name, text in {
            "METADATA": "Metadata-Version: 2.1\nName: lint\nVersion: 1\n",
            "WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
            "entry_points.txt": "[console_scripts]\nlint = lint:main\n",
            "RECORD": "",
        }.items():
            wheel.writestr(f"lint-1.dist-info/{name}", text)
    made = await asyncio.create_subprocess_shell(
        f"$BASE_PYTHON -m pip install -qqq --user --no-index --find-links {folder} lint;"
        "rm ~/.local/bin/lint; git init -q ~/.cache/mirror; cd ~/.cache/mirror;"
        "git -c user.name=a -c user.email=a@b commit -qm x --allow-empty"
    )
    await made.wait()


@pytest.mark.parametrize("name", JOBS)
async def test_tool(tmp_path, monkeypatch, name):
    tool, command = JOBS[name]
    if not shutil.which(tool):
        pytest.skip(f"needs {tool}")
    row = []
    for design, (furnish_home, first) in DESIGNS.items():
        with monkeypatch.context() as patch:
            await make_home(folder := tmp_path / design.replace(" ", "-"), patch)
            patch.setattr(sandbox, "give_own_home", furnish_home)
            neighbour, output = start(folder / "neighbour", "echo; sleep 600")
            await until(output.__len__)
            try:
                passed = (await start(folder / "job", f"set -e; {first}{command}")[0]).passed
                row.append(f"{design}: {'ok' if passed else 'FAILS'}")
            except Disturbed:
                row.append(f"{design}: alone")
            neighbour.cancel()
            await asyncio.wait([neighbour])
    print(f"\n{name:36}", " | ".join(row))
