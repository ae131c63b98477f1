import os
import time

import pytest

from tollgate.base.config import Job
from tollgate.worker.shell.failures import FailureWatch, broken_test_in_reports

REPORT = """<testsuites><testsuite><testcase classname="a" name="fine"/>
<testcase classname="a" name="skipped"><skipped/></testcase>
<testcase classname="pkg.b" name="broken"><failure message="no"/></testcase></testsuite></testsuites>"""


def watching(**job):
    reported = []
    return FailureWatch(Job(command="x", **job), reported.append), reported


def test_a_line_is_matched_across_reads_and_without_its_colours():
    watch, _ = watching(failure_pattern=r"^FAILED (?P<test>\S+)$")
    watch.feed(b"ok\n\x1b[31mFAILED\x1b[0m tests/")
    assert not watch.failed
    watch.feed(b"a.py\r\n")
    assert (watch.failed, watch.broken_test) == (True, "tests/a.py")


def test_a_last_line_needs_no_newline():
    watch, _ = watching(failure_pattern="^FAILED")
    watch.feed(b"\xff\xfe\nFAILED")
    assert not watch.failed
    watch.feed(b"")
    assert watch.failed


def test_an_operators_pattern_reports_every_test_and_fails_nothing():
    watch, reported = watching(test_pattern=r"^not ok \d+ - (?P<test>.+)")
    watch.feed(b"not ok 1 - a b\nok 2 - c\n[3/3]\r\x1b[Knot ok 3 - d\n")
    assert (reported, watch.broken_test, watch.failed) == (["a b", "d"], "d", False)


def test_a_test_that_is_marked_to_do_is_not_reported():
    watch, reported = watching(test_pattern=r"^not ok \d+ - (?P<test>.+)")
    watch.feed(b"not ok 1 - day\nnot ok 2 - night # TODO not built yet\n")
    assert (reported, watch.broken_test) == (["day"], "day")


def test_the_line_that_fails_the_shard_names_its_test():
    watch, _ = watching(test_pattern=r"^retry (?P<test>.+)", failure_pattern=r"^FAILED (?P<test>.+)")
    watch.feed(b"retry a\nFAILED b\nretry c\n")
    assert watch.broken_test == "b"


@pytest.mark.parametrize(
    "other",
    [
        '<testcase name="night"><skipped type="todo"/><failure/></testcase>',
        '<testcase name="flaky"><failure/></testcase><testcase name="flaky"/>',
        '<testcase name="flaky"><flakyFailure/></testcase>',
        '<testcase classname="pkg.b" name="broken"/>',
    ],
    ids=["to do", "retried", "retried by surefire", "namesake"],
)
def test_junit_names_no_test_that_was_tolerated_or_passed_when_retried(tmp_path, other):
    (tmp_path / "a.xml").write_text(f"<testsuite>{other}</testsuite>")
    (tmp_path / "b.xml").write_text(REPORT)
    assert broken_test_in_reports(tmp_path, "*.xml") == "pkg.b.broken"


def test_junit_names_the_first_failure_and_skips_what_it_cannot_read(tmp_path):
    (tmp_path / "a.xml").write_text("<testsuite><testcase")
    os.mkfifo(tmp_path / "b.xml")
    (tmp_path / "c.xml").write_text(REPORT)
    assert broken_test_in_reports(tmp_path, "*.xml") == "pkg.b.broken"


@pytest.mark.parametrize("key", ["test_pattern", "failure_pattern"])
@pytest.mark.parametrize(
    ("pattern", "noise"),
    [
        (r"^(?P<test>(\w+[./]?)+) FAILED", "tests/integration/test_payment_gateway_retries.py PASSED"),
        (r"^(?P<test>(a|aa)+) FAILED", "a" * 60 + "! FAILED"),
    ],
)
def test_a_pattern_that_backtracks_holds_nothing_up_and_still_matches(key, pattern, noise):
    watch, _ = watching(**{key: pattern})
    began = time.thread_time()
    watch.feed(f"{noise}\n".encode() * 200 + b"aaa FAILED\n")
    assert watch.broken_test == "aaa" and time.thread_time() - began < 3


def test_a_pattern_may_use_all_of_pythons_syntax():
    watch, reported = watching(
        test_pattern=r"""(?i)(?<!x)fail (?P<quote>['"])(?P<test>\w+)(?P=quote)(?! ok)"""
    )
    watch.feed("xFAIL 'a'\nFAIL 'b' ok\nFAIL 'größe'\n".encode())
    assert reported == ["größe"]


@pytest.mark.parametrize(
    "line",
    [
        b"." * 100_000 + b"--- FAIL: TestSum (0.00s)",
        b"--- FAIL: TestSum (0.00s)\r[3/9] running",
        b"\x1b(B\x1b[38:5:1m--- FAIL: \x1b]8;;file:///a\x1b\\TestSum\x1b]8;;\x07 (0.00s)",
    ],
    ids=["long", "overdrawn", "coloured"],
)
def test_a_test_is_named_in_an_untidy_line(line):
    watch, reported = watching(test_output="go")
    for at in range(0, len(line), 1000):
        watch.feed(line[at : at + 1000])
    watch.feed(b"\n")
    assert reported == ["TestSum"]


@pytest.mark.parametrize(
    "report",
    [
        *(REPORT.replace('"no"', f'"{junk}"') for junk in ("\x1b[31m", "\0", "&#27;", "\udcff", "a & b")),
        f"\n<?xml version='1.0'?>{REPORT}",
        REPORT.replace("<testsuites>", '<testsuites xmlns="urn:junit">'),
        REPORT.partition("</testcase></testsuite>")[0],
    ],
    ids=["colour", "nul", "reference", "stray byte", "ampersand", "blank line", "namespace", "cut short"],
)
def test_junit_names_the_failure_in_an_untidy_report(tmp_path, report):
    (tmp_path / "report.xml").write_bytes(os.fsencode(report))
    assert broken_test_in_reports(tmp_path, "*.xml") == "pkg.b.broken"


def test_junit_skips_a_report_that_the_job_did_not_write(tmp_path):
    (tmp_path / "fixture.xml").write_text(REPORT)
    assert broken_test_in_reports(tmp_path, "*.xml", since=time.time() + 1) is None


@pytest.mark.parametrize("glob", [".", "/a.xml", "**.xml"])
def test_a_glob_that_an_earlier_leader_let_through_names_no_test(tmp_path, glob):
    assert broken_test_in_reports(tmp_path, glob) is None


def test_junit_follows_no_link_out_of_the_checkout(tmp_path):
    (tmp_path / "outside.xml").write_text(REPORT)
    (tmp_path / "checkout").mkdir()
    (tmp_path / "checkout/report.xml").symlink_to(tmp_path / "outside.xml")
    assert broken_test_in_reports(tmp_path / "checkout", "*.xml") is None
