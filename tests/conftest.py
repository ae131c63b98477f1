import atexit
import os
import shutil
import tempfile
from pathlib import Path

import pytest

from tollgate.local import ports

# Gates are remembered there for as long as their tokens exist, and each slows the start of every job.
STATE = os.environ["XDG_STATE_HOME"] = tempfile.mkdtemp(prefix="tollgate-state-")
atexit.register(shutil.rmtree, STATE, ignore_errors=True)
# Some tests change the temporary folder, or run pytest as another account. A second cursor would skip the
# ports in use, and so arrive at those that the first hands out next.
PORT_CURSOR = Path(os.environ.setdefault("TESTS_PORT_CURSOR", str(ports.cursor_file())))
ports.cursor_file = lambda: PORT_CURSOR


@pytest.fixture(autouse=True)
def forget_earlier_gates():
    for listing in Path(STATE).glob("tollgate/private/*"):
        listing.unlink(missing_ok=True)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return fail_a_skip_in_ci((yield))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report():
    return fail_a_skip_in_ci((yield))


def fail_a_skip_in_ci(report):
    """Or else a machine that lacks a tool would pass without the tests that use it."""
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        reason = report.longrepr[2].removeprefix("Skipped: ")
        if not reason.startswith("only root can"):
            report.outcome, report.longrepr = "failed", f"CI skips nothing, and this test can't run: {reason}"
    return report
