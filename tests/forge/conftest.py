"""`team` and `new_team` play a story on real Gitea, and again on the stand-in for GitHub."""

import contextlib
import json
import shutil
import sqlite3
import time

import pytest

from tests.forge.gitea_server import running_gitea
from tests.forge.gitea_team import GiteaTeam
from tests.forge.github import schemas
from tests.forge.github.team import GitHubTeam
from tests.forge.stack_world import World
from tollgate.store.layout import archive_key

FORGES = ("gitea", "github")
# For a story that tries only the shared code. The stand-in is the quicker.
on_one_forge = pytest.mark.parametrize("connected", ["github"], indirect=True)
SPOILT_ITS_GATE = pytest.StashKey[bool]()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    report = yield
    if report.failed and call.when != "teardown" and (team := item.funcargs.get("connected")):
        item.stash[SPOILT_ITS_GATE] = True
        report.sections.append(("The shared gate's status", str(team.api.send("GET", "/v1/status"))))
    return report


@pytest.hookimpl(wrapper=True)
def pytest_runtest_teardown(item):
    """A story that fails may leave its gate or its forge in any state, so the next one gets new ones."""
    try:
        return (yield)
    finally:
        if SPOILT_ITS_GATE in item.stash:
            # Pytest has no public way to end a module's fixtures early.
            item.session._setupstate.teardown_exact(item.session)


@pytest.fixture
def world(monkeypatch):
    """In memory, and with its own time."""
    world = World()
    monkeypatch.setattr(time, "time", lambda: world.now)
    with world.runner:
        world.start()
        yield world


@pytest.fixture(scope="session")
def gitea():
    program = shutil.which("gitea") or pytest.skip("gitea is not on PATH")
    with running_gitea(program) as server:
        yield server


def team_on(forge, request, folder):
    """Its gate is not started."""
    if forge == "gitea":
        team = GiteaTeam(request.getfixturevalue("gitea"), folder)
        # Here and not in `GiteaTeam`, since the benchmarks must time Gitea as it comes.
        team.server.skip_idle_hook(team.repo)
        return contextlib.closing(team)
    if not (schemas.FOLDER / "complete").exists():
        pytest.skip("GitHub's schemas are not unpacked: run scripts/test")
    return contextlib.closing(GitHubTeam(folder))


@pytest.fixture(params=FORGES)
def new_team(request, tmp_path):
    with team_on(request.param, request, tmp_path) as team:
        yield team


@pytest.fixture
def gitea_team(request, tmp_path):
    with team_on("gitea", request, tmp_path) as team:
        yield team


@pytest.fixture
def github_team(request, tmp_path):
    with team_on("github", request, tmp_path) as team:
        yield team


@pytest.fixture(scope="module", params=FORGES)
def connected(request, tmp_path_factory):
    with team_on(request.param, request, tmp_path_factory.mktemp("team")) as team:
        team.start()
        team.connect()
        yield team


def has_had_a_blind_spell(team):
    with contextlib.closing(sqlite3.connect(f"file:{team.gate.folder}/store.sqlite?mode=ro", uri=True)) as db:
        keys = [archive_key(f"forge/{team.forge}/progress/{name}") for name in ("gaps", "heads")]
        gaps, heads = (db.execute("SELECT value FROM rows WHERE key = ?", [key]).fetchone() for key in keys)
    # A pull request whose commits it can't read counts as one too.
    return bool(gaps or (heads and json.loads(heads[0]).get("unread")))


@pytest.fixture
def team(connected, request):
    """Shared by a module. Its jobs are held until the test releases them."""
    connected.gate.hold()
    yield connected
    if has_had_a_blind_spell(connected):
        # Every story branches from the first commit, so the gate would ask about each stack from now on.
        request.node.stash[SPOILT_ITS_GATE] = True
    if SPOILT_ITS_GATE in request.node.stash:
        return
    # The gate would go on looking at each one that waits.
    connected.close_pulls()
    for change in connected.api.get("/v1/changes")["changes"]:
        connected.api.ask("DELETE", f"/v1/changes/{change['id']}")
