import os

from tollgate.base.config import Job
from tollgate.worker.shell.failures import FailureWatch, first_junit_failure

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
    assert (watch.failed, watch.first_test) == (True, "tests/a.py")


def test_a_last_line_needs_no_newline():
    watch, _ = watching(failure_pattern="^FAILED")
    watch.feed(b"\xff\xfe\nFAILED")
    assert not watch.failed
    watch.feed(b"")
    assert watch.failed


def test_an_operators_pattern_reports_every_test_and_fails_nothing():
    watch, reported = watching(test_pattern=r"^not ok \d+ - (?P<test>.+)")
    watch.feed(b"not ok 1 - a b\nok 2 - c\n[3/3]\r\x1b[Knot ok 3 - d\n")
    assert (reported, watch.first_test, watch.failed) == (["a b", "d"], "a b", False)


def test_junit_names_the_first_failure_and_skips_what_it_cannot_read(tmp_path):
    (tmp_path / "a.xml").write_text("<testsuite><testcase")
    os.mkfifo(tmp_path / "b.xml")
    (tmp_path / "c.xml").write_text(REPORT)
    assert first_junit_failure(tmp_path, "*.xml") == "pkg.b.broken"


def test_junit_follows_no_link_out_of_the_checkout(tmp_path):
    (tmp_path / "outside.xml").write_text(REPORT)
    (tmp_path / "checkout").mkdir()
    (tmp_path / "checkout/report.xml").symlink_to(tmp_path / "outside.xml")
    assert first_junit_failure(tmp_path / "checkout", "*.xml") is None
