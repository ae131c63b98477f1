"""Backups of a site's store, and the elections that follow a restore."""

import asyncio
import json
import secrets

from tests.coordinator.rig import until
from tests.git.rig import FENCE
from tollgate.coordinator.landing.branch_state import BranchState
from tollgate.coordinator.landing.takeover import EpochTooLow
from tollgate.coordinator.restore.own_backup import about_to_overwrite
from tollgate.core.gate import Gate
from tollgate.store.backend import Write, just_after
from tollgate.store.backup import Contents, back_up, restore
from tollgate.store.connect import open_backend
from tollgate.store.interface import RESTORED_KEY
from tollgate.store.layout import archive_key


async def take_backup(site, name="backup"):
    backend = await open_backend(site.config)
    await back_up(backend, site.folder / name, lambda _: None)
    await backend.close()
    return site.folder / name


async def restore_into(site, backup, *, marked=True, confirmed=True, **rights):
    """Unmarked, it is as if someone had copied an old file into place."""
    await site.use_store(site.folder / f"restored-{secrets.token_hex(4)}.sqlite")
    backend = await open_backend(site.config)
    await restore(
        backend,
        Contents(backup),
        False,
        lambda _: None,
        dry_run=site.config.repo.dry_run,
        **rights,
    )
    if not marked:
        await backend.commit(Write(delete=[(mark := archive_key(RESTORED_KEY), just_after(mark))]))
    await backend.close()
    site.farm.running.clear()
    site.confirms_restore = confirmed


async def restore_in_place(site, backup):
    """As `store restore --replace` does."""
    await site.use_store(site.config.cluster.sqlite_file)
    backend = await open_backend(site.config)
    overwrote = await about_to_overwrite(site.store)
    await restore(backend, Contents(backup), True, lambda _: None, overwrote=overwrote)
    await backend.close()
    site.farm.running.clear()


async def elect_again(site, *traps):
    """As the election does, when the term learns that the origin has seen a later epoch."""
    await asyncio.wait([site.current.task])
    too_low = site.current.task.exception()
    assert isinstance(too_low, EpochTooLow), too_low
    return await site.elect(*traps, above_epoch=too_low.epoch)


async def go_back_to_backup(site, *traps, marked=True):
    await restore_into(site, site.folder / "backup", marked=marked)
    await site.elect()
    return await elect_again(site, *traps)


async def resume(site, **options):
    """As the command does."""
    await site.ask(lambda service: service.changes())
    id = (await site.ask(lambda service: service.status())).pause_id
    return await site.ask(lambda service: service.resume(pause=id, **options))


async def catch_up_from(site, backup):
    """Restores it, whether or not the origin has seen a later epoch."""
    await restore_into(site, backup)
    leader = await lead_until_caught_up(site)
    engine = leader.leader.engine
    # A restore leaves rebuilds running. A real pool finds that no worker has them.
    for build in [each for each in engine.state.live() if each.purpose == "rebuild"]:
        if build.state == "running" and build.id not in site.farm.running:
            engine.submit(Gate.build_lost, build.id, "its worker went away", None)
    return leader


async def lead_until_caught_up(site):
    leader = await site.elect()
    await until(lambda: leader.task.done() or leader.leader._takeover.may_answer)
    if leader.task.done():
        leader = await elect_again(site)
    await site.ask(lambda service: service.changes())
    return leader


async def refusal(site):
    await until(lambda: site.current.leader._takeover.branch is BranchState.REFUSED)
    return (await site.current.service.status()).other_gate


def endings_on_origin(site):
    """By id, as the newest commit that tells of each has it."""
    bodies = site.host.git("log", "--reverse", "--format=%b", "--grep=^Tollgate's endings", FENCE)
    endings = (each["change"] for line in filter(None, bodies.splitlines()) for each in json.loads(line))
    return {change["id"]: change["state"] for change in endings}
