"""What the short rule needs, and what makes sure that a pending verdict ends rightly."""

from tests.mutations.mutation import Mutation

RULE, PENDING = "tests/stories/test_short_rule.py", "tests/stories/test_pending_verdicts.py"
SMALL, FLAPPING = "tests/stories/test_steps_first.py", "tests/stories/test_flapping.py"
LISTED = {
    ("core/proof/early_verdict.py", RULE): [
        ("it takes eight failures", "FAILURES, CONTROLS, MACHINES = 8,", "FAILURES, CONTROLS, MACHINES = 7,"),
        ("and two controls", " or len(self._passed) < CONTROLS or", " or"),
        ("one failure is late", " or not self._has_late_failure:", ":"),
        ("they began apart", "max(starts) - min(starts) < SPREAD * self._run or ", ""),
        ("on two machines", " or len(machines) < MACHINES", ""),
        ("the first to begin are awaited", "if self._awaited() or ", "if "),
        ("its controls run the same tests", "proof.runs_all_of(c, f)", "True"),
        ("a pass is a veto", 'any(each.state == "passed" for each in whole)', "False"),
        ("so is a like control", "alike(ended, failures, flaky) or", ""),
        ("though it is excused", "if not each.excused or each.ended_index > since", "if not each.excused"),
        ("even by its name", "shows_alike(proof.controls, failures, flaky)", "False"),
        ("and those of others", " or self._others_fail()", ""),
        ("a replaced change gets its proof first", "is_barred or ", ""),
        ("so does an urgent one", " or change.urgent", ""),
    ],
    ("core/proof/controls.py", RULE): [
        (
            "the archive leaves an excused veto",
            "excused or (not state.main_trouble.is_red and",
            "excused or (False and",
        ),
        ("the archive leaves an older main's veto", "(ahead.void and not ahead.landed)", "ahead.void"),
    ],
    ("core/proof/early_verdict.py", PENDING): [("and a returned one", "(change, *children)", "children")],
    ("core/rules.py", RULE): [
        ("a pass must be waiting", " and early_verdict.holds_up_a_pass(proof.state, head)", ""),
        ("only in a large pool", "    if context.capacity >= LARGE_FROM:", "    if True:"),
    ],
    ("core/proof/early_verdict.py", SMALL): [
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
            "found and not early_verdict.ShortRule(proof, context.now).sees_trouble",
            "found",
        ),
        ("somebody must be waiting", " and suspect.change != state.queue[-1]", ""),
        ("proofs do not pile up", "not any(overdue_verdicts(state, context.now))", "True"),
    ],
    ("core/planner.py", RULE): [("confirm_first holds", "config.queue.confirm_first or ", "")],
    ("core/planner.py", "tests/ci/test_results.py"): [
        ("a CI gets the full proof first", " or config.ci)", ")")
    ],
    ("core/proof/full_proof.py", RULE): [
        ("three failures are late", " or lacking_late(proof) else", " else")
    ],
    ("core/appeals/rebuilds.py", PENDING): [
        ("a pending verdict lapses", "if at <= now]", "if False]"),
        (
            "no last round ends a proof",
            "(self._deadlines)[1]) in self._pending or",
            "(self._deadlines)[1]) < 0 or",
        ),
        ("a full pool does not starve a proof", "self._overdue if may_start else ()", "()"),
    ],
    ("core/appeals/apply_appeals.py", PENDING): [
        ("a lapse forgives no failure", "if not change.lapsed:", "if True:"),
        ("a main that fails for good ends a proof", "0.0 if is_outdated else", "0.0 if False else"),
        (
            "only a landing after its day shows that",
            "            break\n        state.appeals",
            "            pass\n        state.appeals",
        ),
        ("a pass opens a round", "elif _opens_a_round(state, appeal, build):", "elif False:"),
    ],
    ("core/appeals/proofs.py", PENDING): [
        ("a failed control begins the counts anew", "if since else proof", "if False else proof"),
        ("no result times a troubled proof", ">= BY_THE_CLOCK_FROM:", "< 0:"),
        ("a deadly tree rests", "if len(tried) >= DEADLY_FROM and", "if False and"),
        ("long trouble costs few builds", "return SHARE_OF_AGE * (", "return 0 * ("),
    ],
    ("core/appeals/pending.py", PENDING): [
        ("failing controls queue nothing", "state.appeals[id].control_failed_at, ", "")
    ],
    ("core/appeals/proofs.py", FLAPPING): [
        ("a tree that has passed takes fewer flakes", "_ONCE_PASSED = 2, 6", "_ONCE_PASSED = 2, 2"),
        (
            "only usual runs convict a tree that passes them",
            "            tries = usual\n",
            "            pass\n",
        ),
    ],
    ("core/proof/full_proof.py", FLAPPING): [
        ("an outage begins the counts anew", "or each.started_index > since]", "or True]"),
        ("a struck tree takes a longer proof", "if was_struck or (", "if ("),
    ],
    ("core/planner.py", FLAPPING): [
        ("a small pool keeps its copies", "(is_early and self.is_large)", "is_early")
    ],
    ("core/gate.py", PENDING): [
        ("a proof's builds stay in the state", '            and change.confirmation != "pending"\n', ""),
    ],
}

MUTATIONS = {Mutation(file, *check): [suite] for (file, suite), checks in LISTED.items() for check in checks}
