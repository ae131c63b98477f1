"""Gives a job the variables and refs that its worker's release leaves out. They may select its tests."""

from collections.abc import Iterator
from shlex import quote

from msgspec.structs import replace

from tollgate.protocol.abilities import ALIASES, OFFER, RERUN, TRUE_BASE, Abilities
from tollgate.protocol.messages import Start

_RANDOM = "$(od -An -N8 -tx8 /dev/urandom | tr -d ' ')"
# The job gets an origin of its own, since a fetch from the worker's would miss or prune the new refs.
_IN_ORIGIN = "git --git-dir .git/origin.git"
_MAKE_ORIGIN = (
    "git init -q --bare --template= .git/origin.git",
    "echo ../../objects >.git/origin.git/objects/info/alternates",
    "cp .git/shallow .git/packed-refs .git/origin.git 2>/dev/null",
    'git config remote.origin.url "$PWD/.git/origin.git"',
)


def for_worker(order: Start, abilities: Abilities) -> Start:
    if order.job.runner != "shell" or not (steps := list(_steps(order, abilities))):
        return order
    return replace(order, job=replace(order.job, command="; ".join([*steps, order.job.command])))


def _steps(order: Start, abilities: Abilities) -> Iterator[str]:
    ticket = order.ticket
    # Shards may meet under the id, so they get none rather than one each. Then `${TOLLGATE_RUN:?}` fails.
    needs_own_run = order.is_rerun and RERUN not in abilities if OFFER in abilities else order.job.shards == 1
    if needs_own_run:
        # Such a worker may start this command again, which must then find no queue of tests half empty.
        yield f"export TOLLGATE_RUN={quote(order.run)}-{order.job_shard}-{_RANDOM}"
    if TRUE_BASE not in abilities:
        yield f"export TOLLGATE_TRUE_BASE={ticket.bases[-1]}"
        if real := ticket.true_base:
            yield f"test -e .git/shallow && git cat-file -e {real} && echo {real} >.git/shallow"
    if ticket.aliases and ALIASES not in abilities:
        yield from _MAKE_ORIGIN
        yield f"{_IN_ORIGIN} symbolic-ref HEAD refs/heads/{quote(ticket.branch)}"
        for name in (ticket.branch, *ticket.aliases):
            folder = "remotes" if name.startswith("origin/") else "heads"
            yield f"git update-ref refs/{folder}/{quote(name)} {ticket.base}"
            yield f"{_IN_ORIGIN} update-ref refs/heads/{quote(name.removeprefix('origin/'))} {ticket.base}"
