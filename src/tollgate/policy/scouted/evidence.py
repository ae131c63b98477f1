"""What the recent builds show: which changes each held, how far each of its shards got, and what failed.

Each build has a row in a few arrays. Builds are read from the state, so a new policy just reads them all.
"""

import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from tollgate.core.model import HUNG, MAX_SYMPTOMS, Build, Candidate
from tollgate.core.views import StateView
from tollgate.policy.scouted.job import ABORTED, MANY, UNNAMED, Job, is_a_test
from tollgate.policy.scouted.line import Entry, Line

Floats = NDArray[np.floating]
Indexes = NDArray[np.intp]
Flags = NDArray[np.bool_]
# Stands for a time of zero, which has no logarithm.
INSTANT = 1e-3
# A failure stopped its shard if that ended within this share of its time. For a job that names failures as it
# goes, it must also have ended this early in a run.
STOPPED_WITHIN, ENDED_EARLY = 0.03, 0.7
# A late failure may only mean a slow machine, so its shard counts as having got this far towards it.
SURELY_REACHED = 0.85
# A row is kept until so many changes behind its last one have ended.
KEPT_FOR = 16
# A chain build that is cancelled this early in a run has been replaced, and says next to nothing.
TOO_SHORT = 0.3
# Joint hunts read so many failures of each shard.
FIRST_FAILURES = 2
COLUMNS_PER_SHIFT = 256
# The changes of a tree are remembered at every so-manieth depth, for so many trees.
MILESTONE, MOST_TREES = 16, 20_000
FREE = -1
SHORT_SUM = 8
# These sizes are in bytes.
WORD, COPIED_AT_ONCE, COPIED_PER_WORK = 8, 2**20, 2**11
_BITS = (1 << np.arange(8, dtype=np.uint8))[:, None]


@dataclass(slots=True, eq=False)
class Failure:
    build: Build
    row: int
    # A test's name, `UNNAMED`, `HUNG` or `ABORTED`.
    sign: str
    shard: int
    seconds: float
    # How many shards showed it, and how many ran no further test.
    shards: int = 1
    stopped: int = 0
    # Over all hunts: the sum of what they explain of it, and the product of what they don't foresee.
    explained: float = 0.0
    unforeseen: float = 1.0
    # A failure no longer stands once it is forgotten, or once its shard has passed after all.
    stands: bool = True

    @property
    def key(self) -> tuple[str, int | None]:
        """A test runs in one shard, so a name in several is one error, such as a compiler's."""
        return self.sign, self.shard if self.sign in (UNNAMED, HUNG) else None


class Evidence:
    def __init__(self, state: StateView, line: Line, shards: int) -> None:
        self._state, self._line = state, line
        self.rows: dict[int, int] = {}
        self._builds: dict[int, Build] = {}
        self._free: list[int] = []
        self.failures: dict[int, list[Failure]] = {}
        self.by_sign: dict[str, dict[Failure, None]] = {}
        # Each test has the rows of the short runs that it has passed.
        self._confirmed: dict[str, set[int]] = {}
        # Each row has its build's last column, and the column of the head when that began.
        self.tops, self.heads = np.zeros(0, np.intp), np.zeros(0, np.intp)
        self.began = np.zeros(0)
        # It was built where its changes stand, and not on main alone.
        self.placed = np.zeros(0, np.bool_)
        # It passed, but on too narrow a diff to excuse a failure of its changes.
        self.narrow_passes = np.zeros(0, np.bool_)
        # Each shard ran for so many seconds: NaN while it runs, and infinite if it ran every test.
        self.reach = np.zeros((0, shards))
        # One bit for each column from `first` on, here and in the numbers below.
        self._holds = np.zeros((0, WORD), np.uint8)
        # This holds the same bytes transposed, since a hunt reads a few columns of thousands of rows.
        self._held_by = self._holds.T.copy()
        self.first = 0
        merged = (each.column for each in line.columns.values() if each.change.state == "merged")
        self._landed = self._landed_at_first = sum(1 << column for column in merged)
        self._trees: dict[int, int] = {}

    def ended(self, entry: Entry) -> None:
        self._landed |= entry.lands << entry.column - self.first

    def tree(self, candidate: Candidate) -> int:
        """The changes that it holds, landed or not. Negative if one is unknown, having left the queue."""
        path: list[Candidate] = []
        while candidate.id not in self._trees and not candidate.landed and candidate.parent:
            path.append(candidate)
            candidate = self._state.candidates[candidate.parent]
        entries, bits = self._line.entries, self._trees.get(candidate.id)
        if bits is None:
            bits = self._landed_in(candidate)
        for each in reversed(path):
            entry = entries.get(each.change or 0)
            bits = bits | 1 << entry.column - self.first if entry else -1
            if each.depth % MILESTONE == 0 or each is path[0]:
                self._trees[each.id] = bits
        return bits

    def _landed_in(self, main: Candidate) -> int:
        entries = self._line.entries
        if main.change:
            entry = entries.get(main.change)
            return self._landed & (2 << entry.column - self.first) - 1 if entry else 0
        # It came from outside, which makes the policy anew. Yet an earlier policy may have landed more on it.
        # Thousands of scouts may stand on the present main, and none of those has landed.
        for change, child in () if main.id == self._state.root.id else main.children.items():
            if self._state.candidates[child].landed:
                return (
                    self._landed & (1 << entries[change].column - self.first) - 1 if change in entries else 0
                )
        return self._landed_at_first >> self.first

    def bits(self, row: int) -> int:
        return int.from_bytes(self._holds[row].tobytes(), "little")

    def members(self, row: int) -> Indexes:
        """The columns of the changes that may have failed it.

        In place, those that have landed did not. Elsewhere, one may have lacked a change that it needs.
        """
        on_main = (1 << int(self.heads[row]) - self.first) - 1
        bits = self.bits(row) & ~(self._landed if self.placed[row] else self._landed & on_main)
        return np.flatnonzero(np.unpackbits(_bytes(bits), bitorder="little")) + self.first

    def held(self, row: int, columns: range) -> Flags:
        return self._flags(self.bits(row), columns)

    def is_telling(self, row: int) -> bool:
        return bool(self.began[row] < math.inf and not self.narrow_passes[row])

    def telling_rows(self) -> Indexes:
        return np.flatnonzero((self.tops != FREE) & (self.began < math.inf) & ~self.narrow_passes)

    def columns_since(self, rows: Indexes) -> Indexes:
        """All from the first that was queued when one of these builds began."""
        last = int(self.tops[rows].max())
        # A build of main holds no change that was queued.
        return np.arange(max(min(int(self.heads[rows].min()), last), self.first), last + 1)

    def has_landed(self, columns: Indexes) -> Flags:
        """The columns must have no gap."""
        return self._flags(self._landed, range(columns[0], columns[-1] + 1))

    def relatives(self, columns: Indexes) -> list[dict[int, float]]:
        return [self._line.columns[column].relatives for column in columns.tolist()]

    def lands(self) -> Flags:
        """Tells, for each column from `first`, whether its change has landed or is expected to."""
        line = self._line
        expected = np.array([line.columns[column].lands for column in range(line.head, line.end)], np.bool_)
        return np.concatenate([self._flags(self._landed, range(self.first, line.head)), expected])

    def _flags(self, bits: int, columns: range) -> Flags:
        packed = _bytes(bits >> columns.start - self.first | 1 << len(columns))
        return np.unpackbits(packed, count=len(columns), bitorder="little").view(np.bool_)

    def _packed(self, columns: Indexes) -> NDArray[np.uint8]:
        wanted = np.zeros(8 * self._holds.shape[1], np.bool_)
        wanted[columns - self.first] = True
        return np.packbits(wanted, bitorder="little")

    def held_by(self, columns: Indexes, rows: Indexes) -> Flags:
        """Tells, for each column and row, whether the build holds the change. Columns must be in order."""
        places = columns - self.first
        bytes_ = places >> 3
        if bytes_[-1] >= len(self._held_by):
            deque(self.make_room(0), maxlen=0)
        is_new = np.ones(len(places), np.bool_)
        is_new[1:] = bytes_[1:] != bytes_[:-1]
        packed = self._gather(bytes_[is_new], rows)[is_new.cumsum() - 1]
        packed &= _BITS[places & 7]
        return np.asarray(packed != 0)

    def _gather(self, bytes_: Indexes, rows: Indexes) -> NDArray[np.uint8]:
        """By byte and row. Indexing by both at once would copy the other rows too, or take far longer."""
        packed = np.empty((len(bytes_), len(rows)), np.uint8)
        for byte, part in zip(bytes_.tolist(), packed, strict=True):
            self._held_by[byte].take(rows, out=part, mode="clip")
        return packed

    def weight_with(self, columns: range, rows: Indexes, weights: Floats) -> Floats:
        """Sums, for each column, the weights of the rows that hold it. Equal rows are read once."""
        low, skipped = divmod(columns.start - self.first, 8)
        packed = self._holds[rows, low : low + (skipped + len(columns)) // 8 + 1]
        kinds: dict[bytes, int] = {}
        parts = packed.view(f"V{packed.shape[1]}").ravel().tolist()
        sums = np.bincount([kinds.setdefault(each, len(kinds)) for each in parts], weights)
        packed = np.frombuffer(b"".join(kinds), np.uint8).reshape(len(kinds), -1)
        held = np.unpackbits(packed, axis=1, count=skipped + len(columns), bitorder="little")
        return product(sums.astype(np.float32), held.astype(np.float32))[skipped:]

    def holds_any(self, rows: Indexes, columns: Indexes) -> Flags:
        (bytes_,) = (wanted := self._packed(columns)).nonzero()
        packed = self._gather(bytes_, rows) & wanted[bytes_, None]
        return np.asarray(np.bitwise_or.reduce(packed) != 0)

    def covers(self, rows: Indexes, columns: Indexes) -> Flags:
        """Whether each holds all of these changes that are ahead of its last. They must be in order."""
        (words,) = (wanted := self._packed(columns).view(np.uint64)).nonzero()
        span = slice(words[0], words[-1] + 1) if len(words) else slice(0)
        held = np.bitwise_count(self._holds.view(np.uint64)[rows, span] & wanted[span]).sum(axis=1)
        return np.asarray(held == columns.searchsorted(self.tops[rows], "right"))

    def build(self, id: int) -> Build | None:
        """It may have ended and been archived since it was last read."""
        return self._builds[self.rows[id]] if id in self.rows else self._state.builds.get(id)

    def read(self, build: Build, job: Job, *, placed: bool) -> list[Failure]:
        """Returns the failures that are new."""
        state, candidate = self._state, self._state.candidates.get(build.candidate)
        # A pass on too new a base may have skipped the test that failed.
        is_narrow_pass = (build.kind, build.state) == ("chain", "passed") and bool(
            candidate and not state.can_land(build, candidate)
        )
        if build.id not in self.rows and not (candidate and self._add(build, candidate, placed)):
            return []
        row = self.rows[build.id]
        if build.focus:
            return self._read_short(build, row, build.focus.tests)
        reach, failures = _shown(build, row, job.run)
        if len(reach) != job.shards:
            reach = _in_shards_of_main(reach, failures, job.shards)
        for failure in () if job.names_all else failures:
            reach[failure.shard] = min(SURELY_REACHED * failure.seconds, reach[failure.shard])
        if job.is_joint:
            failures = _first_failures(failures, reach)
        elif job.names_scatter and (rare := [each for each in failures if _is_rare(each, job)]):
            # The first stands for them all, and hides any other such break.
            failures = [each for each in failures if each not in rare]
            failures.append(Failure(build, row, MANY, rare[0].shard, rare[0].seconds, stopped=1))
            reach = [min(SURELY_REACHED * rare[0].seconds, seconds) for seconds in reach]
        is_brief = not (build.live or failures) and max(reach) <= TOO_SHORT * job.run * (
            build.kind != "scout"
        )
        if is_brief:
            self._drop(row)
            return []
        self.narrow_passes[row] = is_narrow_pass
        self.reach[row], self.began[row] = reach, math.inf if build.began_at is None else build.began_at
        return self._replace_failures(row, failures) if failures or row in self.failures else []

    def _read_short(self, build: Build, row: int, tests: tuple[str, ...]) -> list[Failure]:
        """It speaks only of the tests that it was asked for."""
        self.narrow_passes[row], self.reach[row] = False, 0
        self.began[row] = math.inf if build.began_at is None else build.began_at
        for test in filter(build.confirms, tests):
            self._confirmed.setdefault(test, set()).add(row)
        failed = (each for each in tests if each in build.named_at)
        return self._replace_failures(
            row, [Failure(build, row, each, build.only[0] % self.reach.shape[1], INSTANT) for each in failed]
        )

    def fails_alone(self, test: str) -> bool:
        return any(each.build.focus for each in self.by_sign.get(test, ()))

    def alibis(self, test: str) -> list[int]:
        """The rows of the short runs that it has passed. A test that fails only after others has none."""
        return [*self._confirmed[test]] if test in self._confirmed and self.fails_alone(test) else []

    def _add(self, build: Build, candidate: Candidate, placed: bool) -> bool:
        if (bits := self.tree(candidate)) <= 0:
            return False
        deque(self.make_room(1), maxlen=0)
        row = self.rows[build.id] = self._free.pop()
        packed = _bytes(bits)
        self._holds[row] = 0
        self._holds[row, : len(packed)] = packed
        self._held_by[:, row] = self._holds[row]
        self.tops[row], self.heads[row] = self.first + bits.bit_length() - 1, self._line.head
        self._builds[row], self.placed[row] = build, placed
        return True

    def make_room(self, builds: int) -> Iterator[int]:
        """Makes room for so many more rows. It yields the work done, since the arrays may have tens of MB."""
        size, width = self._holds.shape
        more = size // 4 + builds + 64 if builds > len(self._free) else 0
        needed = (self._line.end - self.first) // 8 + 1
        wider = needed + needed // 4 if needed > width else width
        # `covers` reads whole words.
        wider += -wider % WORD
        if not more and wider == width:
            return
        holds, held_by = np.zeros((size + more, wider), np.uint8), np.zeros((wider, size + more), np.uint8)
        for new, old in ((holds, self._holds), (held_by, self._held_by)):
            parts = old.size // COPIED_AT_ONCE + 1
            to = np.array_split(new[: len(old), : old.shape[1]], parts)
            for part, source in zip(to, np.array_split(old, parts), strict=True):
                part[:] = source
                yield part.size // COPIED_PER_WORK
        self._holds, self._held_by = holds, held_by
        self._free += reversed(range(size, size + more))
        self.tops = np.pad(self.tops, (0, more), constant_values=FREE)
        self.heads, self.began = np.pad(self.heads, (0, more)), np.pad(self.began, (0, more))
        self.placed, self.narrow_passes = (
            np.pad(self.placed, (0, more)),
            np.pad(self.narrow_passes, (0, more)),
        )
        self.reach = np.pad(self.reach, ((0, more), (0, 0)))

    def _replace_failures(self, row: int, failures: list[Failure]) -> list[Failure]:
        known = {each.key: each for each in self.failures.pop(row, ())}
        new = []
        for failure in failures:
            kept = known.pop(failure.key, failure)
            kept.shards, kept.stopped = failure.shards, failure.stopped
            self.failures.setdefault(row, []).append(kept)
            if kept is failure:
                self.by_sign.setdefault(failure.sign, {})[failure] = None
                new.append(failure)
        for failure in known.values():
            failure.stands = False
            del self.by_sign[failure.sign][failure]
            if not self.by_sign[failure.sign]:
                del self.by_sign[failure.sign]
        return new

    def discard(self, build: Build) -> None:
        if build.id in self.rows:
            self._drop(self.rows[build.id])

    def _drop(self, row: int) -> None:
        self._replace_failures(row, [])
        del self.rows[(build := self._builds.pop(row)).id]
        for test in self._confirmed.keys() & build.focus.tests if build.focus else ():
            self._confirmed[test].discard(row)
            if not self._confirmed[test]:
                del self._confirmed[test]
        self.tops[row] = FREE
        self._free.append(row)

    def sound(self, columns: range) -> Iterator[tuple[Build, list[Failure]]]:
        """The builds that end in these columns and whose changes have all landed, with their flakes."""
        rows = np.flatnonzero((self.tops >= columns.start) & (self.tops < columns.stop) & ~self.narrow_passes)
        # They come in the queue's order, so that a new policy learns from them as the last one did.
        for row in rows[self.tops[rows].argsort(kind="stable")].tolist():
            if not self.bits(row) & ~self._landed:
                yield self._builds[row], self.failures.get(row, [])

    def forget(self) -> range:
        """Drops the rows that say nothing of a queued change. Returns the columns that no row needs."""
        oldest = self._line.head - KEPT_FOR
        for row in np.flatnonzero((self.tops != FREE) & (self.tops < oldest)).tolist():
            self._drop(row)
        needed = min(oldest, int(self.heads[self.tops != FREE].min(initial=oldest)))
        count = max(0, needed - self.first) // COLUMNS_PER_SHIFT * COLUMNS_PER_SHIFT
        if count or len(self._trees) > MOST_TREES:
            self._trees.clear()
        if count:
            self._holds, self._held_by = self._holds[:, count // 8 :], self._held_by[count // 8 :]
            self.first, self._landed = self.first + count, self._landed >> count
            deque(self.make_room(0), maxlen=0)
        return range(self.first - count, self.first)


def product(left: Floats, right: Floats) -> Floats:
    """`left @ right`, in double precision if the sums are short.

    OpenBLAS's single-precision kernel for short sums on AVX-512 also computes with leftovers on its stack.
    It discards that part, but numpy then warns of an invalid value.
    """
    return np.asarray((left.astype(float) if left.shape[-1] <= SHORT_SUM else left) @ right)


def _bytes(bits: int) -> NDArray[np.uint8]:
    return np.frombuffer(bits.to_bytes(-(-bits.bit_length() // 8), "little"), np.uint8)


def _first_failures(failures: list[Failure], reach: list[float]) -> list[Failure]:
    """A few of each shard, which then counts as stopped in `reach`. More would mostly repeat them."""
    kept, counts = [], [0] * len(reach)
    for failure in failures:
        if counts[failure.shard] < FIRST_FAILURES or not is_a_test(failure.sign):
            kept.append(failure)
            counts[failure.shard] += 1
            if counts[failure.shard] == FIRST_FAILURES:
                reach[failure.shard] = min(SURELY_REACHED * failure.seconds, reach[failure.shard])
    return kept


def _is_rare(failure: Failure, job: Job) -> bool:
    return (
        failure.shards == 1
        and failure.sign not in (UNNAMED, HUNG, ABORTED)
        and not job.has_flaked(failure.sign)
    )


def _signs(build: Build) -> Iterator[tuple[float, int, str]]:
    """Yields each with its seconds and its shard. A shard that passed has tolerated what it reported."""
    outcomes = {result.shard: result.outcome for result in build.results}
    for symptom in build.symptoms:
        if outcomes.get(symptom.shard) != "passed":
            yield symptom.seconds, symptom.shard, symptom.test or HUNG
    for result in build.results:
        is_news = result.outcome == "failed" and all(each.shard != result.shard for each in build.symptoms)
        if is_news or result.outcome == "timeout":
            yield result.seconds, result.shard, result.cause


def _in_shards_of_main(reach: list[float], failures: list[Failure], shards: int) -> list[float]:
    """Around an edit of the jobs, builds have other shards. Those are folded onto main's, as a guess."""
    for failure in failures:
        failure.shard %= shards
    return [min(reach[shard % len(reach) :: shards]) for shard in range(shards)]


def _shown(build: Build, row: int, run: float) -> tuple[list[float], list[Failure]]:
    """How far each shard got, and the failures."""
    # A lost shard may have died long before the gate gave up on it.
    began = math.inf if build.began_at is None or build.state == "lost" else build.began_at
    ran = math.nan if build.live else max((build.ended_at or 0) - began, 0.0)
    reach = [ran if shard in build.shard_numbers else 0.0 for shard in range(build.shards)]
    ends = {result.shard: result.seconds for result in build.results}
    # Nothing in the build can fail a shard that it skips.
    for shard in (*ends, *build.skipped):
        reach[shard] = math.inf
    failures: dict[tuple[str, int | None], Failure] = {}
    signs: dict[int, set[str]] = {}
    for seconds, shard, sign in sorted(_signs(build)):
        if sign in signs.setdefault(shard, set()):
            continue
        signs[shard].add(sign)
        failure = Failure(build, row, sign, shard, max(seconds, INSTANT), 0)
        failure = failures.setdefault(failure.key, failure)
        failure.shards += 1
        # A job that names its failures as it goes has nothing left to hide at its end.
        has_ended = seconds >= (1 - STOPPED_WITHIN) * ends.get(shard, math.inf)
        has_ended &= not build.symptoms or seconds < ENDED_EARLY * run
        if has_ended or sign == HUNG or len(signs[shard]) >= MAX_SYMPTOMS - 1:
            failure.stopped += 1
            reach[shard] = SURELY_REACHED * seconds
    early = [each for each in failures.values() if each.sign == UNNAMED and each.seconds < ENDED_EARLY * run]
    for failure in early if len(early) == build.shards - len(build.skipped) else ():
        failure.shards = failure.stopped = len(early)
    if build.aborted_on and not failures:
        return reach, [Failure(build, row, ABORTED, 0, INSTANT, build.shards, build.shards)]
    return reach, list(failures.values())
