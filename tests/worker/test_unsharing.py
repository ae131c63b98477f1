"""Workers in different containers can have one installation and one process id, as threads do."""

import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from tollgate.worker.sandbox import programs


def test_workers_that_start_together_leave_each_installed_file_its_own_content(tmp_path, monkeypatch):
    (prefix := tmp_path / "venv").mkdir()
    names = [f"{number}.py" for number in range(300)]
    for name in names:
        (tmp_path / name).write_text(name)
        (prefix / name).hardlink_to(tmp_path / name)
    modules = {name: SimpleNamespace(__file__=str(prefix / name)) for name in names}
    python = SimpleNamespace(prefix=str(prefix), base_prefix=sys.base_prefix, modules=modules)
    monkeypatch.setattr(programs, "sys", python)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: programs.unshare_own_files(), range(8)))
    assert {each.name: each.read_text() for each in prefix.iterdir()} == {name: name for name in names}
    assert all(each.stat().st_nlink == 1 for each in prefix.iterdir())


@pytest.mark.parametrize("loaded", "abc")
def test_the_next_worker_finishes_the_copying_of_one_that_was_killed(tmp_path, monkeypatch, loaded):
    (library := tmp_path / "venv/lib").mkdir(parents=True)
    library.with_name("lib64").symlink_to("lib")
    for name in "abc":
        (tmp_path / name).touch()
        (library / name).hardlink_to(tmp_path / name)
    modules = {loaded: SimpleNamespace(__file__=f"{library}64/{loaded}")}
    python = SimpleNamespace(prefix=str(library.parent), base_prefix=sys.base_prefix, modules=modules)
    monkeypatch.setattr(programs, "sys", python)

    def copy_until_killed(file, copy):
        if sum(each.stat().st_nlink > 1 for each in library.iterdir()) == 1:
            raise SystemExit
        return shutil.copy2(file, copy)

    with monkeypatch.context() as dying, pytest.raises(SystemExit):
        dying.setattr(programs, "shutil", SimpleNamespace(copy2=copy_until_killed))
        programs.unshare_own_files()
    programs.unshare_own_files()
    assert [each.stat().st_nlink for each in library.iterdir()] == [1, 1, 1]
