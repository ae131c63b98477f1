"""Known issues of jobs that have no fix yet. See docs/reference/known-issues.md."""

import uuid

import pytest

from tests.worker.jobs import run_to_the_end, shell_runner

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md"
)


async def passes(folder, command, kind="chain", **options):
    return (await run_to_the_end(shell_runner(folder, command, kind=kind, **options)))[0].passed


async def test_a_second_build_skips_no_test_of_a_queue_that_is_named_after_the_tree(tmp_path):
    command = "if mkdir $OUTSIDE/taken-$TOLLGATE_TREE; then false; fi"
    assert [await passes(tmp_path, command) for _ in range(2)] == [False, False]


async def test_a_job_that_is_not_sealed_finds_nothing_that_an_earlier_one_left(tmp_path):
    command = f"mkdir $TMPDIR/built-{uuid.uuid4().hex}"
    assert [await passes(tmp_path, command, sealed=False) for _ in range(2)] == [True, True]
