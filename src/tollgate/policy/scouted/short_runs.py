"""Where the job can run a named test alone, a hunt asks for that instead of whole shards.

A short run answers in minutes, and no other failed test hides its answer. So one wave tries the test at many
places of the line, and the first that fails is the culprit's. A hunt whose test does not fail so gets probes.
"""

from collections import Counter
from collections.abc import Iterator

from tollgate.core.model import Build, Candidate, Focus
from tollgate.policy.scouted.batches import PRIORITY, WORK_OF_A_SCOUT, ScoutBatches
from tollgate.policy.scouted.blame import Hunt
from tollgate.policy.scouted.job import SHORT_WITHIN, is_a_test
from tollgate.policy.scouted.line import Entry
from tollgate.policy.scouted.round import Round

IN_PLACE, ALONE = (
    "It tries a failed test where this change stands, and decides nothing",
    "It tries a failed test on this change alone, and decides nothing",
)
# For one wave of one hunt: the places that it tries, and the changes that it tries alone.
PLACES, MOST_ALONE = 12, 6
MOST_TESTS = 10
WORTH_A_WAVE = 0.1
# In a shorter queue, the changes' own builds tell as much.
LEAST_QUEUED = 4
# A suspect that may fail only beside another is tried again whenever the line ahead of it has changed.
MAY_BE_PAIRED = 0.02


class ShortRuns:
    def __init__(self, batches: ScoutBatches) -> None:
        self._batches = batches
        self._running: list[Build] = []

    def adopt(self, build: Build) -> None:
        self._running.append(build)

    def send(self, round: Round) -> Iterator[int]:
        """Marks the hunts that it serves. Yields the work done."""
        planner, asked = round.planner, dict[tuple[int, int, str], list[Hunt]]()
        for build in self._running:
            if planner.now - (build.began_at or planner.now) > SHORT_WITHIN * round.job.run:
                planner.cancel(build, "it is no shorter than a whole run")
        self._running = [each for each in self._running if each.live]
        for hunt in list(round.blame.hunts.values()):
            if any(each.live for each in hunt.wave):
                continue
            if hunt.wave:
                hunt.wave, hunt.weighed_at = [], -float("inf")
                hunt.needs_whole_runs = not round.evidence.fails_alone(hunt.anchor.sign)
            elif serves(round, hunt):
                for candidate, why in self._wave(round, hunt):
                    if not _was_asked(round, candidate, hunt.anchor.sign):
                        asked.setdefault((candidate.id, hunt.anchor.shard, why), []).append(hunt)
                yield WORK_OF_A_SCOUT // 4
        for (id, shard, why), hunts in asked.items():
            self._start(round, planner.state.candidates.get(id), shard, why, hunts[:MOST_TESTS])
            yield WORK_OF_A_SCOUT // 4

    def _start(self, round: Round, tree: Candidate | None, shard: int, why: str, hunts: list[Hunt]) -> None:
        planner = round.planner
        only = (shard,) if round.job.moving < 0.5 else tuple(planner.focusing_shards)
        if not tree or tree.void or tree.broken or tree is planner.state.root:
            return
        if round.has_room_for_scouts(1, only):
            focus = Focus(tuple(dict.fromkeys(each.anchor.sign for each in hunts)))
            self.adopt(
                build := planner.start(tree, "scout", PRIORITY, why, fail_fast=False, only=only, focus=focus)
            )
            for hunt in hunts:
                hunt.wave.append(build)

    def _wave(self, round: Round, hunt: Hunt) -> Iterator[tuple[Candidate, str]]:
        line, state, finding = round.line, round.planner.state, hunt.finding
        doubts = {
            line.columns[column]: chance for column, chance in finding.chances.items() if column >= line.head
        }
        doubts = {each: chance for each, chance in doubts.items() if each.queued and not each.unmergeable}
        if (total := sum(doubts.values())) < WORTH_A_WAVE:
            return
        likeliest = max(doubts, key=doubts.__getitem__)
        if doubts[likeliest] > round.tuning.sure:
            if finding.paired > MAY_BE_PAIRED and (own := line.laid(likeliest)):
                yield own, IN_PLACE
            return
        is_placed = round.evidence.placed[hunt.anchor.row]
        # A pass clears nobody until the test is known to fail without the others.
        if not round.evidence.fails_alone(hunt.anchor.sign) and (
            failed := state.candidates.get(hunt.anchor.build.candidate)
        ):
            yield failed, IN_PLACE if is_placed else ALONE
        # The places are spread half by chance and half evenly. A likely change is also tried just ahead.
        is_first, due = True, 0.5
        for entry, chance in doubts.items():
            count, due = divmod(due + PLACES * (chance / total + 1 / len(doubts)) / 2, 1)
            if count and (own := line.laid(entry)):
                yield own, IN_PLACE
                if is_first or chance > WORTH_A_WAVE or len(doubts) <= PLACES:
                    yield state.candidates[own.parent or 0], IN_PLACE
                is_first = False
        for entry in () if is_placed else sorted(doubts, key=lambda each: -doubts[each])[:MOST_ALONE]:
            if tip := self._alone(round, hunt, entry):
                yield tip, ALONE

    def _alone(self, round: Round, hunt: Hunt, entry: Entry) -> Candidate | None:
        root = round.planner.state.root
        along = self._batches.relatives(round, [entry], root, Counter())
        along = [each for each in along if hunt.finding.culprits.get(each.column, 0) < 0.02]
        return self._batches.tree(round, root, [entry, *along])


def serves(round: Round, hunt: Hunt) -> bool:
    is_narrow = is_a_test(hunt.anchor.sign) and not (hunt.finding.pattern.is_broad or hunt.is_joint)
    can_focus = round.job.has_short_runs and hunt.anchor.shard in round.planner.focusing_shards
    is_worth_it = len(round.planner.state.queue) >= LEAST_QUEUED
    return is_narrow and can_focus and is_worth_it and not hunt.needs_whole_runs


def _was_asked(round: Round, candidate: Candidate, test: str) -> bool:
    builds = round.planner.state.builds_of(candidate)
    return any(each.focus and test in each.focus.tests and each.state != "lost" for each in builds)
