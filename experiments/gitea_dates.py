"""Which acts move a pull request's date on a real Gitea, and what else each leaves for the gate to see."""

import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from tests.forge.conftest import gitea, gitea_team  # noqa: F401

webhooks: list[str] = []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        webhooks.append(self.headers["X-Gitea-Event-Type"])
        self.send_response_only(204)
        self.end_headers()


def test_dates(gitea_team):  # noqa: F811
    team, receiver = gitea_team, HTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    target = {"url": f"http://127.0.0.1:{receiver.server_port}/", "content_type": "json"}
    hook = {"type": "gitea", "active": True, "events": ["pull_request"], "config": target}
    team.call(team.owner, "POST", "/hooks", hook)
    pull = team.open("a")
    team.reader.call("POST", "/user/repos", {"name": "notes", "private": True})
    remark = {"path": "a", "body": "Hm.", "new_position": 1}

    def mention() -> None:
        issue = {"title": "To do", "body": f"See {team.repo}#{pull.number}"}
        team.reader.call("POST", "/repos/eve/notes/issues", issue)

    def view() -> list[object]:
        time.sleep(2)
        paths = (f"/issues/{pull.number}/timeline", f"/pulls/{pull.number}/reviews", "/activities/feeds")
        ids = [[each and each["id"] for each in team.call(team.bot, "GET", path) or ()] for path in paths]
        return [pull.read()["updated_at"], *ids, len(webhooks)]

    acts = {
        "a /cancel that is deleted": lambda: pull.delete(pull.say("/cancel")),
        "an edit of the description": lambda: pull.edit(body="More."),
        "a reader's draft review": lambda: pull.review(team.reader, "PENDING", comments=[remark]),
        "a mention in a repository that the gate can't read": mention,
        "a comment": lambda: pull.say("Thanks"),
        "a deleted /cancel, and a comment": lambda: (pull.delete(pull.say("/cancel")), pull.say("Thanks")),
    }
    before = view()
    for name, act in acts.items():
        act()
        traces = zip(("date", "timeline", "reviews", "log", "webhook"), before, before := view(), strict=True)
        print(f"{name}: {', '.join(trace for trace, old, new in traces if old != new)}")
