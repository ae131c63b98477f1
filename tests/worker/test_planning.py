"""A search of the machine's files that is stuck in a silent mount is given up, and names that mount."""

import threading

import pytest

from tollgate.packs.faults import MachineFault
from tollgate.worker.reaper.silent_mounts import silent_mount_of
from tollgate.worker.sandbox import planning


async def test_a_stuck_search_is_the_machines_fault(monkeypatch):
    monkeypatch.setattr(planning, "STUCK_SECONDS", 0.01)
    monkeypatch.setattr(planning, "silent_mounts", lambda: {"/mnt/archive"})
    answer = threading.Event()
    with pytest.raises(MachineFault, match="/mnt/archive does not answer"):
        await planning.unless_stuck(answer.wait)
    answer.set()


def test_a_path_leads_into_a_mount_through_any_links(tmp_path):
    silent = {point := str(tmp_path / "archive")}
    (tmp_path / "home").mkdir()
    for name, target in {"near": "../archive/old", "far": tmp_path / "home/near", "loop": "loop"}.items():
        (tmp_path / "home" / name).symlink_to(target)
    paths = ("archive", "home/near", "home/far/file", "home/loop", "archives", "home")
    assert [silent_mount_of(tmp_path / path, silent) for path in paths] == [point] * 3 + [None] * 3
