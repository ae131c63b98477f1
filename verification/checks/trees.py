"""Promise 1: main only advances to a tree that passed, on that same base."""

from itertools import pairwise

from verification import library
from verification.evidence import Run
from verification.history import Tree, folders, is_broken

MAX_CARRY = 16


def forward(run: Run):
    tips = [seen["commit"] for seen in run.entries["main"]]
    for commit in {run.start["root"], *run.end["moves"], *tips, *run.outside} - run.index.keys():
        yield f"main was {commit}, which is no longer on its first-parent line"
    for moves in (run.end["moves"], tips):
        for old, new in pairwise(moves):
            if run.index.get(new, 0) < run.index.get(old, 0):
                yield f"main went back from {old} to {new}"


def passed(run: Run):
    for index, commit in run.landings:
        if run.passed_at(commit.build, commit.tree) >= run.came[index][1]:
            yield f"{commit.id} landed before every shard of build {commit.build} had passed on its tree"


def same_base(run: Run):
    for index, commit in run.landings:
        build = run.builds.get(commit.build)
        if not build or (build["kind"], build["state"], build["tree"]) != ("chain", "passed", commit.tree):
            yield f"{commit.id} names build {commit.build}, which is no passed chain build of its tree"
        elif run.reached(build, [*build["ahead"], build["change"]]) != index:
            yield f"{commit.id} is not the base of build {commit.build} plus exactly its changes"


def _own_files(tree: Tree) -> Tree:
    return {path: blob for path, blob in tree.items() if not path.startswith(library.FOLDER)}


def _versions(run: Run, commit: str, path: str):
    """Those that its author has seen."""
    yield from (run.files(each).get(path) for each in run.lineage(commit))
    yield run.tree(run.fork(commit)).get(path)


def content(run: Run):
    """Outside the library, no merge is needed to tell what a tree should be."""
    tree = {}
    for index, commit in enumerate(run.line):
        if index and commit.id not in run.outside:
            wanted, carried = {}, set()
            for change, approved, _ in commit.changes:
                work = run.files(approved, without=run.hidden(approved, index - 1) | carried)
                for path, blob in _own_files(work).items():
                    held = wanted.get(path, tree.get(path))
                    if blob and held and held not in _versions(run, approved, path):
                        yield f"change {change} landed over a conflict in {path}"
                    wanted[path] = blob
                carried.update(run.lineage(approved))
            wanted = {path: blob for path, blob in wanted.items() if tree.get(path) != blob}
            if _own_files(commit.difference) != wanted:
                yield f"{commit.id} changes {sorted(commit.difference)}, and its changes {sorted(wanted)}"
            if is_broken(tree | commit.difference):
                yield f"{commit.id} has a broken tree"
        tree |= commit.difference


def plain_merge(run: Run):
    for index, commit in run.landings:
        merge = run.merge(index - 1, [approved for _, approved, _ in commit.changes])
        if merge.conflicts is not None:
            yield f"{commit.id} landed, and git finds a conflict in {merge.conflicts}"
        elif merge.tree != commit.tree:
            yield f"{commit.id} has the tree {commit.tree}, and git makes {merge.tree}"


def shape(run: Run):
    switches = run.outages("other_merge_method")
    for index, commit in run.landings:
        squash = run.start["merge_method"] == "squash"
        if any(each["from"] < run.came[index][1] and run.came[index][0] < each["to"] for each in switches):
            squash = len(commit.parents) == 1
        approved = [each for _, each, _ in commit.changes]
        if not 1 <= len(approved) <= (1 if squash else MAX_CARRY):
            yield f"{commit.id} carries {len(approved)} changes"
        elif commit.parents[1:] != ([] if squash else approved):
            yield f"{commit.id} has the parents {commit.parents}"
        elif run.commits.get(approved[0], {}).get("by_gate"):
            continue
        elif squash and commit.author != run.commits.get(approved[0], {}).get("author"):
            yield f"{commit.id} lost its author"
        elif squash and run.came[index][0] > run.left_0_1_at and commit.author not in commit.sign_offs:
            yield f"{commit.id} has no sign-off among its trailers"


def whole_diff(run: Run):
    """The true diff of a pass that lands shows each file of its changes that its base lacks."""
    for index, commit in run.landings:
        before = run.brought(index - 1)
        own = {path for _, each, _ in commit.changes for path in _own_files(run.files(each, without=before))}
        for report in run.results(commit.build, "pass"):
            hidden = own.difference(report["shown"])
            if hidden and report.get("true_base") in run.index:
                base, landed = run.tree(run.index[report["true_base"]]), run.tree(index)
                hidden = {path for path in hidden if base.get(path) != landed.get(path)}
            if hidden and report["at"] > run.upgraded_at:
                yield f"build {commit.build} landed {sorted(hidden)}, which its job's diff did not show"
                break


def failures_bind(run: Run):
    """A change does not land and break a test that a chain build of it had failed, void or not."""
    for number, calls in run.build_views.items():
        seen = [call for call in calls if call["reply"]["state"] == "failed"]
        build = calls[-1]["reply"]
        if not seen or build["kind"] != "chain" or not (index := run.landed.get(build["change"])):
            continue
        known_at, commit = min(call["at"] for call in seen), run.line[index]
        passed_at = run.passed_at(commit.build, commit.tree)
        # A restore loses the builds that decided nothing.
        is_lost = any(each["backup"] < known_at and each["from"] < passed_at for each in run.outages("store"))
        selected = folders(report["test"] for report in run.results(number, "fail"))
        breaks = is_broken(run.tree(index), selected) and not is_broken(run.tree(index - 1), selected)
        if breaks and run.upgraded_at < known_at < passed_at and not is_lost:
            yield f"change {build['change']} broke {sorted(selected)}, which had failed its build {number}"


CHECKS = [forward, passed, same_base, whole_diff, failures_bind, content, plain_merge, shape]
