"""The safety checks of the core and git."""

import ast
from collections.abc import Iterator

from tests.mutations.mutation import SOURCE, Mutation

SUITES = {
    "core": ["tests/stories", "tests/simulation"],
    "git": ["tests/git"],
}


def requirements(file: str) -> Iterator[Mutation]:
    """Every call of `require`, so that a new one is covered without being listed."""
    source = (SOURCE / file).read_text()
    for function in ast.parse(source).body:
        body = ast.get_source_segment(source, function) or ""
        for node in ast.walk(function):
            if isinstance(node, ast.Call) and ast.unparse(node.func) == "require":
                name = f"{function.name}: {ast.literal_eval(node.args[1])}"
                yield Mutation(file, name, body, body.replace(ast.get_source_segment(source, node), "pass"))


LISTED = {
    "core/rules.py": [
        ("a result needs a running build", 'build.state == "running"', "bool(build.seats)"),
        ("no flake fails a refused tree", 'candidate.broken != "refused" or', "True or"),
        ("a result names a real shard", "result.shard in build.shard_numbers", "True"),
        (
            "a result comes from the shard's worker",
            "build.seat(result.shard).worker == result.worker",
            "True",
        ),
        ("a result is for the build's tree", "result.tree == state.candidates[build.candidate].tree", "True"),
        ("a shard reports once", "earlier.shard != result.shard", "True"),
        ("a pass needs every shard", "not build.unfinished", "build.results"),
        ("a pass has no failed shard", " and build.failure is None", ""),
        ("a child needs its parents ahead", "if not change.needs:", "if True:"),
        ("a failure under a failing main blames nobody", "not build.excused", "True"),
        ("a timeout must repeat", "len(hung_on) > 1", "hung_on"),
        ("a timeout must repeat elsewhere", "len(set(hung_on)) >= min(2, machines)", "True"),
        ("a red main blames nobody", 'if state.health == "red" or ', "if "),
        (
            "unbuildable needs a try after its machines passed",
            "losses.is_confirmed(state, build, context.machines)",
            "True",
        ),
    ],
    "core/proof/controls.py": [
        ("a control from a red spell shows nothing", "build.started_index > state.blame_from", "True"),
    ],
    "core/proof/four_steps.py": [
        ("a control follows the first failure", " if begins_after(control, each)", ""),
        ("the deciding build follows the control", " and begins_after(each, control)", ""),
        ("the last control ends after it", "control.ended_index < failed.ended_index", "False"),
        ("so does its job", " and has_outlasted", ""),
        ("by one leader's clock", "control.planned_in == failed.ended_in and ", ""),
        ("a control runs the tests that failed", " if self.runs_all_of(control, each)", ""),
        ("so does the last", " if self.runs_all_of(each, deciding)", ""),
    ],
    "core/health/apply_health.py": [
        ("tests that main fails are a pause", ">= state.thresholds.red_after_failures", "< 0"),
        ("a control's copy may yet pass", "else is_settled and", "else"),
        ("a control's copy has passed", "if controls.has_passed_copy(state, build):", "if False:"),
        ("an outage excuses failures", "build.excused = True", "pass"),
        (
            "only the tests that failed end a doubt",
            "if build.subject == (first and first.id):",
            "if True:",
        ),
    ],
    "core/health/outages.py": [
        ("a short outage excuses failures", ">= state.thresholds.outage_failures", "< 0"),
        ("a flake excuses nothing", ">= state.thresholds.outage_failures", "> 0"),
    ],
    "core/selection/diffs.py": [
        ("a retry keeps the base", " or each.may_have_failed)", ")"),
        ("so does one beside a build that may yet fail", "each.state in may_fail or", "False or"),
        ("a promotion keeps it", "if state.selects_tests and state.main else", "if False else"),
        ("a push from outside does not", "state.changes[id].kept_base = None", "pass"),
        ("or after one that was lost", 'each.state == "lost" and', "False and"),
    ],
    "core/state.py": [
        (
            "a scout may have run fewer tests",
            "if self.shows_every_file and build.may_select",
            "if False and build.may_select",
        ),
        ("a failure bars a newer base", "build.base_depth <= other.base_depth", "True"),
    ],
    "core/planner.py": [
        ("squash carries nothing", 'config.repo.merge_method == "squash"', "False"),
    ],
    "core/landing/landings.py": [
        ("a landing waits for the last", "state.landing is not None or self._ledger", "self._ledger"),
        ("a landing obeys pauses", "return pauses.may_decide(urgent=bool(", "return dict(urgent=bool("),
        ("only the urgent front passes a pause", "if is_paused and not all", "if False and not all"),
        ("a parent waits for its urgent child", "if is_paused and not urgency", "if False and not urgency"),
        ("a refused change fails only after a trial", " or self._refusals.holds_back(landing):", ":"),
        ("a verdict waits for a landing", "if state.landing is not None:", "if False:"),
        ("a verdict obeys pauses", " or not self.may_begin:", ":"),
        ("a verdict needs main read just now", "if not self._main_is_fresh:", "if False:"),
    ],
    "core/pausing/pauses.py": [
        ("enough workers", "workers < least", "False"),
        ("an admin's pause", '"admin": Stops.ROUTINE_DECISIONS', '"admin": Stops.NOTHING'),
        ("only urgent changes pass a pause", "        if urgent:", "        if True:"),
        ("the origin answers", '"origin": Stops.DECISIONS', '"origin": Stops.NOTHING'),
        ("a dry run decides nothing", '"dry_run": Stops.DECISIONS', '"dry_run": Stops.NOTHING'),
    ],
    "core/requests.py": [
        ("a key is taken once", "if key in state.keys:", "if False:"),
        ("a key names one commit", "if change.commit != commit:", "if False:"),
        ("a commit inside a queued change is refused", "if bringing := ", "if bringing := [] and "),
        ("a contained change is a parent", "for each in approval.covers for", "for each in () for"),
        ("no withdrawal during its push", "if state.landing and change.id in", "if False and change.id in"),
        ("no promotion during a push", "if self._state.landing:", "if False:"),
        ("a promotion takes parents along", "state.with_parents(change)", "[change]"),
        ("only a queued change is withdrawn or promoted", 'if change.state != "queued":', "if False:"),
    ],
    "core/gate.py": [
        ("a move of main is noticed", "if commit != state.main:", "if not state.main:"),
        ("main is not judged during a push", "if state.landing is not None:", "if False:"),
        (
            "changed jobs void builds",
            "if self._is_configured() and job == self.state.job:",
            "if self.state.job:",
        ),
        ("a shard has its own worker", "len(workers) == len(seats)", "len(seats)"),
        ("the first placement wins", 'build.state == "waiting" and len(', "len("),
        ("an ended build does not start", "not build.live or not build.attempt", "not build.attempt"),
        ("an ended build is not lost", "if build is None or not build.live:", "if build is None:"),
        (
            "another merge result voids",
            "self.state.landing is None and candidate_id",
            "False and candidate_id",
        ),
        (
            "a new leader settles stored results",
            "it.\n                self._end_if_decided(build)",
            "\n                pass",
        ),
        ("a live build is not archived", "not any(build.live for build in state.builds_of(change))", "True"),
    ],
    "core/apply.py": [
        ("an ending voids what stood on it", 'if ending != "merged":', "if False:"),
        ("an arrival voids what stood on it", "_void(state, tops, f", "(state, tops, f"),
        ("a new main voids all", "_void(state, [state.root_id], why)", "pass"),
        ("a landing or promotion voids other branches", "if other != change]", "if False]"),
        ("a pass of some shards clears nothing", " and not (build.only or build.focus)", ""),
        ("a new main is untested", "state.main_passed = False", "state.main_passed = True"),
    ],
    "core/losses/lost_builds.py": [
        ("unbuildable needs several machines", "max(1, min(2, machines))", "1"),
        ("a witness has passed since", "state.proven_at.get(machine, 0) > build.ended_index", "True"),
        ("a lost pool ends a pause once", " or pause.change == state.pool_lost_over", ""),
        ("one outage is one death", "if not rounds or build.started_index >", "if True or 0 >"),
        ("a tree that has passed is not deadly", " or _has_passed(state, candidate):", ":"),
        ("losses must be beyond chance", "** losses <= DEADLY_CHANCE", "<= 1"),
        ("builds on top speak for a tree", "state.subtree(candidate), streak[0]", "[candidate], streak[0]"),
    ],
    "core/losses/loss_rate.py": [
        ("the pool's own rate counts", "max(learnt, ", "max(0, "),
    ],
    "core/ledger.py": [
        ("a broken invariant lets nothing out", "if self._broken_by:", "if False:"),
        ("an ended build frees its workers", "self.effects.append(Release(record.build))", "pass"),
        ("void builds are cancelled", "self._to_cancel.setdefault(id, candidate.void)", "pass"),
    ],
    "git/origin/fenced_refs.py": [
        (
            "a push needs the fence as it was",
            '{ref: seen.commit or ""}',
            "{}; refspecs[0] = '+' + refspecs[0]",
        ),
        ("a later epoch's fence is never replaced", "seen.fence.mark.epoch > mark.epoch", "False"),
        (
            "nothing is pushed on a missing fence",
            "seen.commit not in self._own_fences or seen.fence.mark.epoch != mark.epoch",
            "False",
        ),
    ],
    "git/origin/origin.py": [
        ("a landing needs its base", "if main.commit != base:", "if False:"),
        ("a pin with no answer stays known", "find them.\n                self.pins.apply(edits)", ""),
    ],
    "git/merge/merge_base.py": [
        ("a change that may be stacked has no known base", "shared is None or len(own)", "len(own)"),
        (
            "a base is in that main",
            "self._landed.get(commit, serial + 1) <= serial",
            "commit in self._landed",
        ),
        ("a rewind forgets what had landed", "if rewound or not", "if not"),
        ("two unrelated forks give no base", "len(bases) == 1", "bases"),
    ],
    "git/merge/in_memory.py": [
        ("a merged directory is sorted", "if misplaced:", "if False:"),
        ("an edited attribute file is seen", "name == ATTRIBUTES or ", ""),
        (
            "so is one in a new directory",
            "ATTRIBUTES or old.startswith(_DIRECTORY) != new.startswith(_DIRECTORY)",
            "ATTRIBUTES",
        ),
        ("an emptied directory goes to git", "if not entries:", "if False:"),
        ("a draft is used only for its own id", "draft and draft.id == ours", "draft"),
        ("a merged file is reused only under its attributes", "versions, rules))", "versions, ()))"),
        ("a merged file is written again after a sweep", "if content is not None:", "if False:"),
        ("an odd tree goes to git", "sum(map(len, entries.values())) != len(content)", "False"),
    ],
    "git/merge/routine.py": [
        ("changed attributes are read again", "ATTRIBUTES in names or ", ""),
        (
            "nor do the old ones serve the rest of a run",
            "None if self._alters_attributes(step.base_tree, step.tree) else ",
            "",
        ),
        ("a sweep forgets which trees are written", "if sweeps != self._sweeps:", "if False:"),
        ("a conflict is no routine merge", ' if attempt.is_clean else b""', ""),
    ],
    "git/merge/merger.py": [
        ("a future without main may hold any commit", "shared if main else None", "shared"),
        ("git is given no tree that failed its hash", "if plan.damage:", "if False:"),
        ("a lost tree is no empty one", "await self._mirror.require_tree(side)", "pass"),
        ("a saved merge outlasts a sweep", "self._saved.add(merged)", "pass"),
        (
            "a run that a sweep has overtaken is made again",
            "if sweeps == self._mirror.maintenance.sweeps:",
            "if True:",
        ),
    ],
    "git/command.py": [
        ("a loose object must match its id", " and hashlib.sha1(content).digest() == oid", ""),
    ],
    "git/merge/merge_tree.py": [
        ("a git process serves one set of attributes", " if each.work_tree == work_tree.path", ""),
        ("a lost commit is no conflict", " and _UNREADABLE not in said", ""),
    ],
    "git/mirror/maintenance.py": [
        ("a sweep spares what is newer", " and path.stat().st_mtime < before", ""),
    ],
    "git/mirror/mirror.py": [
        ("what was pushed outlasts a sweep", 'maintenance.in_use["pushed"] = self._pushed.values', "pass"),
        ("a failed fetch leaves no pack", "self.maintenance.remove_partial_packs()", "pass"),
    ],
    "git/mirror/fetcher.py": [
        ("approved objects are checked", "--strict=skiplist={listing.name}", "--no-rev-index"),
        ("only main's own attribute files are excused", " and file.endswith(_CHECKED_FILES)", ""),
    ],
    "git/mirror/ancestry.py": [
        ("a walk goes by generations", '"--topo-order", ', ""),
        ("a walk has a commit graph", "await self._require_graph()", "pass"),
    ],
}

MUTATIONS = {
    mutation: SUITES[mutation.file.partition("/")[0]]
    for mutation in (
        *requirements("core/rules.py"),
        *(Mutation(file, *row) for file, rows in LISTED.items() for row in rows),
    )
}
ADMISSION = (
    ("a repeat can't drop its condition", "if parent and parent.state", "if False and parent.state"),
    ("a doomed change brings nothing", "if may_land.issuperset(change.needs):", "if True:"),
)
MUTATIONS |= {
    Mutation("core/requests.py", *row): ["tests/coordinator/test_what_is_approved.py"] for row in ADMISSION
}
