"""Secrets that still get out. See docs/reference/known-issues.md. All of these are made up."""

import pytest

from tests.worker.jobs import run, shell_runner
from tests.worker.test_masking import masked
from tests.worker.test_sandbox import home, output_of, write  # noqa: F401
from tollgate.base.gates import Tenant

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see docs/reference/known-issues.md"
)


def test_a_fetched_secret_of_no_known_form_is_masked():
    assert b"made-up" not in masked([b"the server gave made-up-0123456789\n"])


def test_so_is_a_traced_one_whose_first_line_reads_as_a_value_and_a_command():
    assert b"battery" not in masked([b"+ DB_PASSWORD=correct horse\nbattery staple\n+ true\n"])


async def test_a_job_finds_no_login_in_an_unusual_place(tmp_path, home):  # noqa: F811
    script = write(home / ".gradle/init.gradle", 'def word = "made-up"\ncredentials { password = word }\n')
    assert "made-up" not in await output_of(tmp_path, f"cat {script}")


async def test_a_job_of_another_repository_reads_nothing_of_this_ones(tmp_path, home):  # noqa: F811
    cached = write(home / ".cache/go-build/a", "the first team's code")
    runner, output = shell_runner(tmp_path, f"cat {cached}"), bytearray()
    runner.sandbox = runner.sandbox.for_gate("other", Tenant("0123"), runner.workspace.folder)
    await run(runner, output.extend)
    assert b"the first team's code" not in output
