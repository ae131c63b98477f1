"""Known issues of jobs that have no fix yet. See docs/known-issues.md."""

import contextlib

import pytest

from tests.worker.jobs import run_to_the_end, shell_runner
from tests.worker.test_leftovers import needs_root, small_disk
from tollgate.packs.faults import DiskFull, TreeFault

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


async def passes(folder, command, kind="chain", **options):
    return (await run_to_the_end(shell_runner(folder, command, kind=kind, **options)))[0].passed


async def test_a_second_build_skips_no_test_of_a_queue_that_is_named_after_the_tree(tmp_path):
    command = "if mkdir $OUTSIDE/taken-$TOLLGATE_TREE; then false; fi"
    assert [await passes(tmp_path, command) for _ in range(2)] == [False, False]


async def test_a_cache_that_the_worker_does_not_know_hides_no_outage_from_main(tmp_path):
    command = "cd $OUTSIDE; test -e passed || { ! test -e down && touch passed; }"
    await passes(tmp_path, command)
    (tmp_path / "down").touch()
    assert not await passes(tmp_path, command, "main")


@needs_root
async def test_a_silent_want_of_room_fails_no_change(tmp_path):
    with small_disk(tmp_path / "disk") as disk, contextlib.suppress(TreeFault, DiskFull):
        assert await passes(disk, "fallocate -l 2G large 2>&-; status=$?; rm large; exit $status")
