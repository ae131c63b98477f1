"""Sums over the ways to explain a sequence of failures.

They are taken oldest first. Each is either explained already, or a flake, or the first sign of a new cause,
which explains some later ones too. A node is the set of later failures that are explained so far.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator

# At each failure only so many nodes are kept, and none this far behind the best.
BEAM, BEHIND = 24, 1e-5
FLAKE = -1

# For one failure: by `FLAKE`, or by the set of later failures that a new cause explains.
Options = dict[int, float]
# From one node to the next, with its weight and its option, if the failure needed explaining.
_Edge = tuple[int, int, float, int | None]


class Lattice:
    def __init__(self) -> None:
        self._layers: list[tuple[dict[int, float], list[_Edge]]] = []
        self._reach = {0: 1.0}

    def __len__(self) -> int:
        return len(self._layers)

    def add_failure(self, weigh: Callable[[int], Options]) -> None:
        """`weigh` gets its index, and is called only if some node leaves it unexplained."""
        reach, bit = self._reach, 1 << len(self)
        options = weigh(len(self)) if any(not node & bit for node in reach) else {}
        edges: list[_Edge] = []
        for node in reach:
            if node & bit:
                edges.append((node, node ^ bit, 1.0, None))
            else:
                edges += ((node, node | max(option, 0), weight, option) for option, weight in options.items())
        self._layers.append((reach, edges))
        sums: dict[int, float] = defaultdict(float)
        for start, end, weight, _ in edges:
            sums[end] += reach[start] * weight
        # Of equals, keep the one that has less left to explain.
        best = sorted(sums.items(), key=lambda item: (-item[1], -item[0].bit_count()))[:BEAM]
        top = best[0][1]
        self._reach = {node: weight / top for node, weight in best if weight > BEHIND * top}

    def chances(self) -> Iterator[tuple[int, Options]]:
        """Each failure's index, latest first, with the chance of each of its options."""
        onward = dict.fromkeys(self._reach, 1.0)
        for index, (reach, edges) in reversed(list(enumerate(self._layers))):
            before: dict[int, float] = defaultdict(float)
            chances: Options = defaultdict(float)
            for start, end, weight, option in edges:
                if value := weight * onward.get(end, 0.0):
                    before[start] += value
                    if option is not None:
                        chances[option] += reach[start] * value
            total = sum(reach[start] * value for start, value in before.items())
            onward = {start: value / total for start, value in before.items()}
            yield index, {option: value / total for option, value in chances.items()}
