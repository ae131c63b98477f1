"""What the short rule needs, and what makes sure that a pending verdict ends rightly."""

from tests.mutations.mutation import Mutation

RULE, PENDING = "tests/stories/test_short_rule.py", "tests/stories/test_pending_verdicts.py"
LISTED = {
    ("core/verdicts/short.py", RULE): [
        ("it takes eight failures", "FAILURES, CONTROLS, MACHINES = 8,", "FAILURES, CONTROLS, MACHINES = 7,"),
        ("and two controls", " or len(self._passed) < CONTROLS or", " or"),
        ("one failure is late", " or not self._has_late_failure:", ":"),
        ("they began apart", "max(starts) - min(starts) < SPREAD * self._run or ", ""),
        ("on two machines", " or len(machines) < MACHINES", ""),
        ("the first to begin are awaited", "if self._awaited() or ", "if "),
        ("a pass is a veto", 'any(each.state == "passed" for each in whole)', "False"),
        ("so is a like control", "alike(ended, failures, flaky) or", ""),
        ("though it is excused", "if not each.excused or each.ended_index > since", "if not each.excused"),
        ("even by its name", "shows_alike(order.controls, failures, flaky)", "False"),
        ("and those of others", " or self._others_fail()", ""),
        ("a replaced change gets its proof first", " or change.no_return", ""),
        ("so does an urgent one", " or change.urgent", ""),
    ],
    ("core/verdicts/short.py", PENDING): [("and a returned one", "has_used_its_return(change) or ", "")],
    ("core/rules.py", RULE): [
        ("a pass must be waiting", " and short.holds_up_a_pass(order.state, head)", ""),
        ("only in a large pool", " and bar.capacity >= LARGE_FROM", ""),
    ],
    ("core/planner.py", RULE): [("confirm_first holds", "config.queue.confirm_first or ", "")],
    ("core/verdicts/proof.py", RULE): [("three failures are late", " or lacking_late(order) else", " else")],
    ("core/appeals/rebuilds.py", PENDING): [
        ("a pending verdict lapses", "while self._pending and self._lapses_at <= now:", "while False:"),
        ("a full pool does not starve a proof", "(id := self._overdue) and", "(id := 0) and"),
    ],
    ("core/appeals/apply_appeals.py", PENDING): [
        ("a lapse forgives no failure", "if not change.lapsed:", "if True:"),
        ("a pass opens a round", "elif _opens_a_round(state, appeal, build):", "elif False:"),
    ],
    ("core/gate.py", PENDING): [
        ("a proof's builds stay in the state", '            and change.confirmation != "pending"\n', ""),
    ],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
