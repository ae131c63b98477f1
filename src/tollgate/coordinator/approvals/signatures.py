"""Refuses the approval of commits that the host would refuse at their landing, for want of a signature.

That landing would pause everybody. Only the host knows whose keys it trusts, so it is asked by trial pushes.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Sequence

from tollgate.base.errors import TollgateError
from tollgate.git.mirror.inspection import CommitSpan
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.origin.host_check import HostCheck
from tollgate.git.origin.push import PushRefused
from tollgate.git.signing import has_signature

# A busy gate asks the host this often whether it requires signatures.
RULE_SECONDS = 60.0
# A quiet one saves up so many questions, and so meets a new rule at the very next approval.
SAVED_QUESTIONS = 10
# Each is a parent of the trial's commit.
MOST_IN_A_TRIAL = 64


class SignatureRule:
    def __init__(self, mirror: Mirror, host: HostCheck, main: Callable[[], Main]) -> None:
        self._mirror, self._host, self._main, repo = mirror, host, main, mirror.repo
        # A squash lands none of the author's commits. Without a key, such a host takes no landing at all.
        self._applies = bool(repo.signing_key) and repo.merge_method == "merge"
        self._is_required, self._ask_at = False, -math.inf
        # It also keeps the approvals in their order.
        self._turn = asyncio.Lock()

    async def refusals(self, commits: Sequence[str]) -> dict[str, TollgateError]:
        """A commit that can't be approved for another reason is left to the other checks."""
        if not self._applies:
            return {}
        async with self._turn:
            return await self._refusals(commits) if commits and await self._host_requires() else {}

    async def _host_requires(self) -> bool:
        if (now := time.monotonic()) >= self._ask_at:
            # While the host takes no landing at all, its last answer stands.
            with contextlib.suppress(PushRefused):
                self._is_required = await self._host.requires_signatures()
                saved = 0 if self._is_required else SAVED_QUESTIONS
                self._ask_at = max(self._ask_at, now - saved * RULE_SECONDS) + RULE_SECONDS
        return self._is_required

    async def _refusals(self, commits: Sequence[str]) -> dict[str, TollgateError]:
        found = await self._mirror.spans(commits, self._main())
        spans = {commit: span for commit, span in found.items() if isinstance(span, CommitSpan)}
        sound, refused = [*spans], dict[str, PushRefused]()
        for first in range(0, len(sound), MOST_IN_A_TRIAL):
            refused |= await self._refused_among(sound[first : first + MOST_IN_A_TRIAL])
        if refused:
            # Raises if the fault is not theirs.
            await self._host.check_landing()
        return {commit: self._explain(spans[commit], refusal) for commit, refusal in refused.items()}

    async def _refused_among(self, commits: Sequence[str]) -> dict[str, PushRefused]:
        if not (refusal := await self._host.refusal_to_merge(commits)):
            return {}
        if not (half := len(commits) // 2):
            return {commits[0]: refusal}
        return await self._refused_among(commits[:half]) | await self._refused_among(commits[half:])

    def _explain(self, span: CommitSpan, refusal: PushRefused) -> TollgateError:
        read, branch = self._mirror.objects.read, self._mirror.repo.branch
        unsigned = next((each for each in span.covers if not has_signature(read(bytes.fromhex(each)))), None)
        problem = f"commit {unsigned[:12]} is not signed" if unsigned else f"in a trial {refusal}"
        return TollgateError(
            f"{branch} requires signed commits, and {problem}. Sign each commit with a key"
            f" that the host trusts, as with `git rebase --force-rebase --gpg-sign origin/{branch}`, and"
            " approve the result"
        )
