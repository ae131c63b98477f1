"""A dry run of several coordinators loses its store and its leader's disk."""

import asyncio
import shutil
from pathlib import Path

from tests.cluster.harness import tollgate, until
from tollgate.coordinator.restore.restore_notes import FILE


def test_a_standby_remembers_a_withdrawal_and_the_rest_waits_to_be_named(gate, project):
    gate.up("--coordinators", 2, settings="[repo]\ndry_run = true\n")
    api, cluster, config = gate.api, gate.cluster, ("--config", gate.folder / "tollgate.toml")
    regretted, wanted = (api.approve(project.branch(name)) for name in ("regretted", "wanted"))
    tollgate("store", "backup", backup := gate.folder.parent / "backup", *config)
    leader = cluster.node(api.status()["leader"])
    api.ask("DELETE", f"/v1/changes/{regretted}")
    [standby] = [each for each in cluster.nodes("coordinator") if each.name != leader.name]
    until(lambda: (notes := Path(standby.dir, FILE)).exists() and notes.read_text().strip())

    asyncio.run(cluster.stop(cluster.nodes("coordinator")))
    shutil.rmtree(leader.dir)
    tollgate("store", "restore", backup, "--replace", *config)
    settings = gate.folder / "tollgate.toml"
    settings.write_text(settings.read_text().replace("dry_run = true", "dry_run = false"))
    asyncio.run(gate.cluster.start([standby]))

    until(lambda: f"may have been withdrawn: {wanted}." in (api.status()["paused"] or ""))
    assert "may have been withdrawn" in gate.cli("resume").stdout
    gate.cli("resume", "--confirm", wanted)
    assert api.endings(regretted, wanted) == ["withdrawn", "merged"]


def test_up_does_not_wait_for_the_workers_of_a_backup_that_is_only_looked_at(gate, project):
    api, settings = gate.up(), gate.folder / "tollgate.toml"
    api.verdict(change := api.approve(project.branch("a")))
    gate.cli("drain", "machine-1")
    tollgate("store", "backup", backup := gate.folder.parent / "backup", "--config", settings)
    asyncio.run(gate.cluster.stop(gate.cluster.nodes("coordinator")))
    tollgate("store", "restore", backup, "--replace", "--config", settings)
    text = settings.read_text().replace("dry_run = false\n", "")
    settings.write_text(text.replace("[repo]\n", "[repo]\ndry_run = true\n"))
    gate.cli("up")
    assert "this is a backup" in api.status()["paused"] and api.change(change)["state"] == "merged"
    assert "machine-1" in gate.cli("machines").stdout
