"""What a job is told when it writes in a ~/.config that has the sandbox's own mounts."""

import pytest

from tests.worker.jobs import start
from tests.worker.test_neighbours import neighbour, own_turns  # noqa: F401
from tollgate.worker.runner import Disturbed


async def test_a_lost_builds_note_names_what_the_job_wrote(tmp_path, monkeypatch):
    (tmp_path / "home/.config").mkdir(parents=True)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.delenv("XDG_CONFIG_HOME", raising=False)
    async with neighbour(tmp_path, "", 0):
        with pytest.raises(Disturbed) as lost:
            # With a new entry, the note would depend on the order in which the folder is listed.
            await start(tmp_path / "job", "touch ~/.config")[0]
    assert f"its own '{tmp_path}/home/.config'" in str(lost.value)
