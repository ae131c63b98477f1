"""The commits and branches through which builds reach a CI: `tollgate-ci/KIND/BRANCH/BUILD-NONCE`."""

import re
import secrets
import time
from collections.abc import Container, Sequence
from itertools import islice
from typing import NamedTuple, get_args

from tollgate.base.config import Ci
from tollgate.base.errors import Unavailable
from tollgate.ci.preparer import Prepared
from tollgate.core.ci_runs import Check, CiRun
from tollgate.core.model import BuildKind
from tollgate.forge.ci_reports import CI_BRANCHES
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.origin import Origin, PushRefused

# In the place of a kind, so that a CI can keep its secrets from these branches.
TRY = "try"


class Branch(NamedTuple):
    name: str
    commit: str

    @property
    def build(self) -> str:
        return self.name.rpartition("/")[2].partition("-")[0]


def _name(kind: str, gate_branch: str, build: int | str) -> str:
    return f"{CI_BRANCHES}{kind}/{gate_branch}/{build}-{secrets.token_hex(6)}"


def trial_branch(kind: BuildKind, gate_branch: str) -> str:
    """A branch of `tollgate check` tells its age, so that a leader sweeps it only once it is forgotten."""
    return _name(kind, gate_branch, f"check{int(time.time())}")


class Branches:
    """Pushes and deletes one gate's branches. Call `sweep` and `push` from one task."""

    def __init__(self, ci: Ci, mirror: Mirror, origin: Origin) -> None:
        self._ci, self._mirror, self._origin = ci, mirror, origin
        self._own = re.compile(rf"{CI_BRANCHES}\w+/{re.escape(mirror.repo.branch)}/(\d+|check(\d+))-\w{{12}}")
        # Oldest first.
        self.unwanted: dict[str, None] = {}
        # Each is kept with the host's refusal.
        self.undeletable: dict[str, str] = {}

    def prepare(self, ready: Prepared) -> CiRun:
        """A status belongs to a commit, so the nonce keeps one build's from counting for another.

        The message has no text of an author's, and their commits are no parents, so `[skip ci]` does nothing.
        A control's second run is named as a change's build is.
        """
        build = ready.build
        kind = TRY if build.is_side_build else "chain" if build.ci else build.job_kind
        branch = _name(kind, self._mirror.repo.branch, build.id)
        message = f"Tollgate build {build.id}\n\nNonce: {branch.rpartition('-')[2]}\n"
        commit = self._mirror.objects.write_commit(ready.tree, [ready.parent], message)
        return CiRun(commit, branch, tuple(map(Check, self._ci.checks)))

    @property
    def room(self) -> int:
        """How many new branches the next push can take. Deletions get up to half of it."""
        return self._ci.branches_per_push - min(len(self.unwanted), self._ci.branches_per_push // 2)

    async def on_origin(self) -> dict[str, str]:
        """Gives each branch's commit. It leaves out another gate's, a person's and a running `check`'s."""
        found = await self._mirror.peek_branches(CI_BRANCHES.rstrip("/"))
        samples = [_name(kind, self._mirror.repo.branch, 0) for kind in (*get_args(BuildKind), TRY)]
        for name in found:
            if any(each.startswith(f"{name}/") for each in samples):
                raise Unavailable(f"git allows no branch under the branch {name}: rename or delete that")
        forgotten_before = time.time() - self._ci.timeout_seconds
        return {
            name: commit
            for name, commit in found.items()
            if (own := self._own.fullmatch(name)) and int(own[2] or 0) < forgotten_before
        }

    def sweep(self, on_origin: dict[str, str], wanted: Container[str]) -> list[Branch]:
        """Marks the others for deletion, and returns those that it did not know of."""
        self.undeletable = {name: why for name, why in self.undeletable.items() if name in on_origin}
        left = [name for name in on_origin if name not in wanted and name not in self.undeletable]
        strays = [Branch(name, on_origin[name]) for name in left if name not in self.unwanted]
        # One is enough to show whether the host still refuses.
        self.unwanted = dict.fromkeys([*left, *islice(self.undeletable, 1)])
        return strays

    async def push(self, new: Sequence[Branch]) -> dict[str, Unavailable]:
        """Deletes unwanted branches too. Returns what went wrong, by branch."""
        gone = [*islice(self.unwanted, self._ci.branches_per_push - len(new))]
        errors = await self._push([*new, *(Branch(name, "") for name in gone)])
        for name in gone:
            was_refused = self.undeletable.pop(name, None)
            if isinstance(errors.get(name), PushRefused):
                self.undeletable[name] = str(errors[name])
            elif was_refused and name not in errors:
                self.unwanted, self.undeletable = self.unwanted | dict.fromkeys(self.undeletable), {}
            del self.unwanted[name]
        return errors

    async def _push(self, branches: Sequence[Branch]) -> dict[str, Unavailable]:
        """A push is atomic, and the host may object to one tree alone."""
        try:
            if branches:
                await self._origin.push_refs([f"{commit}:refs/heads/{name}" for name, commit in branches])
        except Unavailable as error:
            if isinstance(error, PushRefused) and (half := len(branches) // 2):
                return await self._push(branches[:half]) | await self._push(branches[half:])
            return {each.name: error for each in branches}
        return {}
