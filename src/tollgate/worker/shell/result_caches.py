"""Has tools run their tests in a build of main, where they would replay a result that they have kept.

Such a build tests a tree that has often passed before. A replay would hide an outage, and a good change could
then fail. But it must stay the same job as the build that it is compared with. So the switches are in each
tool's own files, which wrappers can't hide and Makefiles don't import, and not in variables such as GOFLAGS.
Only a job that moves those files itself, as its scripts show, gets a variable. See journal/same-job.md.

A short run gets the same, and must also keep no result: a whole run could replay its pass, and land a break.
"""

import re
import time
from collections.abc import Iterator
from pathlib import Path

from tollgate.worker.shell.job_scripts import lines_with
from tollgate.worker.shell.tool_files import ToolFiles, quietly, quote

# In the checkout. Jobs may look for it, since a wrapper may hide TOLLGATE_KIND.
MARKER = ".git/tollgate-run-all-tests"
# The precaution for a job that has replayed a short run.
SHORT_RUN = "short run"
# Go ignores a word of GODEBUG that it does not know, but makes it part of each result's key.
_OWN_KEY = "tollgate="
# These tools read no such file, and their variables mean nothing else.
_FORCE = "export NX_SKIP_NX_CACHE=true PANTS_TEST_FORCE=true"
# The option `--cache` beats the first. With the second, Turborepo refuses that option and runs nothing.
_TURBO_KEEPS_NOTHING = "export TURBO_CACHE=local:,remote: TURBO_REMOTE_CACHE_READ_ONLY=true"
_TURBO_REFUSES = b"Cannot set `cache` config"
# The pytest plugin prints it, and tools replay a task's output with its result.
_SHORT_RUNS_LINE = b"[tollgate] This short run leaves out"
_BAZEL_LINE = "test --nocache_test_results"
_GRADLE_SCRIPT = f"""// Written by Tollgate. It acts only in the gate's builds of main, and may be deleted.
for (def folder = gradle.startParameter.currentDir; folder; folder = folder.parentFile) {{
    if (new File(folder, '{MARKER}').exists()) gradle.startParameter.buildCacheEnabled = false
}}"""
_WORDS = (
    "GOCACHE",
    "XDG_CACHE_HOME",
    "GODEBUG",
    "GOFLAGS",
    "GRADLE_",
    "gradle.user.home",
    "gradle-user-home",
)
_MOVES_GO = re.compile(r"(GOCACHE|XDG_CACHE_HOME) *\W?[:=]")
_MOVES_GRADLE = re.compile(r"GRADLE_USER_HOME *\W?[:=]|gradle.user.home")
# It may pass them to `go build`, which has no -count.
_READS_GO_FLAGS = re.compile(r"\benv +GOFLAGS\b(?!=)")


class ShortRunSigns:
    """Finds the two lines that the gate's own switches for a short run make a job print."""

    def __init__(self) -> None:
        self.has_short_run = self.insists_on_cache = False
        self._tail = b""

    def feed(self, data: bytes) -> None:
        text = self._tail + data
        self._tail = text[-max(len(_SHORT_RUNS_LINE), len(_TURBO_REFUSES)) :]
        self.has_short_run |= _SHORT_RUNS_LINE in text
        self.insists_on_cache |= _TURBO_REFUSES in text


def switches(files: ToolFiles, command: str, *, is_short: bool) -> str:
    """For the job's own shell, before its command."""
    said = lines_with(_WORDS, command, files.checkout)
    edits = quietly([f"touch {MARKER}", *_go(files, said)])
    edits += files.for_gradle("tollgate.gradle", _GRADLE_SCRIPT) + files.for_bazel(_BAZEL_LINE)
    variables = [_FORCE, _TURBO_KEEPS_NOTHING if is_short else "export TURBO_FORCE=true"]
    if _MOVES_GO.search(said):
        variables += _own_keys_for_go(said)
    if _MOVES_GRADLE.search(said):
        variables += _extend("GRADLE_OPTS", " ", "-Dorg.gradle.caching=false", said)
    return edits + "\n".join([*variables, ""])


def _extend(name: str, separator: str, word: str, said: str) -> Iterator[str]:
    """Unless the job may have a default for it, which would then be lost in builds of main alone."""
    if not re.search(rf"\b{name} *[:?+]?=(?!.*\$\W?{name}\b)|{{{name}:?[-=][^}}]", said):
        yield f'export {name}="${{{name}:+${name}{separator}}}{word}"'


def expire_go_results(files: ToolFiles, command: str) -> str:
    """For any build of a job that does not select its tests.

    Go's key for a result leaves out the programs that the test has started. So a change that breaks only such
    a program would pass on an earlier job's result.
    """
    said = lines_with(("GODEBUG",), command, files.checkout)
    # With -trimpath, a neighbour's results have the same keys, and may come after the expiry.
    return quietly(_expire_go(files)) + "\n".join([*_own_keys_for_go(said), ""])


def _own_keys_for_go(said: str) -> Iterator[str]:
    return _extend("GODEBUG", ",", f"{_OWN_KEY}{time.time_ns()}", said)


def _go_settings(files: ToolFiles) -> Path:
    configs = files.environment.get("XDG_CONFIG_HOME") or files.home / ".config"
    return Path(files.environment.get("GOENV") or Path(configs, "go/env"))


def _expire_go(files: ToolFiles) -> Iterator[str]:
    caches = files.home / ".cache"
    yield f'setting() {{ sed -n "s/^$1=//p" {quote(_go_settings(files))} | tail -n 1; }}'
    # As `go clean -testcache` does. A wrapper may hide the variables, so each cache that Go could choose.
    chosen = Path(files.environment.get("XDG_CACHE_HOME") or caches, "go-build")
    yield f"""for cache in "$GOCACHE" "$(setting GOCACHE)" {quote(chosen)} {quote(caches / "go-build")}; do
        test -d "$cache" && put "$cache/testexpire.txt" {time.time_ns()}
    done"""


def _go(files: ToolFiles, said: str) -> Iterator[str]:
    yield from _expire_go(files)
    settings = _go_settings(files)
    if settings.is_absolute() and not _READS_GO_FLAGS.search(said) and files.launch.is_own(settings):
        # For a cache that the job chooses itself. The team's flags come last, so that their -count wins.
        yield f"""flags=$(setting GOFLAGS); mkdir -p {quote(settings.parent)}
        printf '\\nGOFLAGS=-count=1 %s\\n' "$flags" >>{quote(settings)}"""
