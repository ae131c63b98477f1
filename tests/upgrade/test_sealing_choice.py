"""What an earlier release led builds and lands nothing until its jobs say whether they are sealed."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.cluster.harness import until

STORED_FORMAT = 5
ASKS = "`sealed = true`"


@pytest.mark.parametrize(("backup", "choice"), [(None, "true"), ("early.backup", "false")])
def test_the_pause_outlasts_leaders_and_resumes_and_ends_with_the_choice(old, backup, choice):
    gate = old.gate
    old.config = replace(old.config, jobs=tuple(replace(job, sealed=None) for job in old.config.jobs))
    old.install(restored_from=backup)
    assert ASKS in gate.cli("up").stderr
    gate.cli("resume", "--all")
    asyncio.run(gate.cluster.stop(gate.cluster.nodes("coordinator")))
    gate.cli("up")
    # The old release had pushed that one already.
    changes = [change for change in old.answers["changes"] if change["key"] != "in-doubt"]
    queued = [change["id"] for change in changes if change["state"] == "queued"]
    status = until(lambda: (found := gate.api.status())["workers"]["live"] and found)
    assert ASKS in status["paused"] and not gate.runs()
    assert {gate.api.change(id)["state"] for id in queued} == {"queued"}

    settings = gate.folder / "tollgate.toml"
    settings.write_text(settings.read_text().replace("[[jobs]]\n", f"[[jobs]]\nsealed = {choice}\n"))
    assert ASKS not in gate.cli("up").stderr
    assert set(gate.api.endings(*queued)) == {"merged"}
