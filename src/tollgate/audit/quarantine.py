"""Checks the quarantined tests that each build excused. It states the rule of a test's own files again."""

import hashlib
import re
from collections.abc import Iterable

from msgspec import json

from tollgate.audit.evidence import Event
from tollgate.audit.findings import TRIMMED, Findings
from tollgate.audit.history import OF_AN_APPEAL, Build, History, Merge, later_parts
from tollgate.audit.shell import Git

CITED = ("build", "first_failure", "control", "last_control")
PROSE = (".md", ".rst", ".adoc")
# Of paths, for one run of git.
MOST_ARGUMENTS = 200


class QuarantineChecks:
    """Give it each record before the history gets it."""

    def __init__(self, history: History, findings: Findings) -> None:
        self._history, self._findings = history, findings
        # Each test's named files. A trimmed record may lack some tests.
        self._listed: dict[str, list[str]] = {}
        self._version = ""
        # By failed change.
        self._verdicts: dict[int | None, Build] = {}

    def check(self, event: Event) -> None:
        match event["type"]:
            case "quarantined" | "unquarantined":
                self._edit(event)
            case "planned":
                self._planned(event)
            case "tests_withheld" if build := self._history.builds.get(event["build"]):
                late = f"build {event['build']} had tests withheld after its start"
                self._findings.require("quarantine", not build.started, late)
                build.withheld = event["withheld"]
            case "landing_intended":
                for part in later_parts(event["landing"]):
                    if "change" in part:
                        self._proof(part)
            case "rejected" | "upheld":
                self._proof(event)

    def _edit(self, event: Event) -> None:
        order = event["order"]
        self._listed.pop(order["test"], None)
        if event["type"] == "quarantined":
            self._listed[order["test"]] = order.get("files", [])
        self._listed = dict(sorted(self._listed.items()))
        self._version = hashlib.sha256(json.encode(self._listed)).hexdigest()[:16] if self._listed else ""
        self._history.quarantines[self._version] = dict(self._listed)

    def _planned(self, event: Event) -> None:
        history, given = self._history, event.get("quarantine", "")
        if event.get("purpose") in (*OF_AN_APPEAL, "partner"):
            candidate = history.candidates.get(event["candidate"])
            verdict = self._verdicts.get(candidate.change if candidate else None)
            if verdict and (given or verdict.quarantine):
                edited = _tests(
                    verdict, without=verdict.change if candidate and _is_bare(candidate.probe) else None
                )
                is_alike = given == verdict.quarantine and edited == {
                    w["test"] for w in event.get("withheld", ())
                }
                self._findings.require(
                    "one-list", is_alike, f"build {event['build']} lacks its verdict's list"
                )
        elif history.trimmed and given != self._version:
            self._findings.skip(TRIMMED)
        else:
            otherwise = f"build {event['build']} was not given the quarantine list as it stood"
            self._findings.require("quarantine", given == self._version, otherwise)

    def _proof(self, verdict: Event) -> None:
        builds = self._history.builds
        if verdict.get("type") != "upheld" and (deciding := builds.get(verdict["build"])):
            self._verdicts[verdict["change"]] = deciding
        ids = [*map(verdict.get, CITED), *verdict.get("failures", ()), *verdict.get("controls", ())]
        cited = [builds[id] for id in ids if id in builds]
        if len(cited) < 2:
            return
        what, first = (
            f"the proof against change {verdict['change']}",
            self._verdicts.get(verdict["change"], cited[0]),
        )
        is_one = all(each.quarantine == first.quarantine for each in cited)
        self._findings.require("one-list", is_one, f"{what} mixes builds with different quarantine lists")
        others = _tests(first, without=verdict["change"])
        is_fair = all(_tests(each) >= others for each in cited)
        self._findings.require("one-list", is_fair, f"{what} has a build that excused more than its failures")


def _is_bare(probe: Event) -> bool:
    return bool(probe.get("is_bare"))


def _tests(build: Build, without: int | None = None) -> set[str]:
    return {each["test"] for each in build.withheld if each["change"] != without}


def check_excused_edits(git: Git, merges: Iterable[Merge], history: History, findings: Findings) -> None:
    """No commit edits the file of a test that its build excused. Those merges are in the repository."""
    for merge in merges:
        if not ((build := history.builds.get(merge.step["build"])) and build.quarantine):
            continue
        if (listed := history.quarantines.get(build.quarantine)) is None:
            findings.skip(TRIMMED)
            continue
        output = git.run("diff-tree", "-r", "-z", "--name-only", "--no-renames", merge.onto, merge.commit)
        paths = output.decode(errors="replace").split("\0")[:-1]
        excused = {test: files for test, files in listed.items() if test not in _tests(build)}
        words = {test: word for test, files in excused.items() if (word := _word(test, files))}
        spelled = _spelled(
            git, [*words.values()], merge, [each for each in paths if not each.endswith(PROSE)]
        )
        edited = [
            test
            for test, files in excused.items()
            if any(_is_own(path, test, files) for path in paths) or words.get(test) in spelled
        ]
        what = f"changes {merge.step['changes']} landed on build {merge.step['build']}"
        findings.require("quarantine", not edited, f"{what}, which excused {edited[:3]} and edits its file")


def _is_own(path: str, test: str, files: list[str]) -> bool:
    if any(f"{path}/".startswith(f"{each}/") for each in files):
        return True
    if (file := test.partition("::")[0]).endswith(".py"):
        return f"/{path}".endswith(f"/{file}")
    package = re.fullmatch(r"//([^:\s]+):\S+", test)
    return bool(package and not files and f"/{package[1]}/" in f"/{path}")


def _word(test: str, files: list[str]) -> str | None:
    """A file that spells it is the test's own."""
    if ".py" in test:
        return None
    found = re.fullmatch(r"(Test\w+)(?:/.*)?|(\w+) > .*|//[^:\s]*:(\S+)", test)
    return next(filter(None, found.groups())) if found else None if files else test


def _spelled(git: Git, words: list[str], merge: Merge, paths: list[str]) -> set[str]:
    texts = ["\n".join(paths)]
    patterns = [part for word in words for part in ("-e", word)]
    for first in range(0, len(paths) if words else 0, MOST_ARGUMENTS):
        specs = (f":(literal){path}" for path in paths[first : first + MOST_ARGUMENTS])
        found = git.attempt("grep", "-ahF", *patterns, merge.onto, merge.commit, "--", *specs)
        texts.append(found.stdout.decode(errors="replace"))
    return {word for word in words if any(word in text for text in texts)}
