"""The values of `test_output`: how each tool names a failed test in its output and in its JUnit reports.

Both give one test the same name, so a name has only the parts that both hold.
"""

import os
import re
import zipfile
from abc import ABC, abstractmethod
from pathlib import Path


class Preset(ABC):
    """Reads the output of one job, a line at a time."""

    @abstractmethod
    def name_in_line(self, line: str) -> str | None: ...

    @abstractmethod
    def name_in_report(self, report: Path, classname: str, name: str) -> str: ...

    def passed_in_line(self, line: str) -> str | None:
        """A test that has just run and passed, and was neither skipped nor replayed."""
        return None

    def running_in_line(self, line: str) -> re.Match[str] | None:
        """Its first group is for how many seconds some test has been running."""
        return None

    def adapt(self, environment: dict[str, str], checkout: Path, seen_at: Path) -> dict[str, str]:
        return environment


class Pytest(Preset):
    """`tests/test_sum.py::TestSum::test_adds[1-2]`"""

    # Pytest finds a plugin in a wheel on its path, and `pip freeze` does not list one.
    _WHEEL = ".git/tollgate_failures-1.0-py3-none-any.whl"
    _WHEEL_FILES = (
        ("tollgate_failures.py", Path(__file__).with_name("pytest_plugin.py").read_text()),
        (
            "tollgate_failures-1.0.dist-info/METADATA",
            "Metadata-Version: 2.1\nName: tollgate-failures\nVersion: 1.0\n",
        ),
        (
            "tollgate_failures-1.0.dist-info/entry_points.txt",
            "[pytest11]\ntollgate_failures = tollgate_failures\n",
        ),
    )
    _PLUGIN_LINE = "[tollgate] FAILED "
    _ID = r"(?P<test>[^\s:]+::[^\s\[]+(?:\[.*?\])?)"
    _LINES = (
        # With -v, then with -v and xdist, then in the closing summary, for a test or a file.
        re.compile(rf"{_ID}(?: <- \S+)? (?:FAILED|ERROR)(?: |$)"),
        re.compile(rf"\[gw\d+\](?: \[[^\]]*\]| [\d.]+\w+)? (?:FAILED|ERROR) {_ID}(?: <- \S+)? *$"),
        re.compile(rf"(?:FAILED|ERROR) {_ID}(?: - |$)"),
        re.compile(r"ERROR (?P<test>\S+\.py)(?: - |$)"),
    )

    def __init__(self) -> None:
        self._has_plugin = False

    def name_in_line(self, line: str) -> str | None:
        if line.startswith(self._PLUGIN_LINE):
            self._has_plugin = True
            return line.removeprefix(self._PLUGIN_LINE)
        # Pytest's own lines name a file from the current folder, and may be quoted from a test's output.
        if self._has_plugin:
            return None
        return next((match["test"] for form in self._LINES if (match := form.match(line))), None)

    def name_in_report(self, report: Path, classname: str, name: str) -> str:
        # A file that could not be imported has no class name.
        module, names = (classname.split("."), [name]) if classname else (name.split("."), [])
        while len(module) > 1 and module[-1][:1].isupper():
            names.insert(0, module.pop())
        return "::".join(["/".join(module) + ".py", *names])

    def adapt(self, environment: dict[str, str], checkout: Path, seen_at: Path) -> dict[str, str]:
        with zipfile.ZipFile(checkout / self._WHEEL, "w") as archive:
            for name, text in self._WHEEL_FILES:
                archive.writestr(name, text)
        path = os.pathsep.join(filter(None, [environment.get("PYTHONPATH"), str(seen_at / self._WHEEL)]))
        return environment | {"PYTHONPATH": path, "TOLLGATE_PYTEST": "1"}


class Bazel(Preset):
    """`//pkg:sum_test`"""

    _LABEL = r"(@{0,2}[^\s/]*//\S+)"
    # With --show_timestamps, the time comes first.
    _LINE = re.compile(
        rf"(?:\([\d:. -]+\) )?(?:FAIL|FAILED|TIMEOUT): {_LABEL}"
        rf"|{_LABEL} +(?:\(.*cached\) )?(?:FAILED|TIMEOUT)\b"
    )

    _PASSED = re.compile(rf"{_LABEL} +PASSED in ")
    _RUNNING = re.compile(r" Testing @{0,2}[^\s/]*//[^;]*; (\d+)s\b")

    def running_in_line(self, line: str) -> re.Match[str] | None:
        return self._RUNNING.search(line)

    def name_in_line(self, line: str) -> str | None:
        return (match[1] or match[2]) if (match := self._LINE.match(line)) else None

    def passed_in_line(self, line: str) -> str | None:
        return match[1] if (match := self._PASSED.match(line)) else None

    def name_in_report(self, report: Path, classname: str, name: str) -> str:
        # The report's folder names the target. So does the one test case that Bazel itself writes.
        _, in_testlogs, folder = str(report.parent).rpartition("testlogs/")
        target = re.sub(r"[/_](shard|run)_\d.*", "", folder if in_testlogs else name)
        package, _, target = target.rpartition("/")
        return f"//{package}:{target}" if in_testlogs or not classname else f"{classname}.{name}"


class Go(Preset):
    """`TestSum`, without its subtest, and without its package, which is printed only after its last test.

    A package that fails with no failed test, as when it does not compile, is named itself.
    """

    # A test may have printed no newline. What it only quotes is indented, or inside JSON.
    _TEST = re.compile(
        r'(?!\s+--- |\s+\S+\.go:\d+: |\{"(?:Time|Action)").*?--- FAIL: ([^\s/]+)'
        r'|\{.*"Action":"fail".*"Test":"([^"/]+)'
    )
    # Go lists the tests that were running when its own timeout struck.
    _TIMED_OUT = re.compile(r'(?:\t\t|\{.*"Output":"\\t\\t)((?:Test|Example|Fuzz)[^\s/]*)\S* \(\d[\w.]*s\)')
    _JSON_PACKAGE = re.compile(r'"Package":"([^"]+)"')
    _PACKAGE = re.compile(r'FAIL\t(\S+)|\{.*"Action":"fail","Package":"([^"]+)"')
    _PASSED = re.compile(
        r'--- PASS: ([^\s/]+) |ok  \t(\S+)\t(?!\(cached)|\{.*"Action":"pass",.*"(?:Test":"([^"/]+)'
        r'|Package":"([^"]+))","Elapsed"'
    )

    def __init__(self) -> None:
        # The packages in which a test has failed. Only JSON names them, and only JSON interleaves them.
        self._explained: set[str] = set()

    def name_in_line(self, line: str) -> str | None:
        if match := self._TEST.match(line) or self._TIMED_OUT.match(line):
            self._explained.add(named[1] if (named := self._JSON_PACKAGE.search(line)) else "")
            return next(filter(None, match.groups()))
        if match := self._PACKAGE.match(line):
            explained = (package := match[2] or "") in self._explained
            self._explained.discard(package)
            return None if explained else match[1] or match[2]
        return None

    def passed_in_line(self, line: str) -> str | None:
        return next(filter(None, match.groups())) if (match := self._PASSED.match(line)) else None

    def name_in_report(self, report: Path, classname: str, name: str) -> str:
        return name.partition("/")[0]


class Gradle(Preset):
    """`SumTest > adds`: the outermost class without its package, which Gradle leaves out, and the test."""

    _LINE = re.compile(r"(?:Gradle Test [^>]*> )*([^\s>].*?) > (.+) (FAILED|PASSED) *$")
    # The name of a parameterized test may hold the separator, in brackets.
    _SEPARATOR = re.compile(r" > (?![^\[]*\])")

    def name_in_line(self, line: str) -> str | None:
        return self._named(line, "FAILED")

    def passed_in_line(self, line: str) -> str | None:
        return self._named(line, "PASSED")

    def _named(self, line: str, outcome: str) -> str | None:
        match = self._LINE.match(line)
        return self.name_in_report(Path(), match[1], match[2]) if match and match[3] == outcome else None

    def name_in_report(self, report: Path, classname: str, name: str) -> str:
        outermost = re.sub(r"^(\w+\.)+|\$.*", "", classname)
        return f"{outermost} > {self._SEPARATOR.split(name)[-1]}"


PRESETS: dict[str, type[Preset]] = {"pytest": Pytest, "bazel": Bazel, "go": Go, "gradle": Gradle}
