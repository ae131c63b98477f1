"""Closes the issues that a merged pull request fixes. Gitea does not, if it notices the merge by itself."""

import re

from tollgate.forge.gitea import wire
from tollgate.forge.gitea.api import GiteaApi
from tollgate.forge.interface import ForgeRefused

MOST_ISSUES = 100
_MENTION = re.compile(r"(?:\b(\w[\w.-]{0,99}/\w[\w.-]{0,99}))?(?:#|/issues/)([0-9]{1,9})\b", re.A)


async def close_fixed(api: GiteaApi, pull: wire.PullRequest, text: str) -> None:
    """`text` only says where to look. An issue's timeline has Gitea's own reading of the words around it."""
    mentions = dict.fromkeys(_MENTION.findall(text))
    for repo, number in [*mentions][:MOST_ISSUES]:
        path = f"{f'/repos/{repo}' if repo else api.repo}/issues/{number}"
        try:
            if (await api.get(path, wire.Issue)).state == "open" and await _is_fixed(api, path, pull):
                await api.send("PATCH", path, {"state": "closed"})
        except ForgeRefused as error:
            # It is gone, is not the gate's to close, or has an open dependency.
            if error.code not in (301, 307, 403, 404, 412, 423):
                raise


async def _is_fixed(api: GiteaApi, path: str, pull: wire.PullRequest) -> bool:
    events = await api.filtered(f"{path}/timeline", list[wire.Event | None])
    actions = [
        each.ref_action
        for each in sorted(filter(None, events), key=lambda each: each.id)
        if each.ref_issue
        and each.ref_issue.html_url == pull.html_url
        and each.ref_action in ("closes", "reopens")
    ]
    return actions[-1:] == ["closes"]
