"""How the gates of one installation are named, and what sets their repositories apart."""

import re

from msgspec import Struct

# The gate of `[repo]`. It keeps the addresses, rows and folders of a gate that runs alone.
DEFAULT_GATE = "default"
GATE_NAME = "[A-Za-z0-9][A-Za-z0-9_.-]*"
GATE_ROUTE = f"/gates/{{gate:{GATE_NAME}}}"
# A cell puts this in its query when it asks whether a gate exists. One that has moved to a CI then does not.
FOR_WORKERS = "for-workers"


def gate_path(gate: str) -> str:
    """What follows the address of a coordinator or a cell."""
    return "" if gate == DEFAULT_GATE else f"/gates/{gate}"


def without_gate(url: str) -> str:
    return url.partition("/gates/")[0].rstrip("/")


def gate_at(url: str) -> str:
    return url.partition("/gates/")[2].strip("/") or DEFAULT_GATE


def gate_flag(gate: str | None) -> str:
    """The option that names the gate, for a command in a hint.

    Each gate counts its own ids, so without this it would hit another change. Pass None for a gate that runs
    alone. Among several, even the default one needs it to beat TOLLGATE_GATE.
    """
    return f" --gate {gate}" if gate else ""


def repository_of(url: str) -> str:
    """The same for the usual ways to write one origin, and without its login."""
    address = re.sub(r"^\w+://(?:[^/]*@)?|^[^/:]*@", "", url)
    address = address if "://" in url or url.startswith("/") else address.replace(":", "/", 1)
    return address.rstrip("/").removesuffix(".git")


def aliases_of(branch: str, default_branch: str) -> tuple[str, ...]:
    """Other names of the base, since a job that was written for one of them would select no test.

    Only the default gate's branch is a local one too. Any other would make a folder of its name ambiguous.
    """
    # Git can't have both `a` and `a/b`.
    names = [
        name
        for name in sorted({"main", default_branch})
        if not (f"{name}/".startswith(f"{branch}/") or branch.startswith(f"{name}/"))
    ]
    return (*(f"origin/{name}" for name in names), *{default_branch}.intersection(names))


class Tenant(Struct, frozen=True, omit_defaults=True):
    """A repository whose jobs share workers with those of others."""

    # Empty for that of `[repo]`, whose jobs keep the account's own caches and unlisted secrets.
    id: str = ""
    # The variables that its own jobs list as secrets, and those that only other repositories' jobs do.
    secrets: tuple[str, ...] = ()
    withheld: tuple[str, ...] = ()
