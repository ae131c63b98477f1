"""Reads pull requests, many in one query. A null is taken for "none" only where GitHub reports no error."""

import time
from collections.abc import Sequence

from tollgate.forge.github import queries, wire
from tollgate.forge.github.api import MOST_PAGES, GitHubApi, Reply
from tollgate.forge.interface import ForgeError
from tollgate.runtime.tasks import all_of

# One with endless lists must not hold up the rest. The batch then fails, and each is read by itself.
MOST_SHARED_PAGES = 10


async def read_pulls(api: GitHubApi, branch: str, numbers: Sequence[int]) -> list[wire.PullRequest | None]:
    """One that was deleted is None."""
    size = queries.PULLS_FOR_A_POINT
    batches = (_read_batch(api, branch, numbers[at : at + size]) for at in range(0, len(numbers), size))
    return [pull for batch in await all_of(batches) for pull in batch]


async def _read_batch(api: GitHubApi, branch: str, numbers: Sequence[int]) -> list[wire.PullRequest | None]:
    asked = dict(zip(queries.pull_names(len(numbers)), numbers, strict=True))
    began = time.monotonic()
    most_pages = MOST_SHARED_PAGES if len(numbers) > 1 else MOST_PAGES
    reply = await api.all_pages(
        queries.pulls(len(numbers)), most_pages, branch=f"refs/heads/{branch}", **asked
    )
    pulls = [_pull(reply, name, number) for name, number in asked.items()]
    for pull in filter(None, pulls):
        pull.protection, pull.gate_labels = classic_rule(reply, branch), reply.data["labels"]
        pull.read_at = began
    return pulls


def classic_rule(reply: Reply, branch: str) -> wire.Protection | None:
    for fault in reply.faults_in("ref"):
        raise ForgeError(f"GitHub does not show the protection of {branch}: {fault.message}")
    if not (found := reply.part("ref", wire.Branch)):
        raise ForgeError(f"the GitHub repository has no branch {branch}")
    return found.protection


def _pull(reply: Reply, name: str, number: int) -> wire.PullRequest | None:
    pull, faults = reply.part(name, wire.PullRequest), reply.faults_in(name)
    if pull is None and [(each.type, each.path[1:]) for each in faults] == [("NOT_FOUND", [name])]:
        return None
    # What the App may not see stays null, and each reader allows for that. Any other error may pass.
    failures = [each for each in faults if not each.is_withheld]
    if pull is None or failures:
        why = next((each.message for each in failures or faults), "it is null")
        raise ForgeError(f"GitHub does not show pull request #{number}: {why}")
    pull.withheld = {str(each.path[2]) for each in faults}
    return pull
