"""What Gitea's API still shows of an erased comment, and of a head that an author has dropped.

It asks every GET route of the API's own description that needs no more than the repository, the pull request
or the author, and prints those whose reply has the erased text or the commit.
"""

import contextlib
import json
import re

from tests.cluster.harness import until
from tests.forge.conftest import gitea, gitea_team  # noqa: F401
from tests.forge.gitea_server import OPENER


def routes_with(needle, team, pull, account):
    with OPENER.open(f"{team.server.url}/swagger.v1.json") as reply:
        paths = json.load(reply)["paths"]
    owner, repo = team.repo.split("/")
    known = {"owner": owner, "repo": repo, "index": pull.number, "username": team.author.name}
    found, answered = [], 0
    for path in (each for each in paths if "get" in paths[each] and not each.startswith("/admin")):
        if known.keys() >= set(re.findall(r"{([^}]+)}", path)):
            with contextlib.suppress(AssertionError, ValueError):
                pages = [account.call("GET", f"{path.format(**known)}?page={n}") for n in range(1, 5)]
                answered += 1
                found += [path] * (needle in json.dumps(pages))
    return f"{found} of {answered}"


def test_comments(gitea_team):  # noqa: F811
    team = gitea_team
    for fate in ("kept", "edited", "deleted"):
        pull = team.open(fate)
        pull.say("Queued.", team.bot)
        comment = pull.say(text := f"/cancel {fate}-mark")
        if fate != "kept":
            pull.reword(comment, "Hm.") if fate == "edited" else pull.delete(comment)
        print(f"\n{fate}:", routes_with(text, team, pull, team.bot))


def test_heads(gitea_team):  # noqa: F811
    team = gitea_team
    for hides in (False, True):
        team.author.call("PATCH", "/user/settings", {"hide_activity": hides})
        pull = team.open(f"hides-{hides}")
        for attempt in "12":
            head = pull.push({"attempt": attempt})
        until(lambda: head in json.dumps(team.call(team.owner, "GET", "/activities/feeds")))  # noqa: B023
        for name, account in (("the gate", team.bot), ("the site's admin", team.owner)):
            print(f"\nhidden: {hides}, to {name}:", routes_with(pull.commit, team, pull, account))
