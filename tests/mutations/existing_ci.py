"""The checks that keep a build on a team's own CI from giving a wrong verdict, or harming another's."""

from tests.mutations.mutation import Mutation

LISTED = {
    "core/ci_runs.py": [
        ("a pass needs every check", 'all(check.state == "passed"', 'any(check.state == "passed"'),
        ("an error outlasts a rerun", ' and each.state not in ("failed", "error")', ""),
    ],
    "core/rules.py": [("the core reads the checks itself", "build.ci is None or", "True or")],
    "core/losses/ci_losses.py": [
        ("losses and passes take turns", "each.started_index > index", "each.ended_index > index"),
        ("a CI's own losses call for more", "** losses <= BY_CHANCE", "** losses <= 1"),
        ("a control must pass twice", "bool(build.subject)", "False"),
        ("it takes four turns", "ROUNDS = 4", "ROUNDS = 3"),
        ("an ignored build blames no tree", "filter(_was_tried, ", "filter(None, "),
        ("a hang's last try is whole", "< LEAST_LOSSES - 1", "< LEAST_LOSSES"),
    ],
    "ci/branches.py": [
        ("a sweep spares other gates", "self._own.fullmatch(name)", "re.match('(.)()', name)"),
        ("a refusal is one tree's", "isinstance(error, PushRefused) and (half", "False and (half"),
    ],
    "ci/tracker.py": [
        ("jobs may not share a name", "one_run.vetted(tracked.run, check)", "check"),
        ("a posted pass waits for the forge", "(is_read or not self.forge)", "True"),
        ("a doubtful pass is none", "if result.doubt:", "if False:"),
        ("a posted pass lifts no doubt", "if each.is_verified}", "}"),
        ("a link is http", "if _LINK.fullmatch(url) else", "if True else"),
    ],
    "ci/one_run.py": [
        ("`run` tells runs apart", "_differ(known.run, posted.run)", "False"),
        ("a pass must name the run that began", "not posted.run or ", ""),
        ("a pass needs a start", "and not known.run", "and False"),
    ],
    "ci/late_reports.py": [
        ("a second ending pauses", "self._listener.pause(reason)", "pass"),
        ("a doubted pass lands nothing", 'build.ci.having("failed", "error") or ', ""),
    ],
    "ci/inbox.py": [
        ("a report is stored before its answer", "await self._listener.stored()", "pass"),
    ],
    "ci/executor.py": [
        (
            "an old leader sweeps nothing",
            "leader's.\n        await self._listener.stored()",
            "\n        pass",
        ),
        ("a commit is on record before its push", "()\n        await self._listener.stored()", "()"),
        ("a refused gate pushes nothing", "self.live and self._holds_branch()", "self.live"),
        ("a refused push blames no tree", "build_lost(id, why, None)", "build_aborted(id, why, CI_MACHINE)"),
        ("nor does a dry run", " if origin.takes_pushes else 0", ""),
    ],
}

MUTATIONS = {Mutation(file, *check): ["tests/ci"] for file, checks in LISTED.items() for check in checks}
