"""Rules of releases that can't be installed here: a real Gitea 1.25, behind a proxy that speaks of them."""

import http.client
import itertools
import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tests.cluster.harness import until
from tests.forge.team import seconds_pass


class Proxy(BaseHTTPRequestHandler):
    def forward(self):
        self.server.before(self.path)
        upstream = http.client.HTTPConnection(self.server.upstream, timeout=60)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        upstream.request(self.command, self.path, body, dict(self.headers))
        reply = upstream.getresponse()
        data = reply.read()
        if self.path.endswith("/version"):
            data = json.dumps({"version": self.server.version}).encode()
        elif self.path.endswith("/branch_protections"):
            data = json.dumps([rule | self.server.fields for rule in json.loads(data)]).encode()
        elif self.path.endswith("/timeline"):
            # As Gitea does with an entry that it fails to load.
            entries = json.loads(data) or ()
            data = json.dumps([None if "unloadable" in each["body"] else each for each in entries]).encode()
        self.send_response(reply.status)
        self.end_headers()
        self.wfile.write(data)

    do_GET = do_POST = do_PATCH = do_DELETE = forward  # noqa: N815

    def log_message(self, *_):
        pass


@pytest.fixture
def newer(gitea_team):
    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        proxy.upstream, proxy.version, proxy.fields = gitea_team.url.removeprefix("http://"), "28.3.0", {}
        proxy.before = lambda path: None
        gitea_team.url = f"http://127.0.0.1:{proxy.server_port}"
        threading.Thread(target=proxy.serve_forever).start()
        yield proxy
        proxy.shutdown()


def test_a_rule_or_release_that_the_gate_cannot_judge_is_not_landed_past(gitea_team, newer):
    team = gitea_team
    team.start()
    assert "list their status patterns as `required_workflows`" in team.connect(status=1)
    pull = team.open("newer")
    pull.review()
    pull.shows("Not queued: Gitea 28.3.0 does not say which workflows")
    newer.version = "29.0.0"
    pull.shows("does not know the rules of Gitea 29.0.0")
    newer.version, newer.fields = "1.25.5", {"block_on_full_moon": True, "block_on_fridays": False}
    pull.shows("can't judge the branch's rule `block_on_full_moon`")
    until(lambda: "block_on_full_moon" in team.notices())
    assert pull.changes() == []
    newer.fields = {"block_on_full_moon": False}
    pull.merged()


def test_required_workflows_and_code_owners_hold(gitea_team, newer):
    team = gitea_team
    owners = "\ufeff# Who reviews what\r\nkeys/.*\\\\.pem @Owner  # and nobody else\r\n!keys/.* @ann\r\n"
    commit = team.project.branch("owners", {"docs/CODEOWNERS": owners})
    team.project.git("push", team.bot.git_url(team.repo), f"{commit}:main")
    newer.fields = {"block_on_codeowner_reviews": True}
    team.start(settings='required_workflows = ["acme/ci: *"]')
    team.connect()
    owned, free = (
        team.open("owned", {"keys/root.pem": "1"}),
        team.open("free", {"keys/root-pem": "1", "a": "1"}),
    )
    free.review()
    owned.review()
    owned.shows("Not queued: it changes keys/root.pem, and no code owner has approved: owner")
    owned.review(team.owner)
    for pull in (owned, free):
        pull.shows("Not queued: the required check acme/ci: * has not passed")
        team.report(pull.commit, "acme/ci: Scan / secrets (pull_request)", "success")
    free.merged()
    owned.merged()


def test_a_null_in_the_timeline_voids_earlier_requests_and_hides_no_later_one(gitea_team, newer):
    team, newer.version = gitea_team, "1.25.5"
    team.start(connected=True)
    team.gate.hold()
    pull = team.open("null")
    pull.review()
    pull.queued()
    # The gate would know a /cancel from its webhook.
    pull.say("unloadable")
    pull.is_told("hides a later event")
    pull.say("/merge")
    pull.queued()


def test_a_push_that_comes_as_a_squash_is_marked_as_merged_is_not_cleared(gitea_team, newer):
    team, newer.version, pushed = gitea_team, "1.25.5", []
    team.start(method="squash", connected=True)
    pull = team.open("overtaken")

    def push_first(path):
        if path.endswith("/merge") and not pushed:
            pushed.append(pull.push({"late": "1"}, on=pull.commit))

    newer.before = push_first
    pull.review()
    until(lambda: pull.state() == "merged")
    top = team.open("on-overtaken", on=pushed[0])
    assert f"it is built on #{pull.number}" in top.approve_by_token()[1].get("error", "")
    pull.is_told("has **not** landed")


def test_a_later_push_that_has_landed_too_is_not_said_to_be_left_out(gitea_team, newer):
    team, newer.version, pushed = gitea_team, "1.25.5", []
    team.start(method="squash", connected=True)
    pull = team.open("twice")

    def push_and_fail(path):
        if path.endswith("/merge") and not pushed:
            pushed.append(pull.push({"late": "1"}, on=pull.commit))
            raise ConnectionResetError

    newer.before = push_and_fail
    pull.review()
    pull.review(commit_id=until(lambda: pushed)[0])
    pull.merged(pushed[0])
    seconds_pass(2)
    pull.say("/merge")
    pull.is_told("the pull request is merged")
    assert not any("**not** landed" in each for each in pull.comments())


@pytest.mark.parametrize("failing", ["/(pulls|issues)/{}", "/(pulls?|issues)/{}"], ids=["pull", "ref"])
def test_a_closed_one_that_is_not_shown_does_not_claim_later_work_on_its_branch(gitea_team, newer, failing):
    team, newer.version = gitea_team, "1.25.5"
    team.start(connected=True)
    team.gate.kill("coordinator-1")
    old = team.open("reused")
    old.edit(state="closed")
    # The gate would ask about a commit on a main from before the last change of one that it can't read.
    seconds_pass(2)
    team.main()
    team.force_main(newer_main := team.project.branch("newer", on="FETCH_HEAD"))
    later = team.project.branch("reused", {"later": "1"}, on=newer_main)
    pull = team.open("on-later", on=later)
    break_paths(newer, failing.format(old.number))
    team.gate.cli("up")
    pull.review()
    pull.merged()


def test_a_cancel_on_one_that_cannot_be_read_stops_no_other(gitea_team, newer):
    team, newer.version = gitea_team, "1.25.5"
    team.start(connected=True)
    broken, pull = team.open("broken"), team.open("sound")
    team.catch_up()
    break_timeline(newer, broken.number)
    broken.say("/cancel")
    pull.review()
    pull.merged()


def break_timeline(proxy, number):
    break_paths(proxy, f"/issues/{number}/timeline")


def break_paths(proxy, pattern):
    def fail(path):
        if re.search(pattern, path):
            raise ConnectionResetError

    proxy.before = fail


def status_of_approval(team, pull):
    """Once the gate is up."""

    def answer():
        request = {"commit": pull.commit, "key": f"pull-{pull.number}"}
        status, reply = team.api.send("POST", "/v1/changes", request, team.gate.cluster.token("approver"))
        return status if status not in (0, 503) or "does not answer" in str(reply) else None

    return until(answer)


@pytest.mark.parametrize(
    ("fate", "failing"), [*itertools.product(["closed", "amended"], ["timeline", "pull"]), ("closed", "ref")]
)
def test_a_top_waits_for_an_unreadable_bottom_that_has_moved_on(gitea_team, newer, fate, failing):
    team, newer.version = gitea_team, "1.25.5"
    team.start(connected=True)
    team.gate.kill("coordinator-1")
    bottom = team.open("bottom")
    top = team.open("top", on=bottom.commit)
    if fate != "amended":
        bottom.edit(state="closed")
    else:
        head = bottom.push({"fix": "1"})
        team.wait_until_logged(head)
    paths = {"timeline": "/issues/{}/timeline", "pull": "/(pulls|issues)/{}", "ref": "/refs/pull/{}/"}
    break_paths(newer, paths[failing].format(bottom.number))
    team.gate.cli("up")
    assert status_of_approval(team, top) == 409
    newer.before = lambda path: None
    assert f"it is built on #{bottom.number}" in top.approve_by_token()[1]["error"]


def test_a_top_waits_for_an_unreadable_bottom_that_was_amended_in_a_private_fork(gitea_team, newer):
    team, newer.version = gitea_team, "1.25.5"
    team.start(connected=True)
    team.gate.kill("coordinator-1")
    bottom = team.open_from_fork("bottom")
    top = team.open("top", on=bottom.commit)
    bottom.push_to_fork(team.project.branch("amended", push=False))
    break_timeline(newer, bottom.number)
    team.gate.cli("up")
    assert status_of_approval(team, top) in (409, 503)


@pytest.mark.parametrize("is_on_a_line", [True, False])
def test_while_a_timeline_cannot_be_read_what_may_be_a_cancel_lands_nothing_unasked(
    gitea_team, newer, is_on_a_line
):
    team, newer.version = gitea_team, "1.25.5"
    team.start(settings="hold_seconds = 1", connected=True)
    team.gate.hold()
    pull = team.open("routes")
    pull.review()
    change = pull.queued()
    team.lose_webhooks()
    seconds_pass()
    break_timeline(newer, pull.number)
    asked, fail = [], newer.before
    newer.before = lambda path: asked.append(path) or fail(path)
    if is_on_a_line:
        pull.review(
            event="COMMENT", comments=[{"path": "routes", "new_position": 1, "body": "/cancel is slow"}]
        )
    else:
        comment = pull.say("/cancel")
    # Each sync begins with this listing, and reads the log after it.
    asked.clear()
    until(lambda: sum("/pulls?sort=recentupdate&state=all&page=1&" in each for each in asked) > 3)
    if not is_on_a_line:
        pull.delete(comment)
    newer.before = lambda path: None
    if is_on_a_line:
        pull.is_told("keeps its place")
        pull.say("/merge")
    team.gate.release()
    assert team.api.endings(change["id"]) == ["merged" if is_on_a_line else "withdrawn"]
