"""Knows Go and Gradle among the programs that a job starts, and whether the job has moved their caches.

The reaper imports this module, which therefore needs only the standard library.
"""

import contextlib
import os
from collections.abc import Callable, Collection, Mapping
from pathlib import Path, PurePath

GO, GRADLE = "go", "gradle"
# Follows the name of a tool that was started with another place for its cache than the job was given.
MOVED = " moved"
# In place of a name: the job may have started programs out of sight.
UNSEEN = "unseen"
# Go ignores a word of GODEBUG that it does not know, but makes it part of each result's key.
OWN_KEY = "tollgate="
_SOURCES = {GO: (".go", "go.mod"), GRADLE: (".gradle", ".gradle.kts", "gradlew")}
_PLACES = {GO: ("GOCACHE", "XDG_CACHE_HOME", "HOME", "GOENV"), GRADLE: ("GRADLE_USER_HOME",)}
# They start programs where no tracer follows.
_CLIENTS = ("docker", "docker-compose", "podman", "nerdctl", "kubectl", "ssh")


class CachingTools:
    """Calls `report` once with each tool that may have replayed, and once more if it was `MOVED`."""

    def __init__(self, environment: Mapping[str, str], report: Callable[[str], object]) -> None:
        self._given, self._report = environment, report
        self._reported: set[str] = set()

    def note(self, process: int) -> None:
        """It has just started a program."""
        with contextlib.suppress(OSError):
            words = _listed(process, "cmdline")
            name = PurePath(words[0]).name
            if name in _CLIENTS:
                self.may_be_any()
            elif name == GO and "test" in words:
                self._found(GO, process)
            elif name == "java" and any("org.gradle." in word for word in words):
                self._found(GRADLE, process)

    def may_be_any(self) -> None:
        self._tell(UNSEEN)

    def _found(self, tool: str, process: int) -> None:
        variables = dict(each.partition("=")[::2] for each in _listed(process, "environ"))
        if tool == GO and OWN_KEY in variables.get("GODEBUG", ""):
            return
        self._tell(tool)
        if any(variables.get(name) not in (None, self._given.get(name)) for name in _PLACES[tool]):
            self._tell(tool + MOVED)

    def _tell(self, *words: str) -> None:
        for word in set(words) - self._reported:
            self._reported.add(word)
            self._report(word)


def tools_with_sources(checkout: Path, tools: Collection[str]) -> set[str]:
    """Some of `tools` that have something to test there, if any has."""
    for _, _, names in os.walk(checkout):
        if found := {tool for tool in tools if any(name.endswith(_SOURCES[tool]) for name in names)}:
            return found
    return set()


def _listed(process: int, name: str) -> list[str]:
    return os.fsdecode(Path(f"/proc/{process}/{name}").read_bytes()).split("\0")
