"""Lost builds blame nobody, but not for ever. These are the two ways in which retrying them ends.

A build is *aborted* if its worker could not check the tree out, or the job destroyed its own run. A tree is
unbuildable if several machines abort it, those machines then pass another tree, a control passes, and it is
then aborted once more.
A tree is *deadly* if machines keep going away under its builds with no notice, sooner or more often than the
pool's own rate of loss explains. That pauses the gate.
"""

from collections.abc import Iterable, Sequence
from functools import partial

from tollgate.core.explain.id_lists import listed
from tollgate.core.losses import ci_losses
from tollgate.core.losses.loss_rate import seconds_unharmed
from tollgate.core.model import Build, Candidate, Seat
from tollgate.core.proof import controls
from tollgate.core.proof.four_steps import begins_after
from tollgate.core.records import MAIN, Paused, PoolLost
from tollgate.core.state import State

UNBUILDABLE_ABORTS = 3
# Retries avoid the machine of the last try. So after this many, the pool has no other to offer.
ABORTS_ON_ONE_MACHINE = 6
# A machine that has passed nothing after so many builds of bare main is not waited for.
CONTROL_BUILDS = 3
# A tree is deadly after at least so many losses in a row, if a harmless one has at most this chance of them.
DEADLY_LOSSES, DEADLY_CHANCE = 5, 1e-5
# After so many losses a tree may be deadly, so it shares no machine with another gate.
TELLING_LOSSES = 2


def aborts(state: State, candidate: Candidate, kind: str) -> list[Build]:
    """The candidate's aborted builds of one kind, since the last that passed."""
    found: list[Build] = []
    for build in state.builds_of(candidate):
        if build.kind == kind and build.state == "passed":
            found.clear()
        elif build.kind == kind and build.aborted_on:
            found.append(build)
    return found


def _are_several(proven: int, tries: int, machines: int) -> bool:
    return proven >= (1 if tries >= ABORTS_ON_ONE_MACHINE else max(1, min(2, machines)))


def proven_machines(state: State, aborted: Sequence[Build]) -> set[str]:
    """The machines that aborted one of these builds, and have since started a shard that passed."""
    return {
        machine
        for build in aborted
        if (machine := build.aborted_on) and state.proven_at.get(machine, 0) > build.ended_index
    }


def _unproven(state: State, aborted: Sequence[Build]) -> set[str]:
    """The machines that may yet prove themselves."""
    of_main = [
        build.id
        for build in state.builds_of(state.root)
        if build.kind == "main" and build.state in ("passed", "failed", "lost")
    ]
    recent = (build for build in aborted if sum(id > build.id for id in of_main) < CONTROL_BUILDS)
    return {build.aborted_on for build in recent if build.aborted_on} - proven_machines(state, aborted)


def fails_as_unbuildable(state: State, build: Build, machine: str, machines: int) -> bool:
    """Whether this build, aborted just now on `machine`, has failed and is not merely lost."""
    earlier = aborts(state, state.candidates[build.candidate], build.kind)
    found = {machine, *proven_machines(state, earlier), *_unproven(state, earlier)}
    tries = len(earlier) + 1
    return tries >= UNBUILDABLE_ABORTS and _are_several(len(found), tries, machines)


def last_abort(state: State, suspect: Candidate) -> Build | None:
    """The build that a control must match, if the last one that showed anything was aborted on a worker."""
    telling = [each for each in state.chain_builds(suspect) if each.aborted_on or each.results]
    last = max(telling, key=lambda each: each.ended_index, default=None)
    return last if last and last.aborted_on and not last.ci else None


def _passed_controls(state: State, aborted: Build) -> list[Build]:
    """Those that ran what it did, after an abort. Any other pass may have skipped what an outage breaks."""
    suspect = state.candidates[aborted.candidate]
    earlier = aborts(state, suspect, "chain")
    return [
        control
        for control in controls.of(state, suspect)
        if control.state == "passed" and state.selects_all_of(control, aborted)
        if any(begins_after(control, each) for each in earlier)
    ]


def is_confirmed(state: State, build: Build, machines: int) -> bool:
    """Whether it was aborted after a control and enough machines had passed, so no outage explains it."""
    if build.ci:
        return ci_losses.is_confirmed(state, state.candidates[build.candidate])
    tries = len(aborts(state, state.candidates[build.candidate], "chain"))
    follows_control = any(begins_after(build, each) for each in _passed_controls(state, build))
    return follows_control and _are_several(build.proven_machines, tries, machines)


def stands(state: State, build: Build, machines: int) -> bool:
    """Whether a failure as unbuildable counts: it is confirmed, or main or its machines are being tried.

    Otherwise the policy sees no failure and builds again, which confirms it or finds a better machine.
    """
    if build.ci:
        return ci_losses.stands(state, state.candidates[build.candidate])
    if is_confirmed(state, build, machines):
        return True
    suspect = state.candidates[build.candidate]
    aborted, last = aborts(state, suspect, "chain"), last_abort(state, suspect)
    proven, unproven = len(proven_machines(state, aborted)), len(_unproven(state, aborted))
    enough = partial(_are_several, tries=len(aborted), machines=machines)
    if last and enough(build.proven_machines) and not _passed_controls(state, last):
        # It lacks only a control, which it gets once it is first.
        return True
    return enough(proven + unproven) and not enough(proven)


def machines_to_prove(state: State) -> list[str]:
    """Where a build of bare main should run, to tell whether the head is at fault or those machines are."""
    head = state.front
    return sorted(_unproven(state, aborts(state, head, "chain"))) if head else []


def may_be_deadly(state: State, candidate: Candidate) -> bool:
    return len(_rounds(_deaths(state, candidate))) >= TELLING_LOSSES and not _has_passed(state, candidate)


def deadly_pause(state: State, candidate: Candidate, machines: int, now: float) -> Paused | None:
    """The pause that is due, if the pool's own losses can't explain those of the candidate's builds."""
    deaths = _deaths(state, candidate)
    is_spread = len({build.lost_machine for build in deaths}) >= min(3, machines)
    # In a small pool, the shard that kills may always get the same machine.
    least, rounds = DEADLY_LOSSES if is_spread else 2 * DEADLY_LOSSES, _rounds(deaths)
    if len(rounds) < least or _has_passed(state, candidate):
        return None
    # One long run in the past must not hide a later streak of quick deaths.
    counts = [*(least << step for step in range((len(rounds) // least).bit_length())), len(rounds)]
    streak = next(
        (rounds[-n:] for n in counts if _is_beyond_chance(state, candidate, rounds[-n:], now)), None
    )
    if not streak:
        return None
    return _pause_over(state, candidate, streak[0], now)


def _pause_over(state: State, candidate: Candidate, since: Build, now: float) -> Paused:
    """The pause that names the foremost change whose builds die.

    The changes behind a deadly one die with it, and theirs may be the only builds that are retried.
    """
    lasted, untried = _longest_run(state, [candidate], since, now), list[int]()
    for ahead in [*state.lineage(candidate, state.root.depth), state.root][1:]:
        if _has_passed(state, ahead) or _longest_run(state, [ahead], since, now) > 2 * lasted:
            break
        if len(_rounds(_deaths(state, ahead))) >= TELLING_LOSSES:
            candidate, untried = ahead, []
        elif ahead is not state.root:
            untried.append(ahead.change or MAIN)
    if candidate is state.root:
        return Paused(now, "the builds of main itself keep taking workers down: push a fix, or resume", MAIN)
    reason = f"the builds of change {candidate.change} keep taking workers down: withdraw it, or resume"
    if untried:
        reason += (
            f". The cause may also be a change ahead of it that is yet to pass: {listed(sorted(untried))}"
        )
    return Paused(now, reason, candidate.change)


def pool_lost(state: State, now: float) -> PoolLost | None:
    """Ends the pause over a change when no worker is left, since an outage may have taken them one by one.

    Deadly builds may take the last machine too, so each change gets this benefit only once.
    """
    pause = state.pause_of("deadly_builds")
    if pause is None or pause.change is None or pause.change == state.pool_lost_over:
        return None
    return PoolLost(now, pause.change)


def _deaths(state: State, candidate: Candidate) -> list[Build]:
    """Its builds whose machine went away under them, since the last resume or run that came to its end."""
    builds = state.builds_of(candidate)
    ends = (
        build.ended_index for build in builds if build.failure and build.state == "failed" and not build.only
    )
    since = max(state.resumed_index, *ends, 0)
    return [build for build in builds if build.lost_machine and build.ended_index > since]


def _has_passed(state: State, candidate: Candidate) -> bool:
    """Whether its tree has passed the tests that its machines died under, perhaps as another candidate."""
    passes = (build for build in state.builds.values() if build.state == "passed" and not build.only)
    deaths = _deaths(state, candidate)[-1:]
    # One with a narrower diff may have skipped the deadly test.
    trees = {
        state.candidates[build.candidate].tree
        for build in passes
        if all(state.selects_all_of(build, each) for each in deaths)
        # The deadly job may be in only one of an edit's two sets.
        if not state.job_rules or all(build.job == each.job or build.kind == "chain" for each in deaths)
    }
    return candidate.tree in trees or (candidate is state.root and state.main_passed)


def _is_beyond_chance(state: State, candidate: Candidate, streak: Sequence[Build], now: float) -> bool:
    """Whether the pool's own losses can't explain the streak.

    The builds on top of it hold it too, so they also show how long a machine can last under it.
    """
    lasted = _longest_run(state, state.subtree(candidate), streak[0], now)
    return _is_unlikely(state, lasted, len(streak))


def are_beyond_chance(state: State, deaths: Sequence[Build], now: float) -> bool:
    """Whether these builds, which ran one after another, lost their machines as a deadly tree's do."""
    lasted = max((seconds_unharmed(build, now) for build in deaths), default=0.0)
    return len(deaths) >= DEADLY_LOSSES and _is_unlikely(state, lasted, len(deaths))


def _is_unlikely(state: State, lasted: float, losses: int) -> bool:
    return state.loss_rate.chance_within(lasted, state.trend.run_seconds) ** losses <= DEADLY_CHANCE


def _longest_run(state: State, candidates: Iterable[Candidate], since: Build, now: float) -> float:
    """The longest that any of their builds with every shard has lasted, since that build started."""
    whole = (build for each in candidates for build in state.builds_of(each) if not build.only)
    alike = (build for build in whole if build.job == since.job)
    recent = (build for build in alike if build.live or build.ended_index > since.started_index)
    return max((seconds_unharmed(build, now) for build in recent), default=0.0)


def _rounds(deaths: Sequence[Build]) -> list[Build]:
    """The deaths that count. Of copies that ran side by side only one does, since an outage takes all."""
    rounds: list[Build] = []
    for build in sorted(deaths, key=lambda each: each.ended_index):
        if not rounds or build.started_index > rounds[-1].ended_index:
            rounds.append(build)
            # A machine that went away under a shard's second try is a round of its own.
            moved_to = {build.seat(lost.shard).machine for lost in build.lost_shards if lost.died}
            if build.lost_machine in moved_to:
                rounds.append(build)
    return rounds


def may_move(state: State, build: Build, shard: int, seat: Seat, *, died: bool) -> bool:
    """Whether a shard whose worker went away may run again alone. Otherwise its whole build is lost.

    The shard's job must allow it too. A worker has `died` if it gave no notice.
    """
    # A proof goes by when each of its builds reached the tests, so their shards must begin together.
    if build.state != "running" or (build.kind, build.purpose) != ("chain", "queue"):
        return False
    # What is on record can't be made to count for nothing.
    if build.symptoms or build.failure:
        return False
    running = set(build.shard_numbers) - {result.shard for result in build.results}
    if shard not in running or any(lost.shard == shard for lost in build.lost_shards):
        return False
    if any(build.seat(each).worker == seat.worker for each in running):
        return False
    return not died or _is_first_death(state, build, build.seat(shard).machine)


def _is_first_death(state: State, build: Build, machine: str) -> bool:
    """Whether no other machine has died under its tree. A later death loses the build, for `deadly_pause`."""
    others = (each for each in state.builds_of(state.candidates[build.candidate]) if each is not build)
    return build.died_on <= {machine} and not any(each.died_on for each in others)
