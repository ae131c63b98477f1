"""Ids of changes as people read and write them, such as "3, 7-9"."""

import itertools
import re
from collections.abc import Iterable, Sequence

MOST_LISTED = 50
PATTERN = r"^([0-9]+(-[0-9]+)?(, ?[0-9]+(-[0-9]+)?)*)?$"


def listed(ids: Sequence[int]) -> str:
    runs = [[id for _, id in run] for _, run in itertools.groupby(enumerate(ids), lambda e: e[1] - e[0])]
    shown = [str(run[0]) if len(run) == 1 else f"{run[0]}-{run[-1]}" for run in runs[:MOST_LISTED]]
    more = sum(map(len, runs[MOST_LISTED:]))
    return ", ".join(shown) + (f" and {more} more" if more else "")


def not_named(ids: Iterable[int], names: str) -> list[int]:
    runs = [range(int(first), int(last or first) + 1) for first, last in re.findall(r"(\d+)-?(\d*)", names)]
    return sorted(id for id in ids if not any(id in run for run in runs))
