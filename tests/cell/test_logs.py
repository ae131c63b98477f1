import os
import shutil
import time
from types import SimpleNamespace

import pytest

from tollgate.base.config import Retention
from tollgate.cell.logs import BLOCK_BYTES, LogStore


def write_logs(folder, ages_in_days):
    for build, days in enumerate(ages_in_days):
        path = folder / str(build) / f"{build}.0.w.log"
        path.parent.mkdir()
        path.write_bytes(b"x" * BLOCK_BYTES)
        os.utime(path, (0, time.time() - days * 86400))


def test_logs_past_their_age_go_with_their_folders(tmp_path):
    write_logs(tmp_path, [20, 13, 15, 0])
    LogStore(tmp_path, Retention(log_days=14), None).sweep()
    assert sorted(path.name for path in tmp_path.iterdir()) == ["1", "3"]


def test_the_oldest_logs_go_when_the_cell_is_over_its_budget(tmp_path):
    write_logs(tmp_path, [4, 1, 3, 2])
    LogStore(tmp_path, Retention(log_bytes_per_cell=5 * BLOCK_BYTES), None).sweep()
    assert sorted(path.name for path in tmp_path.iterdir()) == ["1", "3"]


@pytest.mark.parametrize(("disk_blocks", "left"), [(20, ["1", "2", "3"]), (2000, ["0", "1", "2", "3"])])
def test_a_full_disk_costs_the_oldest_logs_only_if_logs_fill_it(tmp_path, monkeypatch, disk_blocks, left):
    write_logs(tmp_path, [4, 1, 3, 2])
    monkeypatch.setattr(
        shutil, "disk_usage", lambda _: SimpleNamespace(total=disk_blocks * BLOCK_BYTES, free=0)
    )
    LogStore(tmp_path, Retention(), None).sweep()
    assert sorted(path.name for path in tmp_path.iterdir()) == left
