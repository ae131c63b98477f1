"""The commits that the gate puts on main, and the trailers that say what each one landed."""

import re
from collections.abc import Collection, Sequence
from urllib.parse import quote, unquote

from msgspec import Struct

from tollgate.core.model import Approval
from tollgate.git.command import Run
from tollgate.git.objects import Objects

_CHANGE = re.compile(r"^Tollgate-Change: (\d{1,18}) ([0-9a-f]{40}) (\S*)$", re.M | re.A)
_FIXUP = re.compile(r"^(?:(?:fixup|squash|amend)! )+")
_GATE = re.compile(r"^Tollgate-Gate: (\S+)$", re.M)
_BUILD = re.compile(r"\nTollgate-Build: (\d{1,18})\n\Z", re.A)


class LandingStep(Struct, frozen=True):
    """One commit of a landing: the build that passed, its tree, and the changes that land on that pass."""

    build: int
    tree: str
    changes: Sequence[Approval]
    gate: str = ""


class LandedChange(Struct, frozen=True):
    id: int
    commit: str
    key: str


class LandingCommit(Struct, frozen=True):
    commit: str
    tree: str
    build: int
    changes: tuple[LandedChange, ...]
    # Empty in a landing from before release 0.5.0.
    gate: str = ""


def write_merge(objects: Objects, parent: str, step: LandingStep) -> str:
    lines = [one_line(f"{change.id}: {change.title or change.commit}") for change in step.changes]
    if len(lines) == 1:
        text = f"Merge change {lines[0]}"
    else:
        ids = ", ".join(str(change.id) for change in step.changes)
        text = f"Merge changes {ids}\n\n" + "\n".join(lines)
    parents = [parent, *(change.commit for change in step.changes)]
    return objects.write_commit(step.tree, parents, f"{text}\n\n{trailers(step)}")


def parse_landed(commit: str, tree: str, message: str) -> LandingCommit | None:
    """None for a commit that the gate did not make."""
    block = message.rpartition("\n\n")[2]
    changes = [LandedChange(int(number), oid, unquote(key)) for number, oid, key in _CHANGE.findall(block)]
    build, gate = _BUILD.search(block), "".join(_GATE.findall(block)[-1:])
    return LandingCommit(commit, tree, int(build[1]), tuple(changes), gate) if build and changes else None


async def read_landings(git: Run, commits: Collection[str], *walk: str) -> list[LandingCommit]:
    """Returns those of `commits` that have the gate's trailers.

    With options for a `walk`, also their ancestors.
    """
    if not commits:
        return []
    options = ("--stdin", "-z", "--format=%H %T %B", "--grep=^Tollgate-Build: ")
    asked = "".join(f"{commit}\n" for commit in commits).encode()
    log = await git("log", *options, *(walk or ["--no-walk=unsorted"]), stdin=asked)
    entries = log.decode(errors="replace").split("\0")[:-1]
    return [landed for entry in entries if (landed := parse_landed(*entry.split(" ", 2)))]


def trailers(step: LandingStep) -> str:
    lines = [
        f"Tollgate-Change: {each.id} {each.commit} {quote(each.key, safe='')}\n" for each in step.changes
    ]
    lines += [f"Tollgate-Gate: {step.gate}\n"] if step.gate else []
    return "".join([*lines, f"Tollgate-Build: {step.build}\n"])


def without_fixup(subject: str) -> str:
    """The subject of the commit that a `git commit --fixup` or `--squash` amends."""
    return _FIXUP.sub("", subject)


def one_line(text: str) -> str:
    return " ".join("".join(each if each.isprintable() else " " for each in text).split())
