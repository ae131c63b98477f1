import shutil

import pytest

from tests.forge.gitea_server import running_gitea
from tests.forge.team import Team


@pytest.fixture(scope="session")
def gitea():
    program = shutil.which("gitea") or pytest.skip("gitea is not on PATH")
    with running_gitea(program) as server:
        yield server


@pytest.fixture
def new_team(gitea, tmp_path):
    """Its gate is not started."""
    team = Team(gitea, tmp_path)
    yield team
    team.gate.down()


@pytest.fixture(scope="module")
def connected(gitea, tmp_path_factory):
    team = Team(gitea, tmp_path_factory.mktemp("team"))
    try:
        team.start()
        team.connect()
        yield team
    finally:
        team.gate.down()


@pytest.fixture
def team(connected):
    """Shared by a module. Its jobs are held until the test releases them."""
    connected.gate.hold()
    yield connected
    for change in connected.api.get("/v1/changes")["changes"]:
        connected.api.ask("DELETE", f"/v1/changes/{change['id']}")
