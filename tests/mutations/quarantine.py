"""The checks that keep a quarantine from excusing too much, and from mixing the builds of a proof."""

from tests.mutations.mutation import Mutation

STORIES, LEADER = "tests/stories/test_quarantine.py", "tests/coordinator/test_quarantine.py"
WORKER, AUDIT = "tests/worker/test_quarantine.py", "tests/audit/test_checks.py"

LISTED = {
    ("core/quarantine/lists.py", STORIES): [
        ("a proof has today's list", "return build.quarantine == version and is_alike", "return is_alike"),
        ("a proof of a quarantined test ends", " if stands[version])]", ")]"),
        (
            "a proof keeps what it withheld",
            "withheld=withheld) if withheld else",
            "withheld=withheld) if False else",
        ),
        (
            "a quarantined test turns no main red",
            'ends["failed"] > ends["passed"] + ends["running"]',
            "False",
        ),
        ("a pending proof has its verdict's list", "build.quarantine == appeal.quarantine and ", ""),
    ],
    ("core/appeals/rebuilds.py", STORIES): [
        ("a lost list is not replaced", "not state.quarantine.knows(appeal.quarantine)", "False"),
    ],
    ("core/appeals/apply_appeals.py", STORIES): [
        ("a rebuild has its verdict's list", "= verdict.quarantine, verdict.withheld", '= "", ()'),
    ],
    ("coordinator/merging/quarantined.py", LEADER): [
        ("the edits ahead count", "editors | more if more else editors", "more"),
        ("an edit that is undone counts", "if len(stretch) > 1 else ()", "if False else ()"),
        ("the old content counts", "[each.old, each.new]", "[each.new]"),
        ("an unread file counts", ">= 0 else self._owners.found_by_content", ">= 0 else set()"),
        ("a lost file counts", "for test in edits.lost_on(main)}", "for test in ()}"),
    ],
    ("worker/shell/pytest_plugin.py", WORKER): [
        (
            "no teardown is excused",
            'return call.when == "teardown" or FIXTURES_TEARDOWN in calls or is_unittests',
            "return False",
        ),
        ("nor one during a set-up", " or FIXTURES_TEARDOWN in calls", ""),
        ("no test is switched off", "report.skipped and self._is_switched_off(call)", "False"),
        ("no link is excused", "module.parts[-len(spelled) :] != spelled", "False"),
        ("no unwatched code is excused", "return self._is_named(name, body)", "return True"),
    ],
    ("audit/quarantine.py", AUDIT): [
        ("an excused edit is audited", '"quarantine", not edited,', '"quarantine", True,'),
        ("a proof's list is audited", '"one-list", is_one,', '"one-list", True,'),
    ],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
