"""Workers in different containers can have one installation and one process id, as threads do."""

import sys
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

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
