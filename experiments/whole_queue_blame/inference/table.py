"""The evidence at one moment: a row for each recent build, and a column for each change.

Nearly every build holds the expected changes up to some column, and a few others. So a row is kept as that
column and those others, and a sum over all rows is one sparse product, however deep the queue.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import sparse  # type: ignore[import-untyped]

from experiments.whole_queue_blame.inference.columns import Columns
from experiments.whole_queue_blame.inference.evidence import INSTANT, Failure, Observation, Signature

Flags = NDArray[np.bool_]
Floats = NDArray[np.floating]
Indexes = NDArray[np.intp]
Bytes = NDArray[np.uint8]

_LOWEST_BIT = np.array([8, *((byte & -byte).bit_length() - 1 for byte in range(1, 256))])


class Moment(NamedTuple):
    now: float
    # The usual length of a pass, in seconds.
    run: float
    # A shard that had failed by then would have been heard of.
    heard_until: float


class Standing(NamedTuple):
    """Sets of changes, as bits."""

    landed: int
    queued: int
    # Those that have landed, or may.
    expected: int
    # Those that were failed for their tests.
    guilty: int


class Others(NamedTuple):
    """The queued changes that rows hold beyond their prefix, by row and then by column."""

    rows: Indexes
    columns: Indexes


class Table:
    def __init__(
        self,
        observations: Sequence[Observation],
        holds: Sequence[int],
        columns: Columns,
        standing: Standing,
        moment: Moment,
    ) -> None:
        self.observations, self.holds, self.columns = observations, holds, columns
        self.ids, self.now, self.run = list(columns.ids), moment.now, moment.run
        self.width = len(self.ids)
        self._heard_until, self._bytes = moment.heard_until, self.width // 8 + 1
        self.landed, self.queued, self.expected, self.guilty = map(self.flags, standing)
        self._expected_bits = standing.expected
        self.rows = {each.build.id: row for row, each in enumerate(observations)}
        self._holders: dict[int, Flags] = {}
        self._built_on: dict[str, Flags] = {}
        self._relatives: dict[int, tuple[Indexes, Floats]] = {}
        self.failures: dict[Signature, list[Failure]] = {}
        for observation in observations:
            for failure in observation.failures:
                self.failures.setdefault(failure.signature, []).append(failure)

    @cached_property
    def _ended_reach(self) -> Floats:
        return np.array([each.reach for each in self.observations])

    @cached_property
    def running(self) -> Flags:
        """By row and shard: it waits or runs."""
        return np.isnan(self._ended_reach)

    @cached_property
    def ages(self) -> Floats:
        """By row: the runs from its start until the time up to which failures have been heard of."""
        started = np.array([each.build.began_at for each in self.observations], float)
        return np.asarray(np.fmax(self._heard_until - started, 0) / self.run)

    @cached_property
    def reach(self) -> Floats:
        """By row and shard, in runs."""
        reach = np.where(self.running, self.ages[:, None], self._ended_reach / self.run)
        return np.asarray(np.maximum(reach, INSTANT**3), np.float32)

    @cached_property
    def went_on(self) -> Flags:
        """By row and shard: it named a failed test, and did not stop there."""
        flags = np.zeros(self.reach.shape, bool)
        for row, each in enumerate(self.observations):
            if each.failures:
                flags[row, [failure.shard for failure in each.failures]] = True
        return np.asarray(flags & (self.running | np.isinf(self.reach)))

    @cached_property
    def is_scout(self) -> Flags:
        return np.array([each.build.kind == "scout" for each in self.observations])

    @cached_property
    def tips(self) -> Indexes:
        """By row: the column after its last change."""
        return np.array([holds.bit_length() for holds in self.holds])

    @cached_property
    def approved_at(self) -> Floats:
        """By column, in runs before now."""
        return np.asarray((np.array(self.columns.approved_at[: self.width]) - self.now) / self.run)

    def _pack(self, sets: Iterable[int]) -> Bytes:
        data = b"".join([bits.to_bytes(self._bytes, "little") for bits in sets])
        return np.frombuffer(data, np.uint8).reshape(-1, self._bytes)

    @cached_property
    def _packed(self) -> Bytes:
        return self._pack(self.holds)

    def flags(self, bits: int) -> Flags:
        return np.unpackbits(self._pack([bits])[0], count=self.width, bitorder="little").view(np.bool_)

    def holding(self, columns: Indexes) -> Flags:
        """For each of these columns, the rows that hold it."""
        return np.asarray(self._packed[:, columns >> 3] >> (columns & 7).astype(np.uint8) & 1, bool).T

    def holders(self, id: int) -> Flags:
        """The rows that hold this change."""
        if id not in self._holders:
            column = self.columns.of(id)
            nowhere = np.zeros(len(self.holds), bool)
            self._holders[id] = (
                nowhere if column is None else self._packed[:, column >> 3] & 1 << (column & 7) != 0
            )
        return self._holders[id]

    def built_on(self, main: str) -> Flags:
        """The rows whose base is this commit of main."""
        if main not in self._built_on:
            self._built_on[main] = np.array([each.build.base == main for each in self.observations], bool)
        return self._built_on[main]

    def members(self, rows: Indexes) -> Floats:
        """For each of these rows, by column: 1 if it holds that change."""
        members = np.unpackbits(self._packed[rows], axis=1, count=self.width, bitorder="little")
        return np.asarray(members, np.float32)

    def relatives(self, column: int) -> tuple[Indexes, Floats]:
        """The columns ahead in its projects, and a share for each. Each project has an equal part."""
        if column not in self._relatives:
            shares = Counter[int | None]()
            projects = self.columns.same_project(self.ids[column])
            for ids in projects:
                shares.update(dict.fromkeys(map(self.columns.of, ids), 1 / len(ids) / len(projects)))
            ahead, parts = np.array(list(shares), np.intp), np.array(list(shares.values()), np.float64)
            self._relatives[column] = ahead, parts
        return self._relatives[column]

    @cached_property
    def prefixes(self) -> Indexes:
        """By row: it holds the expected changes before this column, but for a few that were in doubt."""
        lacking = self._pack([self._expected_bits | 1 << self.width]) & ~self._packed
        whole = (lacking == 0) & (self._packed != 0)
        stretches = whole[:, :-2] & whole[:, 1:-1] & whole[:, 2:]
        lacking[:, :-2] *= ~np.logical_or.accumulate(stretches[:, ::-1], axis=1)[:, ::-1]
        return _first_bits(lacking)

    @cached_property
    def _exceptions(self) -> tuple[Indexes, Indexes, Flags]:
        """Where rows differ from their prefix, as rows, columns, and whether the row holds that change."""
        expected, ends = self._expected_bits, self.prefixes.tolist()
        rest = self._pack(h ^ expected & (1 << end) - 1 for h, end in zip(self.holds, ends, strict=True))
        places = np.flatnonzero(rest)
        bits = np.flatnonzero(np.unpackbits(rest.ravel()[places], bitorder="little").view(np.bool_))
        rows, columns = np.divmod(8 * places[bits >> 3] + (bits & 7), 8 * self._bytes)
        return rows, columns, (columns >= self.prefixes[rows]) | ~self.expected[columns]

    @cached_property
    def others(self) -> Others:
        rows, columns, held = self._exceptions
        kept = held & self.queued[columns]
        return Others(rows[kept], columns[kept])

    @cached_property
    def _matrix(self) -> sparse.csr_array:
        """A line for each column among the exceptions, and then one for each end of a prefix."""
        (rows, columns, held), count = self._exceptions, len(self.holds)
        signs = np.concatenate([np.where(held, 1.0, -1.0), np.ones(count)], dtype=np.float32)
        places = (
            np.concatenate([columns, self.width + self.prefixes]),
            np.concatenate([rows, np.arange(count)]),
        )
        return sparse.csr_array((signs, places), shape=(2 * self.width + 1, count))

    def row_totals(self, values: Floats) -> Floats:
        """By row: the sum of these values over the columns that it holds."""
        return np.asarray(self._matrix.T @ np.concatenate([values, [0], np.cumsum(values * self.expected)]))

    def totals(self, weights: Floats) -> Floats:
        """For each line of weights by row: by column, their sum over the rows that hold it."""
        sums = (self._matrix @ np.ascontiguousarray(weights.T, np.float32)).T
        return np.asarray(sums[:, : self.width] + _beyond(sums[:, self.width :]) * self.expected)

    def prefix_totals(self, weights: Floats) -> Floats:
        """By expected column: the sum of these weights over the rows whose prefix goes beyond it."""
        return _beyond(np.bincount(self.prefixes, weights, self.width + 1) * 1.0) * self.expected

    def least(self, of_prefixes: Floats, of_others: Floats) -> Floats:
        """For each line of values: by queued column, the least among the rows that hold it, and at most 1.

        Each line has a value for each row's prefix, and one for each of `others`.
        """
        others, prefixes = np.ones((2, len(of_prefixes), self.width + 1))
        for line in range(len(of_prefixes)):
            np.minimum.at(others[line], self.others.columns, of_others[line])
            np.minimum.at(prefixes[line], self.prefixes, of_prefixes[line])
        prefixes = np.minimum.accumulate(prefixes[:, :0:-1], axis=1)[:, ::-1]
        return np.minimum(others[:, :-1], np.where(self.expected, prefixes, 1))


def _first_bits(packed: Bytes) -> Indexes:
    byte = (packed != 0).argmax(axis=1)
    return np.asarray(8 * byte + _LOWEST_BIT[packed[np.arange(len(byte)), byte]])


def _beyond(values: Floats) -> Floats:
    """Along the last axis: the sum of all later values. It is one shorter."""
    return np.cumsum(values[..., :0:-1], axis=-1)[..., ::-1]
