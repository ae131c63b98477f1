"""Reads pull requests, many in one query. A null is taken for "none" only where GitHub reports no error."""

from collections.abc import Sequence

from tollgate.forge.github import queries, wire
from tollgate.forge.github.api import GitHubApi, Reply, has_more_pages
from tollgate.forge.interface import ForgeError
from tollgate.runtime.tasks import all_of


async def read_pulls(api: GitHubApi, branch: str, numbers: Sequence[int]) -> list[wire.PullRequest | None]:
    """One that was deleted is None."""
    names, ref = queries.pull_names(len(numbers)), f"refs/heads/{branch}"
    text, asked = queries.pulls(len(numbers)), dict(zip(names, numbers, strict=True))
    # The lists of several would share their cursors, so one with long lists is read again by itself.
    reply = await (api.first_page if len(numbers) > 1 else api.all_pages)(text, branch=ref, **asked)

    async def whole(name: str) -> wire.PullRequest | None:
        if has_more_pages(reply.data[name]):
            return (await read_pulls(api, branch, [asked[name]]))[0]
        if pull := _pull(reply, name, asked[name]):
            pull.protection = classic_rule(reply, branch)
        return pull

    return await all_of(map(whole, names))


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
