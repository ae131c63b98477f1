"""What only a repository's log of activity shows. It leaves out users who hide their activity."""

from collections import defaultdict

import msgspec
from msgspec.structs import replace

from tollgate.forge.gitea import wire
from tollgate.forge.gitea.api import GiteaApi
from tollgate.forge.gitea.timeline import Entries
from tollgate.forge.interface import ForgeError, Hint, Push
from tollgate.forge.webhooks import Comment, cancels_in

_REMARKS = ("comment_pull", "approve_pull_request", "reject_pull_request")


async def _read(api: GiteaApi, fork: str, since: float) -> list[wire.Action]:
    """Oldest first."""
    path = f"{f'/repos/{fork}' if fork else api.repo}/activities/feeds"

    async def read() -> list[wire.Action]:
        actions = {}
        async for action in api.paged(path, list[wire.Action], list):
            if action.created.timestamp() < since:
                break
            actions[action.id] = action
        return [actions[id] for id in sorted(actions)]

    return await (api.unless_refused(read, 403, 404) if fork else read()) or []


async def cancels(api: GiteaApi, since: float) -> list[Hint]:
    """It keeps the start of a comment as that was written, until the comment is deleted."""
    found = []
    for action in await _read(api, "", since):
        number, _, text = action.content.partition("|")
        if action.op_type in _REMARKS and action.comment and number.isdecimal():
            comment = replace(action.comment, user=action.act_user)
            written = cancels_in(int(number), replace(comment, body=text), None)
            if written:
                found.append(await _unless_on_a_line(api, int(number), comment, Hint(cancels=written)))
    return found


async def _unless_on_a_line(api: GiteaApi, number: int, comment: Comment, cancel: Hint) -> Hint:
    """A comment on a line of the diff is no command. Only its absence from the timeline shows it."""
    try:
        entries = await api.filtered(f"{api.repo}/issues/{number}/timeline", Entries)
    except ForgeError:
        # One pull request that can't be read must not stop the others, and a doubt must not land it.
        return Hint(unseen={number: comment.created_at.timestamp()})
    return cancel if any(each and each.id == comment.id for each in entries) else Hint()


async def pushes_by_ref(api: GiteaApi, fork: str, since: float) -> dict[str, list[Push]]:
    """Oldest first. A branch that was renamed looks like a new one."""
    pushes, just_made = defaultdict[str, list[Push]](list), set[str]()
    for action in [each for each in await _read(api, fork, since) if each.op_type == "commit_repo"]:
        # A new branch gets an empty action, and then one that gives some parent as the old head.
        if not action.content:
            just_made.add(action.ref_name)
            continue
        link = msgspec.json.decode(action.content, type=wire.Pushed).compare_url
        before, _, after = link.rpartition("/")[2].partition("...")
        replaced = "" if action.ref_name in just_made else before
        pushes[action.ref_name].append(Push(action.created.timestamp(), replaced, after))
        just_made.discard(action.ref_name)
    return pushes
