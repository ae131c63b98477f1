"""Asks a job for named tests, and has the tool of its `test_output` run no others.

The names are users' text. A tool gets only those that can mean nothing else to it. Nothing here has to work:
a test counts only once the job's output confirms it.
"""

import re
import shlex
from collections.abc import Callable, Sequence

from tollgate.core.model import Focus
from tollgate.worker.shell.tool_files import ToolFiles, quietly

ONLY, FIRST = "TOLLGATE_ONLY_TESTS", "TOLLGATE_FIRST_TESTS"
_GRADLE_CLASSES = ".git/tollgate-test-classes"
_GRADLE_SCRIPT = f"""// Written by Tollgate. It acts only in the gate's short runs, and may be deleted.
for (def folder = gradle.startParameter.currentDir; folder; folder = folder.parentFile) {{
    def listed = new File(folder, '{_GRADLE_CLASSES}')
    if (listed.exists()) allprojects {{
        afterEvaluate {{
            tasks.withType(Test).configureEach {{
                setTestNameIncludePatterns(listed.readLines('UTF-8'))
                filter.failOnNoMatchingTests = false
                testLogging.events 'passed', 'failed'
            }}
        }}
    }}
}}"""


def variables(focus: Focus | None) -> dict[str, str]:
    """One name a line."""
    tests = [test for test in focus.tests if test.isprintable()] if focus else []
    return {FIRST if focus.then_rest else ONLY: "\n".join(tests)} if focus and tests else {}


def switches(focus: Focus | None, tool: str | None, files: ToolFiles) -> str:
    """For the job's own shell, before its command. Pytest's plugin reads the variables instead."""
    return _NARROW[tool](focus.tests, files) if focus and not focus.then_rest and tool in _NARROW else ""


def _go(tests: Sequence[str], files: ToolFiles) -> str:
    # A package is named only if none of its tests is, and any of them may be what crashed.
    wanted = f"^({'|'.join(tests)})$" if all(map(str.isidentifier, tests)) else ""
    # `go generate` has a -run too, but no -test.run.
    flags = f" -test.v -test.run={wanted}" if wanted else " -test.v"
    # The variable takes the place of the flags in Go's own file.
    usual = '$(GOTOOLCHAIN=local go env GOFLAGS 2>/dev/null || printf %s "$GOFLAGS")'
    return f'export GOFLAGS="-test.count=1 {usual}"{shlex.quote(flags)}\n'


def _bazel(tests: Sequence[str], files: ToolFiles) -> str:
    labels = [test for test in tests if re.fullmatch(r"(@[\w@.+~-]*)?//[\w/.+-]*:[\w/.+=,@~-]+", test)]
    # No setting takes targets off a command line, so the others end at once. Their results get another key.
    # From Bazel 7, a sharded test fails unless it writes that file.
    skip = ': >"${TEST_SHARD_STATUS_FILE:-/dev/null}"'
    wrapper = f"""/bin/sh -c 'case "$TEST_TARGET" in {"|".join(labels)}) exec "$@";; esac; {skip}' sh"""
    return files.for_bazel(f"test --run_under={shlex.quote(wrapper)}") if labels else ""


def _gradle(tests: Sequence[str], files: ToolFiles) -> str:
    # Whole classes, since what follows may be a display name, by which Gradle can't select.
    classes = [f"*{name}*" for test in tests if (name := test.partition(" > ")[0]).isidentifier()]
    listed = quietly([f"put {_GRADLE_CLASSES} " + shlex.quote("\n".join(classes))])
    return listed + files.for_gradle("tollgate-short-runs.gradle", _GRADLE_SCRIPT) if classes else ""


_NARROW: dict[str | None, Callable[[Sequence[str], ToolFiles], str]] = {
    "go": _go,
    "bazel": _bazel,
    "gradle": _gradle,
}
