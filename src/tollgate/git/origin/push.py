"""One atomic push, and whether it certainly failed or may have happened."""

import contextlib
import re
import secrets
from collections.abc import AsyncIterator, Mapping, Sequence, Set

from tollgate.base.errors import Unavailable
from tollgate.git.command import GitFailed
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.mirror.remote import OriginDown

_AMBIGUOUS = re.compile(r"dst refspec (\S+) matches more than one")
# A row of git's report on a ref that the origin has: `FLAG<tab>FROM:TO<tab>OLD...NEW`.
_PRESENT = re.compile(r"^.\t[^:]+:(\S+)\t([0-9a-f]{40})\.\.", re.M)


class PushRefused(Unavailable):
    """The push certainly did not happen. The text has the host's own message."""

    # What became of the refs, in git's words.
    states: Set[str] = frozenset()
    # It took the refs of others along, to which the host may have objected.
    was_shared = False


async def push(mirror: Mirror, refspecs: Sequence[str], leases: Mapping[str, str] | None = None) -> None:
    """`leases` gives the value that each of some refs must have. An empty one means that it is absent."""
    conditions = [f"--force-with-lease={ref}:{expected}" for ref, expected in (leases or {}).items()]
    try:
        try:
            await mirror.push("--atomic", *conditions, *refspecs)
        except GitFailed as error:
            # If the ref itself is absent, git takes its namesake, which the lease then refuses.
            is_mistaken = any(f"/{ref}\t" in error.output for ref in leases or ())
            if not ((ambiguous := _AMBIGUOUS.findall(str(error))) or is_mistaken):
                raise
            stuck = {f":{ref}" for ref in ambiguous}
            async with _literally(mirror, [each for each in refspecs if each not in stuck]) as patterns:
                await mirror.push("--atomic", *conditions, *patterns)
    except GitFailed as error:
        raise _explain(error) from None
    mirror.note_push(refspecs)


async def values_for_a_push(mirror: Mirror, refs: Sequence[str]) -> dict[str, str]:
    """What a push's leases would be compared with right now, for those of `refs` that exist."""
    stranger = mirror.objects.write_commit(None, [], "Tollgate's question to the host\n")
    try:
        async with _literally(mirror, [f"{stranger}:{ref}" for ref in refs]) as patterns:
            return dict(_PRESENT.findall(await mirror.rehearse_push(*patterns)))
    except GitFailed as error:
        raise OriginDown(f"can't push to the origin: {error}") from None


@contextlib.asynccontextmanager
async def _literally(mirror: Mirror, refspecs: Sequence[str]) -> AsyncIterator[list[str]]:
    """A branch or tag may itself be named `refs/heads/main`, or like a ref of the gate.

    Only a pattern is taken literally, and that can't delete.
    """
    folder, patterns, made, deleted = f"refs/outgoing/{secrets.token_hex(8)}", [], "", ""
    for number, refspec in enumerate(refspecs):
        source, _, target = refspec.partition(":")
        if not source:
            patterns.append(refspec)
            continue
        made += f"create {folder}/{number}/{target} {source.lstrip('+')}\n"
        deleted += f"delete {folder}/{number}/{target}\n"
        patterns.append(f"{'+' * source.startswith('+')}{folder}/{number}/refs/*:refs/*")
    if not patterns:
        raise PushRefused("git can't delete a ref of the gate while a branch or tag has its name")
    await mirror.git("update-ref", "--stdin", stdin=made.encode())
    try:
        yield patterns
    finally:
        with contextlib.suppress(GitFailed):
            await mirror.git("update-ref", "--stdin", stdin=deleted.encode())


def _explain(error: GitFailed) -> Unavailable:
    # `FLAG<tab>FROM:TO<tab>SUMMARY` for each ref. A "remote failure" is a reply that never came.
    rows = [line.split("\t") for line in error.output.splitlines() if line.count("\t") == 2]
    states = {summary if flag == "!" else "ok" for flag, _, summary in rows}
    was_not_sent = "does not support --atomic" in str(error) or _AMBIGUOUS.search(str(error))
    if was_not_sent or any("rejected]" in state for state in states):
        said = [part for part in str(error).split("; ") if not part.startswith("error: failed to push")]
        refusal = PushRefused("the origin refused the push: " + "; ".join([*said, *sorted(states - {"ok"})]))
        refusal.states = states
        return refusal
    return OriginDown(f"can't push to the origin: {error}")
