"""Shell commands that run before a job's own, and tell its tools which tests to run and to replay no result.

A build of main tests a tree that has often passed before. A replayed result would hide an outage, and a good
change could then fail. But it must stay the same job as the build that it is compared with. So the switches
are in each tool's own files, which wrappers can't hide and Makefiles don't import, and not in variables such
as GOFLAGS. Only a job that moves those files itself, as its scripts show, gets a variable. A failure to write
such a file fails nothing. See journal/same-job.md.

A short run gets the same, and must also keep no result: a whole run could replay its pass, and land a break.
It is asked for tests by name. The names are users' text, so a tool gets only those that can mean nothing else
to it. The tool need not obey, since a test counts only once the job's output confirms it.
"""

import contextlib
import os
import re
import shlex
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

from tollgate.core.model import Focus
from tollgate.worker.sandbox.sandbox import Launch
from tollgate.worker.secrets.git_and_ssh import account_homes

# Other jobs may be reading the file.
_PUT = 'put() { mkdir -p "${1%/*}" && printf "%s\\n" "$2" >"$1.$$" && mv -f "$1.$$" "$1"; }'

SUFFIXES = ("", ".sh", ".bash", ".mk", ".env", ".json", ".toml", ".yaml", ".yml")
# The search goes as deep as `.github/scripts/test.sh`. The other limits bound the cost in a large tree.
LEVELS, MOST_ENTRIES, MOST_BYTES = 3, 5000, 2**18

# This file is made in the checkout. Jobs may look for it, since a wrapper may hide TOLLGATE_KIND.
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

ONLY, FIRST = "TOLLGATE_ONLY_TESTS", "TOLLGATE_FIRST_TESTS"
_GRADLE_CLASSES = ".git/tollgate-test-classes"
_GRADLE_FILTER = f"""// Written by Tollgate. It acts only in the gate's short runs, and may be deleted.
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


def quietly(edits: Iterable[str]) -> str:
    """They may call `put FILE TEXT`."""
    return "\n".join(["(", _PUT, *edits, ") 2>/dev/null", ""])


def quote(path: Path) -> str:
    return shlex.quote(str(path))


@dataclass(frozen=True)
class ToolFiles:
    """Gives the shell commands that add a setting to Bazel's or Gradle's own files."""

    launch: Launch
    environment: Mapping[str, str]
    user: str | None
    # Where the worker finds it. The job finds it where `launch` says.
    checkout: Path

    @property
    def home(self) -> Path:
        return Path(self.environment.get("HOME") or Path.home())

    def for_bazel(self, line: str) -> str:
        write = f"printf '\\n%s\\n' {shlex.quote(line)}"
        if self.launch.is_own(settings := self.home / ".bazelrc"):
            return quietly([f"{write} >>{quote(settings)}"])
        # Bazel reads this variable only from release 9.
        return (
            quietly([f"{write} >>.git/bazelrc"]) + 'export BAZELRC="${BAZELRC:+$BAZELRC,}$PWD/.git/bazelrc"\n'
        )

    def for_gradle(self, name: str, script: str) -> str:
        """The script may outlast the job, so it must act only on a file in the checkout."""
        homes = {self.home} if self.user else account_homes()
        chosen = filter(None, [self.environment.get("GRADLE_USER_HOME")])
        edits = []
        for folder in {*(home / ".gradle" for home in homes), *map(Path, chosen)}:
            if folder.is_absolute():
                write = f"put {quote(folder / 'init.d' / name)} {shlex.quote(script)}"
                edits.append(write if self.launch.is_own(folder) else f"test -d {quote(folder)} && {write}")
        return quietly(edits)


def lines_with(words: tuple[str, ...], command: str, checkout: Path) -> str:
    """The lines with any of those words, in the job's command and in the scripts nearest to the root.

    The worker can learn some of a job's settings in no other way.
    """
    wanted, lines = [word.encode() for word in words], [command]
    for entry in islice(_nearest_first(checkout), MOST_ENTRIES):
        if entry.is_file(follow_symlinks=False) and Path(entry.name).suffix in SUFFIXES:
            with contextlib.suppress(OSError), Path(entry).open("rb") as file:
                if any(map((text := file.read(MOST_BYTES)).__contains__, wanted)):
                    lines += [os.fsdecode(line) for line in text.splitlines() if any(map(line.count, wanted))]
    return "\n".join(lines)


def _nearest_first(checkout: Path) -> Iterator[os.DirEntry[str]]:
    folders = [str(checkout)]
    for _ in range(LEVELS):
        parents, folders = folders, []
        for parent in parents:
            for entry in sorted(os.scandir(parent), key=lambda entry: entry.name):
                if entry.is_dir(follow_symlinks=False) and entry.name != ".git":
                    folders.append(entry.path)
                yield entry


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


def no_replay_switches(files: ToolFiles, command: str, *, is_short: bool) -> str:
    """Returns the commands that keep tools from replaying results. The job's own shell runs them first."""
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


def compilers_settings(environment: Mapping[str, str]) -> dict[str, str]:
    """In their direct mode, ccache and sccache miss a new header that hides one further down the path."""
    settings = {"CCACHE_DIRECT": ("CCACHE_NODIRECT", "1"), "SCCACHE_DIRECT": ("SCCACHE_DIRECT", "false")}
    return dict(setting for choice, setting in settings.items() if choice not in environment)


def expire_go_results(files: ToolFiles, command: str) -> str:
    """Returns the commands that expire Go's results, for any build of a job that does not select its tests.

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
    # This does what `go clean -testcache` does. A wrapper may hide the variables, so each cache that Go could
    # choose.
    chosen = Path(files.environment.get("XDG_CACHE_HOME") or caches, "go-build")
    yield f"""for cache in "$GOCACHE" "$(setting GOCACHE)" {quote(chosen)} {quote(caches / "go-build")}; do
        test -d "$cache" && put "$cache/testexpire.txt" {time.time_ns()}
    done"""


def _go(files: ToolFiles, said: str) -> Iterator[str]:
    yield from _expire_go(files)
    settings = _go_settings(files)
    if settings.is_absolute() and not _READS_GO_FLAGS.search(said) and files.launch.is_own(settings):
        # This covers a cache that the job chooses itself. The team's flags come last, so that their -count
        # wins.
        yield f"""flags=$(setting GOFLAGS); mkdir -p {quote(settings.parent)}
        printf '\\nGOFLAGS=-count=1 %s\\n' "$flags" >>{quote(settings)}"""


def short_run_variables(focus: Focus | None) -> dict[str, str]:
    """One name a line."""
    tests = [test for test in focus.tests if test.isprintable()] if focus else []
    return {FIRST if focus.then_rest else ONLY: "\n".join(tests)} if focus and tests else {}


def short_run_switches(focus: Focus | None, tool: str | None, files: ToolFiles) -> str:
    """Returns the commands that narrow a tool to the named tests, for the job's own shell to run first.

    Pytest's plugin reads the variables instead.
    """
    return _NARROW[tool](focus.tests, files) if focus and not focus.then_rest and tool in _NARROW else ""


def _only_in_go(tests: Sequence[str], files: ToolFiles) -> str:
    # A package is named only if none of its tests is, and any of them may be what crashed.
    wanted = f"^({'|'.join(tests)})$" if all(map(str.isidentifier, tests)) else ""
    # `go generate` has a -run too, but no -test.run.
    flags = f" -test.v -test.run={wanted}" if wanted else " -test.v"
    # The variable takes the place of the flags in Go's own file.
    usual = '$(GOTOOLCHAIN=local go env GOFLAGS 2>/dev/null || printf %s "$GOFLAGS")'
    return f'export GOFLAGS="-test.count=1 {usual}"{shlex.quote(flags)}\n'


def _only_in_bazel(tests: Sequence[str], files: ToolFiles) -> str:
    labels = [test for test in tests if re.fullmatch(r"(@[\w@.+~-]*)?//[\w/.+-]*:[\w/.+=,@~-]+", test)]
    # No setting takes targets off a command line, so the others end at once. Their results get another key.
    # From Bazel 7, a sharded test fails unless it writes that file.
    skip = ': >"${TEST_SHARD_STATUS_FILE:-/dev/null}"'
    wrapper = f"""/bin/sh -c 'case "$TEST_TARGET" in {"|".join(labels)}) exec "$@";; esac; {skip}' sh"""
    return files.for_bazel(f"test --run_under={shlex.quote(wrapper)}") if labels else ""


def _only_in_gradle(tests: Sequence[str], files: ToolFiles) -> str:
    # Whole classes, since what follows may be a display name, by which Gradle can't select.
    classes = [f"*{name}*" for test in tests if (name := test.partition(" > ")[0]).isidentifier()]
    listed = quietly([f"put {_GRADLE_CLASSES} " + shlex.quote("\n".join(classes))])
    return listed + files.for_gradle("tollgate-short-runs.gradle", _GRADLE_FILTER) if classes else ""


_NARROW: dict[str | None, Callable[[Sequence[str], ToolFiles], str]] = {
    "go": _only_in_go,
    "bazel": _only_in_bazel,
    "gradle": _only_in_gradle,
}
