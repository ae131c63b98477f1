import os

from tollgate.worker.failures import FailureWatch, first_junit_failure

REPORT = """<testsuites><testsuite><testcase classname="a" name="fine"/>
<testcase classname="a" name="skipped"><skipped/></testcase>
<testcase classname="pkg.b" name="broken"><failure message="no"/></testcase></testsuite></testsuites>"""


def test_a_line_is_matched_across_reads_and_without_its_colours():
    watch = FailureWatch(r"^FAILED (?P<test>\S+)$")
    assert watch.feed(b"ok\n\x1b[31mFAILED\x1b[0m tests/") is None
    assert watch.feed(b"a.py\r\n")["test"] == "tests/a.py"


def test_a_last_line_needs_no_newline():
    watch = FailureWatch("^FAILED")
    assert watch.feed(b"\xff\xfe\nFAILED") is None
    assert watch.feed(b"")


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
