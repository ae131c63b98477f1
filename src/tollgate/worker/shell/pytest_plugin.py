"""A pytest plugin that prints each failed test's name at once. It runs in the job's Python, of any age.

It goes on the job's PYTHONPATH in a wheel, where pytest finds it by an entry point. Unlike an option
in PYTEST_ADDOPTS, that breaks nothing when a job sets its own path, and adds nothing to `--collect-only`.
"""

import os
import sys
from typing import Any

import pytest


def pytest_configure(config: Any) -> None:
    # A run that a test has started must print what that test expects.
    if "PYTEST_CURRENT_TEST" not in os.environ and not config.option.collectonly:
        config.pluginmanager.register(FailurePrinter(config))


class FailurePrinter:
    def __init__(self, config: Any) -> None:
        self._plugins = config.pluginmanager

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_logreport(self, report: Any) -> None:
        if not report.failed:
            return
        terminal = self._plugins.getplugin("terminalreporter")
        if terminal:
            # A row of dots may be unfinished, and the output may be a pipe.
            terminal.write("\n[tollgate] FAILED " + report.nodeid + "\n")
            sys.stdout.flush()

    pytest_collectreport = pytest_runtest_logreport
