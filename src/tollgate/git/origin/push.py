"""One atomic push, and whether it certainly failed or may have happened."""

from collections.abc import Mapping, Sequence, Set

from tollgate.base.errors import Unavailable
from tollgate.git.command import GitFailed
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import OriginDown


class PushRefused(Unavailable):
    """The push certainly did not happen. The text has the host's own message."""

    # What became of the refs, in git's words.
    states: Set[str] = frozenset()


async def push(mirror: Mirror, refspecs: Sequence[str], leases: Mapping[str, str] | None = None) -> None:
    """`leases` gives the value that each of some refs must have. An empty one means that it is absent."""
    conditions = [f"--force-with-lease={ref}:{expected}" for ref, expected in (leases or {}).items()]
    try:
        await mirror.push("--atomic", *conditions, *refspecs)
    except GitFailed as error:
        raise _explain(error) from None
    mirror.note_push(refspecs)


def _explain(error: GitFailed) -> Unavailable:
    # `FLAG<tab>FROM:TO<tab>SUMMARY` for each ref. A "remote failure" is a reply that never came.
    rows = [line.split("\t") for line in error.output.splitlines() if line.count("\t") == 2]
    states = {summary if flag == "!" else "ok" for flag, _, summary in rows}
    if any("rejected]" in state for state in states) or "does not support --atomic" in str(error):
        said = [part for part in str(error).split("; ") if not part.startswith("error: failed to push")]
        refusal = PushRefused("the origin refused the push: " + "; ".join([*said, *sorted(states - {"ok"})]))
        refusal.states = states
        return refusal
    return OriginDown(f"can't push to the origin: {error}")
