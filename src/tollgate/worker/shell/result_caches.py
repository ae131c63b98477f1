"""Has tools run their tests in a build of main, where they would replay a result that they have kept.

Such a build tests a tree that has often passed before. A replay would hide an outage, and a good change could
then fail. But it must stay the same job as the build that it is compared with. So the switches are in each
tool's own files, which wrappers can't hide and Makefiles don't import, and not in variables such as GOFLAGS.
Only a job that moves those files itself, as its scripts, processes or output show, gets a variable. A build
of main that replays even then fails. See journal/same-job.md.

A short run gets the same, and must also keep no result: a whole run could replay its pass, and land a break.
"""

import re
import time
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path

from tollgate.worker.sandbox.caching_tools import GO, GRADLE, OWN_KEY
from tollgate.worker.sandbox.sandbox import Launch
from tollgate.worker.shell.failures import LONGEST_LINE_BYTES
from tollgate.worker.shell.job_scripts import lines_with
from tollgate.worker.shell.tool_files import ToolFiles, quietly, quote

# In the checkout. Jobs may look for it, since a wrapper may hide TOLLGATE_KIND.
MARKER = ".git/tollgate-run-all-tests"
# The precaution for a job that has replayed one.
SHORT_RUN = "short run"
MOST_PACKAGES = 20_000
STILL_REPLAYS = (
    b"\n[tollgate: this build of main replayed cached results, which could hide an outage, so it fails. When"
    b" TOLLGATE_KIND is main, have the job pass -count=1 to go test, and --no-build-cache to gradle]\n"
)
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
# A package's pass, also under `go test -json`.
_GO_PASS = re.compile(rb"ok  (?:\t|\\t)(?P<package>[^\s\\]++)(?:\t|\\t)(?P<cached>\(cached\))?")
_GRADLE_TASK = re.compile(rb"(?m)(?:^(?P<indent> *+))?> Task :\S++(?P<cached> FROM-CACHE)?")
# Gradle indents what a test prints. A wrapper that indents would do so with every task.
_TEST_INDENT = b" " * 4


class Replays:
    """Reads one run's output for results that a tool took from an earlier job."""

    def __init__(self) -> None:
        self.tools: set[str] = set()
        self.has_short_run = self.insists_on_cache = False
        self._tested: set[bytes] = set()
        self._partial = b""
        self._has_task_at_margin = False

    def feed(self, data: bytes) -> None:
        lines, _, partial = (self._partial + data).rpartition(b"\n")
        self._partial = partial[-LONGEST_LINE_BYTES:]
        self.has_short_run |= _SHORT_RUNS_LINE in lines
        self.insists_on_cache |= _TURBO_REFUSES in lines
        for package, cached in _GO_PASS.findall(lines):
            if cached and package not in self._tested:
                self.tools.add(GO)
            elif len(self._tested) < MOST_PACKAGES:
                self._tested.add(package)
        for task in _GRADLE_TASK.finditer(lines) if b"> Task :" in lines else ():
            self._has_task_at_margin |= task["indent"] == b""
            is_quoted = self._has_task_at_margin and (task["indent"] or b"").startswith(_TEST_INDENT)
            if task["cached"] and not is_quoted:
                self.tools.add(GRADLE)


def switches(files: ToolFiles, command: str, replayed: Collection[str], *, is_short: bool) -> str:
    """For the job's own shell, before its command. The tools in `replayed` have got past them once."""
    said = lines_with(_WORDS, command, files.launch.checkout)
    edits = quietly([f"touch {MARKER}", *_go(files.launch, files.environment, files.home, said)])
    edits += files.for_gradle("tollgate.gradle", _GRADLE_SCRIPT) + files.for_bazel(_BAZEL_LINE)
    variables = [_FORCE, _TURBO_KEEPS_NOTHING if is_short else "export TURBO_FORCE=true"]
    if _MOVES_GO.search(said) or GO in replayed:
        variables += _extend("GODEBUG", ",", f"{OWN_KEY}{time.time_ns()}", said)
    if _MOVES_GRADLE.search(said) or GRADLE in replayed:
        variables += _extend("GRADLE_OPTS", " ", "-Dorg.gradle.caching=false", said)
    return edits + "\n".join([*variables, ""])


def _extend(name: str, separator: str, word: str, said: str) -> Iterator[str]:
    """Unless the job may have a default for it, which would then be lost in builds of main alone."""
    if not re.search(rf"\b{name} *[:?+]?=(?!.*\$\W?{name}\b)|{{{name}:?[-=][^}}]", said):
        yield f'export {name}="${{{name}:+${name}{separator}}}{word}"'


def _go(launch: Launch, environment: Mapping[str, str], home: Path, said: str) -> Iterator[str]:
    configs, caches = home / ".config", home / ".cache"
    settings = Path(environment.get("GOENV") or Path(environment.get("XDG_CONFIG_HOME") or configs, "go/env"))
    yield f'setting() {{ sed -n "s/^$1=//p" {quote(settings)} | tail -n 1; }}'
    # As `go clean -testcache` does. A wrapper may hide the variables, so each cache that Go could choose.
    chosen = Path(environment.get("XDG_CACHE_HOME") or caches, "go-build")
    yield f"""for cache in "$GOCACHE" "$(setting GOCACHE)" {quote(chosen)} {quote(caches / "go-build")}; do
        test -d "$cache" && put "$cache/testexpire.txt" {time.time_ns()}
    done"""
    if settings.is_absolute() and not _READS_GO_FLAGS.search(said) and launch.is_own(settings):
        # For a cache that the job chooses itself. The team's flags come last, so that their -count wins.
        yield f"""flags=$(setting GOFLAGS); mkdir -p {quote(settings.parent)}
        printf '\\nGOFLAGS=-count=1 %s\\n' "$flags" >>{quote(settings)}"""
