"""What one job leaves outside its checkout should not reach the next, but its locks must."""

import tempfile

import pytest

from tests.worker.jobs import start
from tollgate.worker.runner import Verdict
from tollgate.worker.sandbox.isolation import Isolation

SHARED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="jobs share these folders")


@SHARED
@pytest.mark.parametrize(
    ("place", "is_isolated"), [("$TMPDIR", True), ("$TMPDIR", False), ("~/.cache", True)]
)
async def test_a_job_finds_nothing_that_a_failed_one_left(tmp_path, monkeypatch, place, is_isolated):
    for name in ("tmp", "home"):
        (tmp_path / name).mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "tmp"))
    monkeypatch.setenv("TMPDIR", str(tmp_path / "tmp"))
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    isolation = Isolation(enabled=is_isolated)
    job, output = start(tmp_path, f"cd {place} && mkdir out && touch out/built && ls out; false", isolation)
    assert (await job, output) == (Verdict(False), b"built\n")
    assert await start(tmp_path, f"mkdir {place}/out", isolation)[0] == Verdict(True)
    assert not list(tmp_path.rglob("out"))


async def test_a_lock_in_the_temporary_folder_keeps_a_job_out(tmp_path):
    with tempfile.TemporaryDirectory() as lock:
        job, output = start(tmp_path, f"mkdir $TMPDIR/$(basename {lock})")
        assert await job == Verdict(False)
        assert b"File exists" in output


async def test_a_job_gets_no_tmpdir_that_its_container_would_lack(tmp_path, monkeypatch):
    monkeypatch.delenv("TMPDIR")
    job, output = start(tmp_path, "echo ${TMPDIR-unset}")
    assert (await job, output) == (Verdict(True), b"unset\n")


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("mkdir data && echo 1 > data/a && touch stamp", "test ! -e stamp || test -s data/a"),
        ("new=$(mktemp) && echo 2 > $new && mkdir other && mv $new operators", "test -s operators"),
    ],
    ids=["a stamp's folder", "an edited file"],
)
async def test_the_worker_deletes_nothing_that_a_job_may_count_on(tmp_path, monkeypatch, first, second):
    (folder := tmp_path / "tmp").mkdir()
    (folder / "operators").write_text("1")
    monkeypatch.setattr(tempfile, "tempdir", str(folder))
    monkeypatch.setenv("TMPDIR", str(folder))
    for command in (first, second):
        job, output = start(tmp_path, f"cd $TMPDIR && {command}")
        assert await job == Verdict(True), output
