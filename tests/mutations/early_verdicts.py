"""What the short rule needs, and what makes sure that a pending verdict ends rightly."""

from tests.mutations.mutation import Mutation

RULE, PENDING = "tests/stories/test_short_rule.py", "tests/stories/test_pending_verdicts.py"
SMALL = "tests/stories/test_steps_first.py"
LISTED = {
    ("core/verdicts/short.py", RULE): [
        ("it takes eight failures", "FAILURES, CONTROLS, MACHINES = 8,", "FAILURES, CONTROLS, MACHINES = 7,"),
        ("and two controls", " or len(self._passed) < CONTROLS or", " or"),
        ("one failure is late", " or not self._has_late_failure:", ":"),
        ("they began apart", "max(starts) - min(starts) < SPREAD * self._run or ", ""),
        ("on two machines", " or len(machines) < MACHINES", ""),
        ("the first to begin are awaited", "if self._awaited() or ", "if "),
        ("its controls run the same tests", "order.runs_all_of(c, f)", "True"),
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
        ("only in a large pool", "    if bar.capacity >= LARGE_FROM:", "    if True:"),
    ],
    ("core/verdicts/steps_first.py", SMALL): [
        (
            "a small pool takes two late failures",
            "LATE_FAILURES, BY_CHANCE = 2,",
            "LATE_FAILURES, BY_CHANCE = 1,",
        ),
        ("and more for a test that flakes", "if share else 0", "if False else 0"),
    ],
    ("core/rules.py", SMALL): [
        (
            "a small pool heeds the vetoes",
            "found and not short.ShortRule(order, bar.now).sees_trouble",
            "found",
        ),
        ("somebody must be waiting", " and suspect.change != state.queue[-1]", ""),
        ("proofs do not pile up", "not any(overdue_verdicts(state, bar.now))", "True"),
    ],
    ("core/planner.py", RULE): [("confirm_first holds", "config.queue.confirm_first or ", "")],
    ("core/planner.py", "tests/ci/test_results.py"): [
        ("a CI gets the full proof first", " or config.ci)", ")")
    ],
    ("core/verdicts/proof.py", RULE): [("three failures are late", " or lacking_late(order) else", " else")],
    ("core/appeals/rebuilds.py", PENDING): [
        ("a pending verdict lapses", "while self._pending and self._lapses_at <= now:", "while False:"),
        ("a full pool does not starve a proof", "self._overdue if may_start else ()", "()"),
    ],
    ("core/appeals/apply_appeals.py", PENDING): [
        ("a lapse forgives no failure", "if not change.lapsed:", "if True:"),
        ("a pass opens a round", "elif _opens_a_round(state, appeal, build):", "elif False:"),
    ],
    ("core/appeals/proofs.py", PENDING): [
        ("a failed control begins the counts anew", "if since else order", "if False else order")
    ],
    ("core/gate.py", PENDING): [
        ("a proof's builds stay in the state", '            and change.confirmation != "pending"\n', ""),
    ],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
