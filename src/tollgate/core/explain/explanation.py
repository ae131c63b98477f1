"""What the record itself says about a failure, under any policy: who else it is due to, and the evidence."""

from collections.abc import Sequence

from tollgate.base.wording import listed, named_changes
from tollgate.core.model import Build, Change
from tollgate.core.state import State

# An explanation is stored for good, so it is bounded.
MOST_CAUSES, MOST_SENTENCES, MOST_CHARACTERS = 20, 12, 500
NOT_CHECKED = (
    "If this change adds the test that failed, no control could run it. In that case, a service that only"
    " that test needs may have been down, and a retry will pass once it is back."
)
FAILED_NEW_JOBS = (
    "It edits the jobs, and that build ran the new ones. Its controls ran those from before the edit."
)
FAILED_OLD_JOBS = (
    "It edits the jobs, so it must also pass those from before the edit, which that build ran. If they can't"
    " pass, an admin can waive them."
)

Explanation = tuple[tuple[int, ...], tuple[str, ...]]


def explanation(state: State, change: Change, because_of: Sequence[int], said: Sequence[str]) -> Explanation:
    """Adds the facts of the verdict, if there is one, to what a policy says. They outrank its guesses."""
    facts: list[str] = []
    if change.state == "failed" and (build := state.builds.get(change.build or 0)):
        candidate = state.candidates[build.candidate]
        if change.reason == "parent":
            because_of, said = _failed_parents(state, change), ()
            facts = [_fate(state, id) for id in because_of]
        elif change.reason == "jobs_file":
            because_of, said = (), ()
            facts = [f"Build {build.id} could not start. `tollgate check FILE` tries a local copy."]
        elif change.reason == "conflict" and change.note:
            because_of, said = (), ()
            facts = [
                f"Build {build.id} did not merge it, since that would not land exactly what was approved."
            ]
        elif change.reason == "conflict" and not candidate.conflicts:
            because_of, said = (), ()
            facts = [f"Build {build.id} could not merge it: git gave up, and named no file. Rebase it."]
        elif change.reason == "conflict":
            because_of, said = candidate.rivals or because_of, ()
            facts = [
                f"Build {build.id} could not merge it: git found a conflict in {listed(candidate.conflicts)}."
            ]
            if because_of:
                facts.append(f"The other side of the conflict comes from {named_changes(because_of)}.")
        elif change.reason == "refused":
            because_of, said = (), ()
            facts = [
                "Its tree passed, but the git host refused each push of it, on what had landed ahead of it.",
                "Between two of those refusals, the host would take the next change without it. It then did.",
            ]
        elif change.reason == "unbuildable":
            because_of, said = (), ()
            aborted = [each for each in state.chain_builds(candidate) if each.aborted_on]
            machines = listed(sorted({each.aborted_on or "" for each in aborted}))
            facts = [
                f"Build {build.id} could not be run: {build.note}",
                f"So it went with {len(aborted)} builds of this tree on {machines}, where others pass.",
            ]
        else:
            # A partner that never landed was not in the deciding build, so the policy's guess was wrong.
            if any(id in state.changes and state.changes[id].state != "merged" for id in because_of):
                because_of = ()
            # What made it a suspect only repeats the verdict, unless it is about a partner.
            said = said if because_of else ()
            facts = [f"{_failure(build)}, on exactly what had landed ahead of it.{_repeats(state, build)}"]
            facts += _not_excused(change, build)
            if candidate.replaces:
                facts.append(FAILED_OLD_JOBS if build.job == candidate.replaces else FAILED_NEW_JOBS)
            if change.control:
                facts.append(f"Build {change.control} passed without it.")
                facts.append(NOT_CHECKED)
    others = tuple(dict.fromkeys(id for id in because_of if id != change.id))
    sentences = tuple(dict.fromkeys(text[:MOST_CHARACTERS] for text in (*facts, *said)))
    return others[:MOST_CAUSES], sentences[:MOST_SENTENCES]


def _not_excused(change: Change, build: Build) -> list[str]:
    for each in sorted(build.withheld, key=lambda each: each.change != change.id):
        is_own = each.change == change.id
        if any(name.startswith(each.test) for name in build.named_at) or (is_own and not build.named_at):
            editor = "this change" if is_own else f"change {each.change}, which was ahead of it,"
            why = f"{editor} edits its file, or one that may define it" if each.change else "its file is gone"
            return [f"{each.test} is quarantined, but {why}. So it must pass."]
    return []


def _failed_parents(state: State, change: Change) -> list[int]:
    """The changes at which the stack broke, and its nearest parent. Those in between add nothing."""
    known = state.changes
    broke = {
        id
        for need in change.needs
        for id in (known[need].because_of if _failed_for_parent(state, need) else [need])
        if not _failed_for_parent(state, id)
    }
    return sorted({*sorted(broke)[: MOST_CAUSES - 1], *change.needs[-1:]})


def _failed_for_parent(state: State, id: int) -> bool:
    return id in state.changes and state.changes[id].reason == "parent"


def _fate(state: State, id: int) -> str:
    parent = state.changes.get(id)
    if parent is None:
        fate = "did not land"
    elif parent.state == "withdrawn":
        fate = "was withdrawn"
    elif parent.reason == "parent":
        fate = "failed for the same reason"
    else:
        fate = f"failed in build {parent.build}"
    return f"It depends on change {id}, which {fate}."


def _repeats(state: State, build: Build) -> str:
    tries = state.chain_builds(state.candidates[build.candidate])
    others = [f"build {each.id}" for each in tries if each.failure and each is not build]
    return f" The same tree also failed in {listed(others)}." if others else ""


def _failure(build: Build) -> str:
    if not (result := build.failure):
        return f"Build {build.id} failed"
    what = "ran out of time" if result.outcome == "timeout" else f"failed {result.test or ''}".rstrip()
    where = "on the CI" if build.ci else f"in shard {result.shard}"
    return f"Build {build.id} {what} {where} after {result.seconds:.0f} s"
