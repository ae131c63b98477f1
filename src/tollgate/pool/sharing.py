"""Shares workers out among groups of shards that need different things of them."""

from collections import Counter
from collections.abc import Mapping

# Those that a worker has, or that a shard needs its worker to have.
Labels = frozenset[str]
Counts = Mapping[Labels, int]


def share_out(wanted: Counts, supply: Counts) -> dict[Labels, Counter[Labels]] | None:
    """For each set of needs, how many workers of each kind it gets. None if there are too few for all.

    A group that finds its kinds used up has other groups move to theirs, so no way to fit them is missed.
    """
    spare, shares = dict(supply), {needs: Counter[Labels]() for needs in wanted}

    def serve(needs: Labels, most: int, tried: set[Labels]) -> int:
        for kind in supply:
            if kind in tried or not needs <= kind:
                continue
            tried.add(kind)
            got = min(most, spare[kind])
            spare[kind] -= got
            for other, share in shares.items():
                if not got and other != needs and share[kind]:
                    got = serve(other, min(most, share[kind]), tried)
                    share[kind] -= got
            if got:
                shares[needs][kind] += got
                return got
        return 0

    for needs, count in wanted.items():
        while missing := count - shares[needs].total():
            if not serve(needs, missing, set()):
                return None
    return shares
