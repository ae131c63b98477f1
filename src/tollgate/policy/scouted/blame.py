"""Keeps a hunt for each failure that nothing else explains, and adds up what the hunts have found."""

import math
import statistics
from bisect import bisect
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import chain

from tollgate.core.model import HUNG, Build
from tollgate.policy.scouted.defects import Defect, Defects
from tollgate.policy.scouted.evidence import Evidence, Failure
from tollgate.policy.scouted.job import SHUFFLED_FROM, Job
from tollgate.policy.scouted.likelihood import Likelihood, Pattern
from tollgate.policy.scouted.line import Entry, Line
from tollgate.policy.scouted.traits import Traits, count, remember, remember_by
from tollgate.policy.scouted.tuning import Tuning
from tollgate.policy.scouted.weighing import Finding, Weighing

# A hunt is given up once its failure is this unlikely to have a cause of its own.
GIVEN_UP_BELOW = 0.02
# A change with one defect is so many times likelier than others to have a second.
SECOND_DEFECT = 15
# A hunt with no new failure is weighed again after so many runs, before it is over and after.
REVIEW = (0.04, 0.15)
# One break may fail many tests, so only so many of a build's failures are hunted at a time.
HUNTS_PER_BUILD = 3
# A round begins so many hunts, and one more for each `CROWD` of queued changes.
NEW_HUNTS = 4
# Culprits within so many places of each other are neighbours.
CROWD = 25
# So many failures of one defect show how the job moves its tests.
FAILURES_TO_LEARN_FROM = 3
# A joint hunt has begun by this share of the time that it takes to find its culprit.
SHOWN_BY = 0.8
# Work is counted in units of reading one build.
WORK_OF_WEIGHING = 500


@dataclass(slots=True, eq=False)
class Hunt:
    # The failure from which it began.
    anchor: Failure
    finding: Finding
    weighed_at: float = -math.inf
    is_over: bool = False
    # It is for all the tests of one defect. See `defects`.
    is_joint: bool = False
    # Each probe is kept with its change, and with whether it is built where that stands.
    probes: list[tuple[Build, Entry, bool]] = field(default_factory=list)
    # Its latest short runs, and whether the test has failed in none.
    wave: list[Build] = field(default_factory=list)
    needs_whole_runs: bool = False
    has_taught_sign: bool = False
    has_taught_test_order: bool = False

    @property
    def failures(self) -> list[Failure]:
        """Returns the failures that it takes for its own, oldest first."""
        explains, half = self.finding.explains, self.finding.real / 2
        own = (each for each in explains if explains[each] >= half)
        return sorted({self.anchor, *own}, key=lambda each: (each.build.id, each.shard))


class Blame:
    def __init__(self, evidence: Evidence, line: Line, traits: Traits, tuning: Tuning) -> None:
        self._evidence, self._line, self._traits, self._tuning = evidence, line, traits, tuning
        self.hunts: dict[Failure, Hunt] = {}
        # Each column has the hunts whose culprit it may be.
        self._against: dict[int, dict[Hunt, None]] = {}
        # Each sign has the columns of its likely culprits, in order.
        self.found: dict[str, list[int]] = {}
        # The failures that may need a hunt.
        self.news: list[Failure] = []
        # Builds up to this one have taught the policy before it.
        self.taught_until = 0
        self._defects, self._weighed_jointly_at = Defects(), -math.inf
        self._joint: dict[Defect, Hunt] = {}

    def against(self, entry: Entry) -> list[Hunt]:
        """The surest first."""
        hunts = (each for each in self._against.get(entry.column, ()) if entry.column in each.finding.chances)
        return sorted(hunts, key=lambda each: -round(each.finding.chances[entry.column], 2))

    def chance(self, entry: Entry) -> float:
        """Returns the chance that it fails where it stands. Hunts of different signs are not independent."""
        if (column := entry.column) not in self._against:
            return 0.0
        clear: dict[str, float] = {}
        for hunt in self._against[column]:
            # After a pass, only a new failure counts against it. That bounds the harm of a wrong belief.
            if entry.cleared_until and hunt.failures[-1].build.id < entry.cleared_until:
                continue
            sign = hunt.anchor.sign
            clear[sign] = clear.get(sign, 1.0) * (1 - hunt.finding.chances.get(column, 0.0))
        return 1 - min(clear.values(), default=1)

    def masks(self, column: int) -> float:
        """The share of shards that its defects are expected to stop."""
        hunts = self._against.get(column, ())
        return sum(each.finding.chances.get(column, 0.0) * each.finding.pattern.stops for each in hunts)

    def _boost(self, column: int, anchor: Failure) -> float:
        if column not in self._against:
            return 1.0
        others = (each for each in self._against[column] if each.anchor.key != anchor.key)
        return 1 + SECOND_DEFECT * max((each.finding.by_itself.get(column, 0) for each in others), default=0)

    def _break_rate(self, job: Job, anchor: Failure) -> float:
        """It is far higher where several neighbours have broken that test, as a sweeping edit may."""
        found, top = self.found.get(anchor.sign, ()), self._evidence.tops[anchor.row]
        neighbours = bisect(found, top + CROWD) - bisect(found, top - CROWD)
        return max(job.break_rate(anchor.sign), (neighbours - 1) / (2 * CROWD))

    def weigh(self, likelihood: Likelihood, now: float) -> Iterator[int]:
        """Yields the work done."""
        yield from self._weigh_jointly(likelihood, now)
        job, self.found = likelihood.job, {}
        for column in sorted(self._against):
            likely = [each for each in self._against[column] if each.finding.culprits[column] > 0.5]
            for sign in dict.fromkeys(each.anchor.sign for each in likely):
                self.found.setdefault(sign, []).append(column)
        by_sign: dict[str, dict[Hunt, None]] = {}
        for hunt in self.hunts.values():
            by_sign.setdefault(hunt.anchor.sign, {})[hunt] = None
        lands = self._evidence.lands()
        for hunt in chain(self._due(job, now), self._new()):
            alike = by_sign.setdefault(hunt.anchor.sign, {})
            alike[hunt], known = None, dict[int, float]()
            for other in alike:
                if other is not hunt and other.anchor in self.hunts:
                    for column, chance in other.finding.chances.items():
                        known[column] = max(known.get(column, 0), chance)
            weighing = Weighing(
                likelihood,
                hunt.anchor,
                hunt.finding,
                self._break_rate(job, hunt.anchor),
                known,
            )
            self._update(hunt, weighing.finding(lands, partial(self._boost, anchor=hunt.anchor)), now)
            yield WORK_OF_WEIGHING

    def _weigh_jointly(self, likelihood: Likelihood, now: float) -> Iterator[int]:
        """Keeps one hunt for each of the `Defects`, in place of those of its failures."""
        job, defects = likelihood.job, self._defects
        if job.is_joint and 0 <= now - self._weighed_jointly_at < REVIEW[0] * job.run:
            defects.take(self.news)
            return
        self._weighed_jointly_at, before = now, defects.taken
        findings = yield from defects.weigh(likelihood)
        self.news += (each for each in before if each not in defects.taken)
        for hunt in [each for each in self.hunts.values() if each.is_joint or each.anchor in defects.taken]:
            self._retract(hunt, None)
            hunt.finding = Finding(hunt.finding.pattern)
            del self.hunts[hunt.anchor]
        earlier, self._joint = self._joint, {}
        for defect, finding in findings.items():
            if anchor := next((each for each in finding.explains if each not in self.hunts), None):
                hunt = earlier.get(defect) or Hunt(anchor, Finding(finding.pattern), is_joint=True)
                hunt.anchor, self.hunts[anchor], self._joint[defect] = anchor, hunt, hunt
                self._update(hunt, finding, now)

    def _due(self, job: Job, now: float) -> Iterator[Hunt]:
        """The hunts to weigh again. It ends those that the queue has passed."""
        evidence = self._evidence
        # For each sign, this gathers the changes in the builds that have newly shown it.
        touched: dict[str, int] = {}
        for failure in filter(lambda each: each.stands, self.news):
            touched[failure.sign] = touched.get(failure.sign, 0) | evidence.bits(failure.row)
        for hunt in [each for each in self.hunts.values() if not each.is_joint]:
            if not hunt.anchor.stands or evidence.tops[hunt.anchor.row] < self._line.head:
                self._end(hunt)
                continue
            bits, finding = touched.get(hunt.anchor.sign, 0), hunt.finding
            held = (bits >> max(0, column - evidence.first) & 1 for column in finding.culprits)
            has_news = (bits and (finding.general > 0.1 or any(held))) or (hunt.probes and job.shuffled > 0.5)
            if has_news or not 0 <= now - hunt.weighed_at < REVIEW[hunt.is_over] * job.run:
                yield hunt

    def _new(self) -> Iterator[Hunt]:
        evidence, news, self.news = self._evidence, dict.fromkeys(self.news), []
        allowed = NEW_HUNTS + (self._line.end - self._line.head) // CROWD
        # The fewer changes a build holds, the more its failure says.
        for failure in sorted(news, key=lambda each: (evidence.placed[each.row], evidence.tops[each.row])):
            if not failure.stands or failure in self.hunts or failure.explained > 0.5:
                continue
            # `_due` would end at once a hunt among changes that have all ended.
            if evidence.tops[failure.row] < self._line.head:
                continue
            # A short run says nothing of when or where its test shows in a whole one.
            if failure.build.focus or failure in self._defects.taken:
                continue
            beside = filter(None, map(self.hunts.get, evidence.failures[failure.row]))
            if not allowed or sum(not each.is_over for each in beside) >= HUNTS_PER_BUILD:
                self.news.append(failure)
            else:
                # A new policy must find all its suspects again before it lays the line.
                allowed -= failure.build.id > self.taught_until
                yield self.hunts.setdefault(failure, Hunt(failure, Finding(Pattern(failure.seconds))))

    def _update(self, hunt: Hunt, finding: Finding, now: float) -> None:
        anchor, sure = hunt.anchor, self._tuning.sure
        self._retract(hunt, finding)
        hunt.finding, hunt.weighed_at = finding, now
        for column in finding.culprits:
            self._against.setdefault(column, {})[hunt] = None
        for failure, chance in finding.explains.items():
            failure.explained += chance
            failure.unforeseen *= 1 - finding.foresees[failure]
        queued = [chance for column, chance in finding.chances.items() if self._line.columns[column].queued]
        hunt.is_over = sum(queued) < 1 - sure or max(queued) > sure
        if finding.real < GIVEN_UP_BELOW and not hunt.is_joint:
            self._end(hunt)
        elif anchor.build.id > self.taught_until:
            self._learn(hunt)

    def _retract(self, hunt: Hunt, instead: Finding | None) -> None:
        for column in hunt.finding.culprits:
            del self._against[column][hunt]
            if not self._against[column]:
                del self._against[column]
        for failure, chance in hunt.finding.explains.items() if instead is not hunt.finding else ():
            failure.explained -= chance
            failure.unforeseen /= 1 - hunt.finding.foresees[failure]
            if (
                chance > 0.25 >= (instead.explains.get(failure, 0) if instead else 0)
                and failure is not hunt.anchor
            ):
                self.news.append(failure)

    def _end(self, hunt: Hunt) -> None:
        anchor, finding, columns = hunt.anchor, hunt.finding, self._line.columns
        gone = (column for column in finding.culprits if column not in columns or not columns[column].queued)
        # A culprit that has left the queue still explains the builds that held it.
        self._retract(hunt, finding if sum(map(finding.culprits.__getitem__, gone)) > 0.5 else None)
        del self.hunts[anchor]

    def _learn(self, hunt: Hunt) -> None:
        traits, finding = self._traits, hunt.finding
        is_located = max(finding.culprits.values(), default=0) >= 0.9
        self._learn_test_order(hunt, is_located=is_located)
        if is_located and not hunt.has_taught_sign:
            hunt.has_taught_sign = True
            count(traits.broken_signs, hunt.anchor.sign)
            traits.pairs.add(finding.paired)
            culprit = self._line.columns[max(finding.culprits, key=finding.culprits.__getitem__)]
            traced = (
                each for each in self._against[culprit.column] if each.finding.culprits[culprit.column] >= 0.9
            )
            signs = {each.sign for each in hunt.failures}
            is_further = any(each.anchor.sign not in signs for each in traced)
            traits.further_signs.add(len(signs) - 1 + is_further, len(signs))
            seconds, stops = traits.shows.get(culprit.change.id, (math.inf, 0.0))
            # The first failures of a joint hunt's defect pass for those of others.
            shown_after = max(
                hunt.anchor.seconds, SHOWN_BY * (hunt.weighed_at - culprit.tested_at) if hunt.is_joint else 0
            )
            shows = round(min(seconds, shown_after), 2), min(1.0, stops + finding.pattern.stops)
            remember_by(traits.shows, culprit.change.id, shows)

    def _learn_test_order(self, hunt: Hunt, *, is_located: bool) -> None:
        traits, finding = self._traits, hunt.finding
        if hunt.has_taught_test_order or finding.pattern.is_broad or hunt.anchor.sign == HUNG:
            return
        # Chain builds are cancelled at the first failures, so only scouts show the late ones.
        own = [each for each, chance in finding.fires.items() if chance > 0.9 and each.build.kind == "scout"]
        # Without a name, a change's other defects may show first.
        own = [each for each in own if (each.sign or each.build.state == "failed") and not each.build.focus]
        if len({each.row for each in own}) < FAILURES_TO_LEARN_FROM:
            return
        spread = statistics.stdev(math.log(each.seconds) for each in own)
        is_done = is_located and not any(each.live for each, _, _ in hunt.probes)
        # The first failures are close together in any order, so only a wide spread tells early.
        if is_done or (spread > SHUFFLED_FROM and len(own) > FAILURES_TO_LEARN_FROM):
            hunt.has_taught_test_order = True
            remember(traits.spreads, round(spread, 3))
            seats = {(each.build.candidate, each.shard) for each in own if not each.build.only}
            if len(trees := {tree for tree, _ in seats}) > 1:
                remember(traits.moves, max(Counter(shard for _, shard in seats).values()) < len(trees))
