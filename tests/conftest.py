import atexit
import contextlib
import itertools
import os
import shutil
import sys
import tempfile
from collections import deque
from pathlib import Path

import pytest
from msgspec.structs import replace

from tollgate.core import gate
from tollgate.core.thresholds import THRESHOLDS
from tollgate.local import ports
from tollgate.worker.reaper.host_lock import HOST_LOCK_VARIABLE

# Gates are remembered there for as long as their tokens exist, and each slows the start of every job.
STATE = os.environ["XDG_STATE_HOME"] = tempfile.mkdtemp(prefix="tollgate-state-")
atexit.register(shutil.rmtree, STATE, ignore_errors=True)
# For gates that outlast one test.
os.environ[HOST_LOCK_VARIABLE] = STATE
# For each of the thousands of processes that tests start. See journal/suite-time.md.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
# Importing aiohttp parses this bundle twice. OpenSSL still finds each authority in the system's folder.
os.environ["SSL_CERT_FILE"] = os.devnull
# Some tests change the temporary folder, or run pytest as another account. A second cursor would skip the
# ports in use, and so arrive at those that the first hands out next.
PORT_CURSOR = Path(os.environ.setdefault("TESTS_PORT_CURSOR", str(ports.cursor_file())))
ports.cursor_file = lambda: PORT_CURSOR

# These hold tests of a minute or so, and those of ten seconds or so. A missing name only costs time.
LONGEST = (
    "tests/benchmarks/test_smallest_runs.py",
    *(f"tests/cluster/test_{name}.py" for name in ("checkouts", "installation", "progress", "recipes")),
    *(
        f"tests/forge/test_{name}.py"
        for name in ("actions", "clearance", "independent_check", "random_stacks")
    ),
    "tests/lab/test_bench.py",
    "tests/simulation/test_slow_origin.py",
)
LONG = (
    *(f"tests/{name}/" for name in ("cluster", "forge", "lab", "policy", "pool", "simulation")),
    "tests/worker/test_like_a_clone.py",
)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Each runner begins with an equal part of the long tests, so that the run ends on short ones.

    Runners get equal numbers of tests, in order, and take from the end of the longest list once they are
    idle. Side by side, the long tests would go to a few runners, and be shared out last.
    """
    runners = getattr(config, "workerinput", {}).get("workercount", 1)
    if runners == 1:
        return
    longest, alone, sharing, short = [], [], [], []
    for item in items:
        if not item.nodeid.startswith(LONGEST + LONG):
            short.append(item)
        elif shares_a_fixture(item):
            sharing.append(item)
        else:
            (longest if item.nodeid.startswith(LONGEST) else alone).append(item)
    dealt, others = [], iter(short)
    for runner in range(runners):
        first, end = (len(sharing) * each // runners for each in (runner, runner + 1))
        groups = deque([*([each] for each in alone[runner::runners]), sharing[first:end]])
        # Each starts in another folder, so that tests that compute run beside tests that wait.
        groups.rotate(len(groups) * runner // runners)
        own = [*longest[runner::runners], *itertools.chain(*groups)]
        share = (len(items) - len(dealt)) // (runners - runner)
        dealt += [*own, *itertools.islice(others, max(0, share - len(own)))]
    dealt += others
    assert len(dealt) == len(items) and set(dealt) == set(items)
    items[:] = dealt


def shares_a_fixture(item):
    """Such neighbours stay together, or each would start a gate of its own."""
    return any(found[-1].scope == "module" for found in item._fixtureinfo.name2fixturedefs.values())


@pytest.fixture
def quick_appeals(monkeypatch):
    """For leaders in this process. A failed tree is built again every half second, for half a minute."""
    rounds = tuple(range(1, 60))
    thresholds = replace(
        THRESHOLDS, least_run_seconds=0.5, assumed_run_seconds=0.5, rebuild_after_runs=rounds
    )
    monkeypatch.setattr(gate, "THRESHOLDS", replace(thresholds, last_rebuild_seconds=30.0))


@pytest.fixture(autouse=True, scope="session")
def own_temporary_folder(tmp_path_factory):
    """Gates list their private files there, and every job would have to hide those of other runners."""
    shared = tmp_path_factory.getbasetemp()
    with (
        tempfile.TemporaryDirectory(prefix="t", ignore_cleanup_errors=True) as folder,
        pytest.MonkeyPatch.context() as patch,
    ):
        Path(folder).chmod(0o1777)
        # For the gates that tests start. Another account can't link it.
        with contextlib.suppress(OSError):
            PORT_CURSOR.touch(0o600)
            Path(folder, PORT_CURSOR.name).hardlink_to(PORT_CURSOR)
        patch.setenv("TMPDIR", folder)
        # Tests talk to their jobs through files.
        patch.setenv("TOLLGATE_SHOW", str(shared))
        # It has copied the environment at its import.
        if harness := sys.modules.get("tests.cluster.harness"):
            patch.setitem(harness.ENVIRONMENT, "TOLLGATE_SHOW", str(shared))
        patch.setattr(tempfile, "tempdir", folder)
        yield


@pytest.fixture(autouse=True)
def own_host(monkeypatch):
    """A job that runs alone would wait for those of other tests, and hold them up."""
    with tempfile.TemporaryDirectory(prefix="host") as folder:
        Path(folder).chmod(0o755)
        monkeypatch.setenv(HOST_LOCK_VARIABLE, folder)
        yield


@pytest.fixture
def separate_hosts(own_host, monkeypatch):
    """Each worker process that the test starts is a host of its own, even for jobs that are not sealed."""
    monkeypatch.setenv(HOST_LOCK_VARIABLE, "/proc/self")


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
