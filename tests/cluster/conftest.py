import pytest

from tests.cluster.harness import Gate, Project


@pytest.fixture
def project(tmp_path):
    return Project(tmp_path)


@pytest.fixture
def gate(tmp_path, project):
    gate = Gate(tmp_path, project)
    yield gate
    gate.down()


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """A running gate for the tests of one module. Each must leave its queue empty and unpaused."""
    folder = tmp_path_factory.mktemp("shared")
    gate = Gate(folder, Project(folder))
    try:
        gate.up("--workers", 2)
        yield gate
    finally:
        gate.down()
