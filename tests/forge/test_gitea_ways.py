"""Setting up on a real Gitea, the rules that only it has, and where it does what one would not expect."""

import asyncio
import copy
from datetime import timedelta

import pytest
from yarl import URL

from tests.cluster.harness import Gate, tollgate, until
from tests.forge.gitea_team import GiteaTeam
from tests.forge.team import seconds_pass
from tollgate.base.config import Gitea, Security
from tollgate.base.config_file import parse_config
from tollgate.forge.gitea import news, rights, timeline, wire
from tollgate.forge.gitea.api import GiteaApi
from tollgate.forge.interface import ForgeError, Setup
from tollgate.forge.registry import open_forge
from tollgate.local.ports import reserve_url
from tollgate.runtime.net import client_session
from tollgate.runtime.tokens import Tokens

on_gitea = pytest.mark.parametrize("connected", ["gitea"], indirect=True, scope="module")


@on_gitea
def test_a_deleted_pull_request_is_withdrawn(team):
    pull = team.open("deleted")
    pull.review()
    change = pull.queued()
    team.call(team.owner, "DELETE", f"/issues/{pull.number}")
    assert team.api.verdict(change["id"])["state"] == "withdrawn"


@on_gitea
def test_an_approved_pull_request_waits_for_its_dependency(team):
    needed, pull = team.open("needed"), team.open("dependent")
    owner, repo = team.repo.split("/")
    link = {"owner": owner, "repo": repo, "index": needed.number}
    team.call(team.author, "POST", f"/issues/{pull.number}/dependencies", link)
    pull.review()
    pull.shows(f"Not queued: it depends on #{needed.number}")
    needed.edit(state="closed")
    assert pull.queued()["commit"] == pull.commit

    hidden = team.owner.call("POST", "/user/repos", {"name": f"{repo}-backend", "private": True})
    issue = team.owner.call("POST", f"/repos/{hidden['full_name']}/issues", {"title": "Migrate first"})
    link = {"owner": owner, "repo": hidden["name"], "index": issue["number"]}
    team.call(team.owner, "POST", f"/issues/{pull.number}/dependencies", link)
    team.gate.release()
    assert "an issue that the gate can't see" in pull.is_told("**Withdrawn.**")


@on_gitea
def test_a_deleted_mention_withdraws_nothing(team):
    pull = team.open("mentioned")
    pull.review()
    change = pull.queued()
    mention = team.call(
        team.reader, "POST", f"/issues/{team.new_issue()}/comments", {"body": f"See #{pull.number}"}
    )
    team.call(team.reader, "DELETE", f"/issues/comments/{mention['id']}")
    assert None in team.call(team.owner, "GET", f"/issues/{pull.number}/timeline")
    team.gate.release()
    assert team.api.endings(change["id"]) == ["merged"]


@on_gitea
def test_switching_pull_requests_off_for_a_while_withdraws_none(team):
    pull = team.open("patient")
    pull.review()
    id = pull.queued()["id"]
    team.call(team.owner, "PATCH", "", {"has_pull_requests": False})
    team.gate.release()
    until(lambda: "404" in (team.api.status()["paused"] or "") or team.api.change(id)["state"] != "queued")
    team.call(team.owner, "PATCH", "", {"has_pull_requests": True})
    assert team.api.endings(id) == ["merged"]


def test_setting_up_names_what_is_missing_and_leaves_older_approvals_alone(gitea_team):
    team = gitea_team
    old = team.open("old")
    old.review()
    team.start()
    until(lambda: "no webhook for the gate: run `tollgate gitea connect`" in team.notices())

    team.call(team.owner, "PUT", "/collaborators/gate", {"permission": "write"})
    assert f"make gate an administrator of {team.repo}" in team.connect(status=1)
    assert not (team.gate.folder / "tokens" / "gitea-webhook").exists()
    team.call(team.owner, "PUT", "/collaborators/gate", {"permission": "admin"})
    team.protect(enable_merge_whitelist=True, merge_whitelist_usernames=["rob"])
    assert "add gate to those who may merge into main" in team.connect(status=1)
    until(lambda: "add gate to those who may merge into main" in team.notices())
    team.protect(enable_merge_whitelist=True, merge_whitelist_usernames=["rob", "gate"])
    until(lambda: not team.notices())

    team.gate.hold()
    new = team.open("new")
    new.say("/merge", team.author)
    new.shows("Not queued: ann may not merge into main")
    new.review()
    new.queued()
    # Connecting again must not disown what is queued.
    seconds_pass()
    team.connect()
    assert len(team.call(team.owner, "GET", "/hooks")) == 1
    team.gate.release()
    new.merged()
    assert old.changes() == [] and old.status()["description"] == ""
    old.say("/merge")
    old.merged()


def test_the_branch_rules_hold_though_the_gate_pushes_past_them(gitea, tmp_path):
    gitea.owner.call("POST", "/orgs", {"username": "tolls"})
    details = {
        "name": "mergers",
        "permission": "write",
        "units_map": {"repo.code": "write", "repo.pulls": "write"},
    }
    mergers = gitea.owner.call("POST", "/orgs/tolls/teams", details)["id"]
    team = GiteaTeam(gitea, tmp_path, "tolls")
    for name in ("rob", "gate"):
        gitea.owner.call("PUT", f"/teams/{mergers}/members/{name}")
    team.call(team.owner, "PUT", "/teams/mergers")
    team.protect(required_approvals=2, enable_status_check=True, status_check_contexts=["tollgate", "ci/*"])
    team.protect(enable_merge_whitelist=True, merge_whitelist_teams=["mergers"])
    try:
        team.start()
        team.connect()
        team.gate.hold()
        pull = team.open("ruled")
        pull.say("/merge", team.author)
        pull.shows("Not queued: ann may not merge into main")
        pull.review()
        pull.shows("Not queued: it has 1 of 2 required approvals")
        second = pull.review(team.owner)
        pull.shows("Not queued: the required check ci/* has not passed")
        for number in range(7):
            check = {"context": f"ci/{number}", "state": "success" if number else "failure"}
            team.call(team.owner, "POST", f"/statuses/{pull.commit}", check)
        assert pull.changes() == []
        team.call(team.owner, "POST", f"/statuses/{pull.commit}", {"context": "ci/0", "state": "success"})
        pull.queued()
        pull.dismiss(second)
        assert "1 of 2 required approvals" in pull.is_told("**Withdrawn.**")
    finally:
        team.gate.down()


def test_nothing_is_withdrawn_while_gitea_is_down_or_hides_the_repository(gitea_team):
    team = gitea_team
    team.start()
    team.connect()
    team.gate.hold()
    pull = team.open("patient")
    pull.review()
    pull.shows("position 1")

    team.server.stop()
    try:
        until(lambda: "does not answer" in team.notices())
    finally:
        team.server.start()
    team.call(team.owner, "DELETE", "/collaborators/gate")
    seconds_pass(2)
    pull.say("A webhook about a pull request that the gate can't see")
    until(lambda: f"GET /api/v1/repos/{team.repo} with 404" in team.notices())
    team.call(team.owner, "PUT", "/collaborators/gate", {"permission": "admin"})
    team.protect(enable_push=True, enable_push_whitelist=True, push_whitelist_usernames=["gate"])
    team.gate.release()
    pull.is_told("keeps its place")
    pull.say("/merge")
    pull.merged()
    assert len(pull.changes()) == 1
    until(lambda: not team.notices())


def test_those_who_may_write_through_a_team_may_merge(gitea, tmp_path):
    gitea.owner.call("POST", "/orgs", {"username": "roads"})
    team, people, ids = GiteaTeam(gitea, tmp_path, "roads"), {}, {}
    for name, code in (("coders", "write"), ("writers", "read")):
        details = {
            "name": name,
            "permission": "read",
            "units_map": {"repo.code": code, "repo.pulls": "write"},
        }
        people[name], ids[name] = (
            gitea.account(f"{name}-1"),
            gitea.owner.call("POST", "/orgs/roads/teams", details)["id"],
        )
        gitea.owner.call("PUT", f"/teams/{ids[name]}/members/{name}-1")
        team.call(team.owner, "PUT", f"/teams/{name}")
    try:
        team.start()
        assert (
            "Add gate to these Gitea teams, or their members' approvals don't count: coders."
            in team.connect(status=1)
        )
        gitea.owner.call("PUT", f"/teams/{ids['coders']}/members/gate")
        team.connect()
        pull = team.open("by-team")
        pull.review(people["writers"])
        pull.shows("Not queued: writers-1 may not merge")
        pull.review(people["coders"])
        pull.merged()
    finally:
        team.gate.down()


def test_a_change_to_a_protected_file_is_not_queued(gitea_team):
    team = gitea_team
    team.protect(protected_file_patterns="LICENSE; keys/*.pem")
    team.start()
    team.connect()
    guarded = team.open("guarded", {f"a{number}": "1" for number in range(6)} | {"keys/Root.pem": "1"})
    free = team.open("free", {"keys/old/root.pem": "1", "keys/root.v2.pem": "1"})
    guarded.review()
    free.review()
    guarded.shows("Not queued: it changes keys/Root.pem, which is a protected file")
    free.merged()
    assert guarded.changes() == []
    team.protect(require_signed_commits=True)
    assert "stop requiring signed commits" in team.connect(status=1)


def test_a_protected_file_is_found_behind_a_change_of_type_and_a_rename_on_main(gitea_team):
    team, project = gitea_team, gitea_team.project
    base = project.branch("base", {"a": "1", "keys/root": "1", "loose": "line\n" * 20}, push=False)
    project.git("mv", "loose", "keys/moved")
    project.git("commit", "-m", "Protect it")
    project.git("push", team.bot.git_url(team.repo), "HEAD:main")
    team.protect(protected_file_patterns="keys/*")
    team.start(connected=True)
    renamed = team.open("renamed", {"loose": "line\n" * 21}, on=base)
    project.branch("retyped", {"keys/root": "2"}, on=base, push=False)
    (project.clone / "a").unlink()
    (project.clone / "a").symlink_to("README")
    project.git("commit", "-am", "Link it")
    retyped = team.open_at("retyped", project.git("rev-parse", "HEAD"))
    for pull, path in ((renamed, "keys/moved"), (retyped, "keys/root")):
        pull.review()
        pull.shows(f"Not queued: it changes {path}, which is a protected file")


def test_a_request_counts_where_gitea_records_no_push_before_it(gitea_team):
    team = gitea_team
    team.start(settings='label = "ship"', connected=True)
    team.gate.hold()
    label = team.call(team.owner, "POST", "/labels", {"name": "ship", "color": "#00aa00"})["id"]
    team.open("labelled", labels=[label]).queued()
    pull = team.open("reopened")
    pull.edit(state="closed")
    head = team.project.branch("reopened", {"more": "1"}, on=pull.commit)
    pull.edit(state="open")
    # The first may come before the gate has seen the head.
    until(lambda: pull.changes() or not pull.say("/merge"))
    assert pull.queued()["commit"] == head


def test_a_gate_whose_account_is_renamed_does_not_go_on_repeating_itself(gitea_team):
    team = gitea_team
    team.start(sync_seconds=3600, connected=True)
    pull = team.open("renamed")
    pull.say("/merge it?")
    pull.is_told("Not queued")
    team.owner.call("POST", "/admin/users/gate/rename", {"new_username": "keeper"})
    try:
        team.bot.name = "keeper"
        for count in (1, 2, 3):
            last = pull.say(f"/merge {count}?")
            pull.is_told(f"answer {last} ")
        assert len(pull.comments()) <= 5
    finally:
        team.owner.call("POST", "/admin/users/keeper/rename", {"new_username": "gate"})


def test_connect_refuses_a_token_that_lacks_a_scope(gitea_team):
    team = gitea_team
    team.start()
    for missing, scopes in {
        "issue": ("read:issue", "read:organization"),
        "organization": ("write:issue",),
    }.items():
        token = team.bot.new_token(f"no-{missing}", "write:repository", "read:user", *scopes)
        (team.gate.folder / "tokens" / "gitea").write_text(token)
        assert f"with `{missing}` set to Read" in team.connect(status=1)


def test_a_repository_without_an_issue_tracker_is_gated(gitea_team):
    team = gitea_team
    team.call(team.owner, "PATCH", "", {"has_issues": False})
    team.start()
    team.connect()
    pull = team.open("no-issues")
    pull.say("/merge")
    pull.merged()
    until(lambda: not team.api.status()["notices"])


@pytest.fixture
async def api(gitea_team, tmp_path):
    (tmp_path / "gitea").write_text(
        gitea_team.bot.new_token(gitea_team.repo, "read:repository", "read:user", "read:issue")
    )
    async with client_session() as session:
        yield GiteaApi(
            Gitea(url=gitea_team.server.url, repo=gitea_team.repo), Security(), Tokens(tmp_path), session
        )


async def test_a_timeline_read_in_pages_goes_on_past_empty_ones(gitea_team, api):
    pull = gitea_team.open("long", {"long": "line\n" * 20})
    remarks = [{"path": "long", "body": "Hm.", "new_position": line} for line in range(1, 16)]
    pull.review(event="COMMENT", comments=remarks)
    pull.say("/cancel")
    path, kind = f"{api.repo}/issues/{pull.number}/timeline", list[wire.Event]
    assert await api.all(f"{path}?page=2", kind) == []
    api.version = "1.26.0"
    paged = await api.filtered(path, kind)
    assert paged == await api.all(path, kind) and paged[-1].body == "/cancel"


@pytest.mark.parametrize("last", ["comment", "close", "review"])
async def test_any_number_of_line_comments_hides_nothing_behind_them(gitea_team, api, last):
    pull = gitea_team.open("longer", {"long": "line\n" * 40})
    remarks = [{"path": "long", "body": "Hm.", "new_position": line} for line in range(1, 41)]
    # The gate is shown nothing of a review that is still a draft.
    pull.review(event="REQUEST_CHANGES" if last == "review" else "PENDING", comments=remarks)
    if last == "comment":
        pull.say("/cancel")
    elif last == "close":
        pull.edit(state="closed")
    api.version = "1.26.0"
    entries, _ = await timeline.read(api, await api.get(f"{api.repo}/pulls/{pull.number}", wire.PullRequest))
    assert entries[-1].type == last


async def test_a_team_from_an_old_release_that_may_not_write_code_may_not_merge(gitea, tmp_path):
    gitea.owner.call("POST", "/orgs", {"username": "old"})
    team = GiteaTeam(gitea, tmp_path, "old")
    for name, code in (("triage", "none"), ("hackers", "write")):
        details = {
            "name": name,
            "permission": "read",
            "units_map": {"repo.code": code, "repo.pulls": "write"},
        }
        id = gitea.owner.call("POST", "/orgs/old/teams", details)["id"]
        gitea.run_sql(f"UPDATE team SET authorize = 2 WHERE id = {id}")
        for member in (gitea.account(f"{name}-1").name, "gate"):
            gitea.owner.call("PUT", f"/teams/{id}/members/{member}")
        team.call(team.owner, "PUT", f"/teams/{name}")
    assert team.call(team.owner, "GET", "/collaborators/triage-1/permission")["permission"] == "write"
    team._prepare(tmp_path)
    async with client_session() as session:
        api = GiteaApi(Gitea(url=gitea.url, repo=team.repo), Security(), Tokens(tmp_path), session)
        for name, may in {"triage-1": False, "hackers-1": True, "ann": True, "eve": False}.items():
            assert await rights.may_merge(api, name, wire.Protection()) == may, name


async def test_a_404_for_everything_is_not_taken_for_an_answer(gitea_team, api, tmp_path):
    api.repo += "-gone"
    with pytest.raises(ForgeError):
        await rights._in_any(api, "rob", [wire.Team(0, "mergers", "write")])
    async with client_session() as session:
        forge = forge_of(gitea_team, tmp_path, session)
        forge._repo = forge._api.repo = api.repo
        with pytest.raises(ForgeError):
            await forge._open_dependency(1)


def forge_of(team, tokens, session):
    repo, table = team._prepare(tokens)
    config = parse_config(f'jobs = [{{command = "x"}}]\n[repo]\n{repo}\n[gitea]\n{table}', "test")
    forge = open_forge(config, Tokens(tokens), session)
    forge.standing = Setup("the gate", 0, [], frozenset({"main"}))
    return forge


@pytest.mark.parametrize("outage", ["no pull requests", "no access"])
async def test_an_outage_that_ends_just_after_its_404_deletes_no_pull_request(
    gitea_team, tmp_path, monkeypatch, outage
):
    team, confirm = gitea_team, GiteaApi.confirm
    pull = team.open("patient")

    async def end_the_outage_first(*arguments):
        team.call(team.owner, "PATCH", "", {"has_pull_requests": True})
        team.grant(team.bot, "admin")
        await confirm(*arguments)

    monkeypatch.setattr(GiteaApi, "confirm", end_the_outage_first)
    if outage == "no access":
        team.call(team.owner, "DELETE", "/collaborators/gate")
    else:
        team.call(team.owner, "PATCH", "", {"has_pull_requests": False})
    async with client_session() as session:
        assert (await forge_of(team, tmp_path, session).pull(pull.number)).state == "open"


async def test_one_404_does_not_hide_a_forks_pushes(gitea_team, api, monkeypatch):
    team, confirm = gitea_team, GiteaApi.confirm
    pull = team.open_from_fork("forked")
    team.wait_until_logged(pull.commit, fork := pull.read()["head"]["repo"]["full_name"])

    async def end_the_outage_first(*arguments):
        team.share_fork()
        await confirm(*arguments)

    monkeypatch.setattr(GiteaApi, "confirm", end_the_outage_first)
    assert await news.pushes_by_ref(api, fork, 0)


async def test_such_an_outage_hides_no_dependency(gitea_team, tmp_path, monkeypatch):
    team, confirm = gitea_team, GiteaApi.confirm
    pull, (owner, repo) = team.open("dependent"), team.repo.split("/")
    link = {"owner": owner, "repo": repo, "index": team.new_issue()}
    team.call(team.author, "POST", f"/issues/{pull.number}/dependencies", link)

    async def end_the_outage_first(*arguments):
        team.grant(team.bot, "admin")
        await confirm(*arguments)

    monkeypatch.setattr(GiteaApi, "confirm", end_the_outage_first)
    team.call(team.owner, "DELETE", "/collaborators/gate")
    async with client_session() as session:
        assert "it depends on" in await forge_of(team, tmp_path, session)._open_dependency(pull.number)


async def test_a_listing_gives_no_head_for_one_that_is_closed(gitea_team, tmp_path):
    closed, still_open = gitea_team.open("closed"), gitea_team.open("open")
    closed.edit(state="closed")
    async with client_session() as session:
        listing = await forge_of(gitea_team, tmp_path, session).updated(0)
    assert listing.heads == {closed.number: "", still_open.number: still_open.commit}


async def test_a_listing_marks_one_that_left_its_head_and_came_back(gitea_team, tmp_path):
    pull = gitea_team.open("returning")
    async with client_session() as session:
        forge = forge_of(gitea_team, tmp_path, session)
        mark = (await forge.updated(0)).detours.get(pull.number)
        assert mark is not None
        first = pull.commit
        seconds_pass(1)
        pull.push({"dropped": "1"}, on=first)
        gitea_team.project.git("push", "--force", "origin", f"{first}:refs/heads/returning")
        async with asyncio.timeout(60):
            while (await forge.updated(0)).detours[pull.number] == mark:
                await asyncio.sleep(0.2)


async def test_a_close_between_two_pages_hides_no_open_pull_request(gitea_team, tmp_path, monkeypatch):
    team, get = gitea_team, GiteaApi.get
    pulls = [team.open(f"listed-{number}") for number in range(7)]

    async def close_one_after_the_first_page(api, path, kind):
        if "state=open&page=1" in path and len(pulls) == 7:
            page = await get(api, path, kind)
            pulls.pop(page[0].number - 1).edit(state="closed")
            return page
        return await get(api, path, kind)

    monkeypatch.setattr(GiteaApi, "get", close_one_after_the_first_page)
    async with client_session() as session:
        forge = forge_of(team, tmp_path, session)
        await forge.updated(None)
    assert len(pulls) == 6 and forge.heads.keys() >= {pull.number for pull in pulls}


async def test_a_push_during_a_reading_does_not_leave_it_with_the_older_head(
    gitea_team, tmp_path, monkeypatch
):
    team, read, heads = gitea_team, timeline.read, []
    pull = team.open("racing")

    async def push_first(api, reading):
        heads.extend([] if heads else [pull.push({"more": "1"}, on=pull.commit)])
        return await read(api, reading)

    monkeypatch.setattr(timeline, "read", push_first)
    async with client_session() as session:
        assert [(await forge_of(team, tmp_path, session).pull(pull.number)).head] == heads


async def test_a_command_in_a_review_outlasts_its_writers_next_approval(gitea_team, tmp_path):
    pull = gitea_team.open("approved-twice")
    pull.dismiss(pull.review(body="/merge"))
    pull.review(body="/merge")
    last = pull.review()
    async with client_session() as session:
        forge = forge_of(gitea_team, tmp_path, session)

        async def dismissals():
            return [
                each.dismissed for each in (await forge.pull(pull.number)).events if each.text == "/merge"
            ]

        assert await dismissals() == [True, False]
        pull.dismiss(last)
        assert await dismissals() == [True, True]


async def test_a_reopening_during_a_reading_does_not_leave_it_closed(gitea_team, tmp_path, monkeypatch):
    team, read = gitea_team, timeline.read
    pull = team.open("reopening")
    pull.edit(state="closed")

    async def reopen_first(api, reading):
        if reading.state == "closed":
            pull.edit(state="open")
            # As if within the second of the closing.
            reading.updated_at += timedelta(hours=1)
        return await read(api, reading)

    monkeypatch.setattr(timeline, "read", reopen_first)
    async with client_session() as session:
        assert (await forge_of(team, tmp_path, session).pull(pull.number)).state == "open"


async def test_a_review_during_a_reading_does_not_only_dismiss_the_one_before(
    gitea_team, tmp_path, monkeypatch
):
    team, filtered = gitea_team, GiteaApi.filtered
    pull = team.open("reviewed-twice")
    reviews = [pull.review()]

    async def review_again(api, path, *more):
        if path.endswith("/reviews") and len(reviews) == 1:
            reviews.append(pull.review())
        return await filtered(api, path, *more)

    monkeypatch.setattr(GiteaApi, "filtered", review_again)
    async with client_session() as session:
        forge = forge_of(team, tmp_path, session)
        forge._api.version = "1.25.5"
        events = (await forge.pull(pull.number)).events
    assert [each.dismissed for each in events if each.kind == "approval"] == [True, False]


def test_connecting_again_forgets_no_request_that_waits(gitea_team):
    team = gitea_team
    team.require(checks=("lint",))
    team.start(connected=True)
    pull = team.open("rotated")
    pull.review()
    pull.shows("lint has not passed")
    for _ in range(2):
        seconds_pass()
        team.connect()
    team.gate.kill("coordinator-1")
    team.gate.cli("up")
    team.report(pull.commit, "lint", "success")
    pull.merged()


async def test_a_writer_keeps_the_right_to_cancel_under_a_former_name(gitea_team, api):
    gitea_team.grant(gitea_team.server.account("maiden"), "write")
    gitea_team.owner.call("POST", "/admin/users/maiden/rename", {"new_username": "married"})
    assert await rights.may_merge(api, "maiden", wire.Protection())
    assert not await rights.may_merge(api, "nobody-at-all", wire.Protection())


async def test_a_renamed_repository_is_named(gitea_team, api):
    gitea_team.call(gitea_team.owner, "PATCH", "", {"name": "renamed"})
    with pytest.raises(ForgeError, match=r"it is at \S*owner/renamed now"):
        await api.send("GET", api.repo)


def test_gates_for_two_branches_keep_their_own_webhooks(gitea_team):
    team = gitea_team
    team.start()
    team.connect()
    config = team.gate.folder / "release.toml"
    config.write_text(
        (team.gate.folder / "tollgate.toml").read_text().replace("[repo]", '[repo]\nbranch = "release"')
    )
    for address in [reserve_url()] * 2:
        tollgate("gitea", "connect", "--config", config, "--gate-url", address)
    urls = sorted(hook["config"]["url"] for hook in team.call(team.owner, "GET", "/hooks"))
    assert [URL(url).query["branch"] for url in urls] == ["main", "release"]


def test_the_webhook_that_the_first_release_made_still_counts(gitea_team):
    team = gitea_team
    team.start()
    target = {"url": f"{team.api.urls[0]}/v1/webhooks/gitea", "content_type": "json"}
    team.call(team.owner, "PATCH", "", {"has_pull_requests": True, "allow_manual_merge": True})
    team.call(team.owner, "POST", "/hooks", {"type": "gitea", "active": True, "config": target})
    pull = team.open("upgraded")
    pull.review()
    pull.merged()
    team.connect()
    assert len(team.call(team.owner, "GET", "/hooks")) == 1


def test_a_command_for_a_branch_with_no_gate_gets_one_answer_that_names_every_gate(gitea_team, tmp_path):
    team, other = gitea_team, copy.copy(gitea_team)
    team.project.git("push", "origin", "HEAD:refs/heads/stable/1.0")
    (folder := tmp_path / "other").mkdir()
    other.gate = Gate(folder, team.project)
    team.start()
    team.connect()
    try:
        other.start(repo='branch = "stable/1.0"', connected=True)
        # A gate learns of another within a few syncs, or when it starts.
        team.gate.kill("coordinator-1")
        team.gate.cli("up")
        stray, theirs = team.open("stray", base="release"), team.open("theirs", base="stable/1.0")
        stray.say("/merge")
        theirs.say("/merge")
        stray.is_told("no gate lands on release, only on main, stable/1.0")
        theirs.is_told("**Merged.**")
        assert len(stray.comments()) == 1 and not any("Not queued" in each for each in theirs.comments())
    finally:
        other.gate.down()


def reopened_at(team, name, on=None):
    """Gitea's own ref for it stays at the first head."""
    pull = team.open(name)
    pull.edit(state="closed")
    pull.commit = team.project.branch(name, {f"{name}-again": "1"}, on=on)
    team.wait_until_logged(pull.commit)
    seconds_pass(2)
    pull.edit(state="open")
    return pull


@on_gitea
def test_what_was_pushed_while_a_bottom_was_closed_is_its_own_once_it_is_reopened(team):
    bottom = reopened_at(team, "revived", on=(middle := team.project.branch("revived-middle", push=False)))
    bottom.review(event="REQUEST_CHANGES", commit_id=bottom.commit)
    top = team.open("on-revived", on=middle)
    assert f"it is built on #{bottom.number}" in top.approve_by_token()[1].get("error", "")


@on_gitea
def test_one_that_was_amended_while_it_was_closed_is_not_told_that_a_push_was_left_out(team):
    pull = reopened_at(team, "amended-closed")
    pull.say(f"/merge {pull.commit}")
    team.gate.release()
    pull.shows("Merged as")
    seconds_pass(2)
    pull.say("/merge")
    pull.is_told("the pull request is merged")
    # The answer comes first, so this is the look after that.
    pull.say("/merge")
    until(lambda: sum("the pull request is merged" in each for each in pull.comments()) == 2)
    assert not any("**not** landed" in each for each in pull.comments())


def test_what_was_pushed_to_a_closed_bottom_in_a_fork_is_its_own_once_it_is_reopened(gitea_team):
    team = gitea_team
    team.start(connected=True)
    team.gate.hold()
    bottom = team.open_from_fork("revived")
    fork = bottom.read()["head"]["repo"]["full_name"]
    bottom.edit(state="closed")
    head = team.project.branch(
        "revived", on=(middle := team.project.branch("middle", push=False)), push=False
    )
    team.project.git("push", "--force", team.reader.git_url(fork), "revived")
    team.wait_until_logged(head, fork)
    seconds_pass(2)
    bottom.edit(state="open")
    assert team.open("top", on=middle).approve_by_token()[0] == 409
