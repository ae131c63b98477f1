"""Cancels the builds that can hardly land any more, and those that are in the way of the front."""

from collections.abc import Generator

from tollgate.core.model import FIRST, Build
from tollgate.policy.scouted.round import Round

# Once a build has waited this share of a run for workers, overdue builds behind it give theirs up.
MAKE_WAY_AFTER = 0.25
# Within this share of a run of its end, a build costs little more, and is about to tell blame much.
NEARLY_DONE = 0.25
GRACE = 0.1
# Of one tree, within a run.
MOST_CANCELLED = 30


def cut(round: Round, condemned: dict[int, float]) -> Generator[int, None, list[Build]]:
    """A build that has left the line goes on while the line may yet come back to it. Returns the others.

    `condemned` keeps, from round to round, since when each has seemed useless.
    """
    planner, line, evidence, below = round.planner, round.line, round.evidence, round.tuning.cancel_below
    state, cancelled = planner.state, []
    before_now = condemned.copy()
    condemned.clear()
    landing = failing = sure = 0
    for each in line.queued(0, round.horizon):
        if each.suspect and each.chance > 1 - below:
            failing |= 1 << each.column - evidence.first
            sure |= (each.chance > round.tuning.sure) << each.column - evidence.first
        elif not each.out and each.chance < below:
            landing |= 1 << each.column - evidence.first
    # Each of these is a set of changes, of which one is all but sure to fail.
    doomed = []
    for hunt in round.blame.hunts.values():
        chances = {column: chance for column, chance in hunt.finding.chances.items() if column >= line.head}
        if not hunt.is_over and sum(chances.values()) > 1 - below:
            doomed.append(sum(1 << column - evidence.first for column in chances))
    yield round.horizon - line.head >> 3
    for build in state.live():
        is_control = build.purpose == "control" and build.subject and build.priority != FIRST
        entry = line.entries.get(build.subject or build.change or 0)
        if not (build.live and entry and entry.queued and (is_control or build.kind == "chain")):
            continue
        yield 1
        own = line.laid(entry)
        if own and build.candidate == (own.parent if is_control else own.id):
            if (
                is_control
                and entry.chance < below
                and entry.change is not state.head
                and not any(
                    (each.has_failed_a_test or each.silent_index) and not each.excused
                    for each in state.builds_of(own)
                )
            ):
                planner.cancel(build, f"change {build.subject} is no longer expected to fail")
            continue
        is_kept = not planner.is_large or build.candidate == state.root.id
        if not build.live or (is_control and is_kept):
            continue
        before = (1 << entry.column - evidence.first) - 1
        ahead = evidence.tree(state.candidates[build.candidate]) & before
        is_nearly_done = (
            abs((planner.now - (build.began_at or planner.now)) / round.job.run - 1) < NEARLY_DONE
        )
        if bits := ahead & (sure if is_nearly_done else failing):
            why = "change {} is expected to fail"
        elif bits := landing & before & ~ahead:
            why = "change {} is expected to land, and is not in it"
        elif not is_nearly_done and (bits := next((each for each in doomed if ahead & each == each), 0)):
            why = "change {}, or one just ahead of it, is expected to fail"
        else:
            continue
        since = condemned[build.id] = before_now.get(build.id, planner.now)
        # Blame may waver for a round, and a build that is cancelled by mistake costs all its time.
        if 0 <= planner.now - since < GRACE * (since - (build.began_at or since)) and not ahead & sure:
            continue
        if _keeps_coming_back(round, build):
            continue
        planner.cancel(build, why.format(line.columns[evidence.first + bits.bit_length() - 1].change.id))
        cancelled.append(build)
        yield 5
    return cancelled


def _keeps_coming_back(round: Round, build: Build) -> bool:
    """The core replaces what a proof needs at once, so cancelling that again and again would never end."""
    state, since = round.planner.state, round.planner.now - round.job.run
    own = state.builds_of(state.candidates[build.candidate])
    lately = (each for each in own if each.state == "cancelled" and each.planned_at >= since)
    return sum((each.ended_at or 0) <= build.planned_at for each in lately) >= MOST_CANCELLED


def make_way(round: Round) -> None:
    """The head's builds go first. If any build still waits, the last overdue one behind it gives way."""
    planner, state, now = round.planner, round.planner.state, round.planner.now
    head = state.child(state.root, state.queue[0]) if state.queue else None
    for build in state.chain_builds(head) if head else ():
        planner.prioritize(build, min(build.priority, 0))
    if planner.free_workers >= 0:
        return

    def position(build: Build) -> int:
        change = state.changes.get(build.subject or build.change or 0)
        return state.position(change) if change and change.state == "queued" else 0

    live = state.live()
    overdue = (each for each in live if each.change and round.job.is_overdue(each, now))
    if last := max(overdue, key=position, default=None):
        waiting = (each for each in live if each.state == "waiting" and each.attempt and each.kind != "scout")
        starved = (each for each in waiting if now - each.planned_at > MAKE_WAY_AFTER * round.job.run)
        if any(position(each) < position(last) for each in starved):
            planner.cancel(last, "a change ahead of it needs its workers")
